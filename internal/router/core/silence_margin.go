package core

import (
	"cmp"
	"time"
)

const (
	// A late frame raises the margin by 1/marginRiseDivisor, and any other lowers it by
	// 1/timelyFramesPerLateFrame of that, so it settles where one frame in that many is late.
	marginRiseDivisor        = 16
	timelyFramesPerLateFrame = 50
)

// silenceMargin is the time beyond a connection's usual latency after which its silence is suspicious. It tracks a quantile
// of the frames that arrived after all. All connections share it, because one may carry too few. Updates race benignly.
type silenceMargin struct{ atomicDuration }

func (m *silenceMargin) get() time.Duration { return max(m.Load(), minSilenceMargin) }

func (m *silenceMargin) addFrame(isLate bool) {
	margin := m.get()
	if step := margin / marginRiseDivisor; isLate {
		m.Store(min(margin+step, maxSilenceMargin))
	} else if margin > minSilenceMargin {
		m.Store(margin - step/timelyFramesPerLateFrame)
	}
}

// getPingDelay returns the wait for a frame after which the node is pinged. A fixed
// multiple of the read latency would ping for most writes of a connection that has few reads.
func (c *Connection) getPingDelay() time.Duration {
	return c.getHedgeDelay()/2 + c.session.core.pingMargin.get() - minSilenceMargin
}

// getWriteSilenceLimit returns the silence that makes a write overdue. Its margin counts
// only the writes that their leaders answered, so a stall that ends in a takeover does not raise it.
func (c *Connection) getWriteSilenceLimit() time.Duration {
	latency := c.writeLatency.Load()
	if latency == 0 {
		return c.getWriteDelay()
	}
	return latency + c.session.core.writeMargin.get()
}

// getSilenceDeadline returns when the node will have been silent for the limit while it owed an answer to a request
// sent at sentAt. Silence is a sharper sign than age: a busy node that is merely slow keeps sending frames.
func (c *Connection) getSilenceDeadline(sentAt time.Duration) time.Duration {
	silentSince := c.lastReceivedAt.Load()
	if silentSince <= sentAt {
		silentSince = min(sentAt, cmp.Or(c.awaitingSince.Load(), sentAt))
	}
	return silentSince + c.getWriteSilenceLimit()
}
