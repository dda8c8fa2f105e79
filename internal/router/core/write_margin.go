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

// writeMargin is the time beyond a connection's usual write latency after which its silence makes a write overdue.
// It tracks a quantile of the writes that their leaders answered after all, so a stall that ends in a takeover does not
// raise it. All connections share it, because one may carry too few writes. Updates race benignly.
type writeMargin struct{ atomicDuration }

func (m *writeMargin) get() time.Duration { return max(m.Load(), minWriteMargin) }

func (m *writeMargin) addFrame(isLate bool) {
	margin := m.get()
	if step := margin / marginRiseDivisor; isLate {
		m.Store(min(margin+step, maxWriteMargin))
	} else if margin > minWriteMargin {
		m.Store(margin - step/timelyFramesPerLateFrame)
	}
}

// getWriteSilenceLimit returns the silence that makes a write overdue.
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
