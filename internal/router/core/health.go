package core

// A node is silent only when it leaves a ping unanswered. An unanswered operation
// merely triggers that ping, since a healthy node may queue an operation for as
// long as its shard has no leader.

import (
	"cmp"
	"sync/atomic"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
)

type health uint32

const (
	healthy health = iota
	// degraded: silent for a few round trips, or much slower than other nodes. Reads avoid it.
	degraded
	// unresponsive: silent for so long that a write would probably end as unknown.
	unresponsive
)

// slowLatencyFactor is the multiple of the baseline at which a node is slow.
const slowLatencyFactor = 4

// latencyEstimate is a moving average. Updates race benignly: a lost one is a lost sample.
type latencyEstimate struct{ atomicDuration }

// add ignores a zero sample, and clips an outlier so that it alone cannot make a node slow.
func (e *latencyEstimate) add(sample time.Duration) {
	if sample <= 0 {
		return
	}
	average := cmp.Or(e.Load(), min(sample, slowLatencyMargin))
	e.Store(average + (min(sample, 4*average+time.Millisecond)-average)/8)
}

func computeHedgeDelay(latency time.Duration) time.Duration { return 3*latency + hedgeMargin }

// connectionHealth contains the measurements of one connection.
type connectionHealth struct {
	state          atomic.Uint32 // a health
	readLatency    latencyEstimate
	writeLatency   latencyEstimate
	lastReceivedAt atomicDuration
	readAnsweredAt atomicDuration
	awaitingSince  atomicDuration // first send since the last received frame, or zero
	pingSentAt     atomicDuration // zero unless a ping is in flight
	pingAnsweredAt atomicDuration
	// recentStalls is a decaying sum of the waits for a frame that exceeded the hedge delay. Updates race benignly.
	recentStalls atomicDuration
	degradedAt   atomicDuration
	// unresponsiveAt is the latest tick that found the node unresponsive.
	unresponsiveAt atomicDuration
	// congestedUntil follows a result that had waited in the node's queue.
	congestedUntil atomicDuration

	// The monitor owns the remaining fields.
	lastUsedAt time.Duration
	slowUntil  time.Duration
}

func (h *connectionHealth) getHealth() health { return health(h.state.Load()) }

func (h *connectionHealth) isCongested(now time.Duration) bool { return now < h.congestedUntil.Load() }

func (h *connectionHealth) getHedgeDelay() time.Duration {
	return computeHedgeDelay(h.readLatency.Load())
}

// getWriteDelay returns the age at which a write on this connection is overdue.
func (h *connectionHealth) getWriteDelay() time.Duration {
	delay := 3*max(h.writeLatency.Load(), h.readLatency.Load()) + overdueWriteMargin
	if h.getHealth() != healthy {
		return min(delay, maxDegradedWait)
	}
	return delay
}

// getSilence returns how long the node has sent nothing while a ping was in flight.
func (h *connectionHealth) getSilence(now time.Duration) time.Duration {
	if sentAt := h.pingSentAt.Load(); sentAt != 0 {
		return now - max(sentAt, h.lastReceivedAt.Load())
	}
	return 0
}

// excuseSilence discounts the time for which this process did not run. Each tick still counts maxTickLateness, so that a starved router finds a failed node.
func (h *connectionHealth) excuseSilence(lateness, now time.Duration) {
	sentAt := h.pingSentAt.Load()
	if sentAt != 0 {
		silence := h.getSilence(now)
		h.pingSentAt.value.CompareAndSwap(int64(sentAt), int64(now-silence+min(lateness-maxTickLateness, silence)))
	}
}

func (h *connectionHealth) estimateDelay(now time.Duration) time.Duration {
	return max(h.readLatency.Load(), h.getSilence(now))
}

// estimateCost is estimateDelay plus a share of the recent stalls, which an average hides.
func (h *connectionHealth) estimateCost(now time.Duration) time.Duration {
	return h.estimateDelay(now) + h.recentStalls.Load()/16
}

// endWait records that a frame has arrived.
func (c *Connection) endWait(now time.Duration) {
	since := time.Duration(c.awaitingSince.value.Swap(0))
	if since == 0 {
		return
	}
	wait := now - since
	if wait > c.getHedgeDelay() {
		c.recentStalls.Store(min(c.recentStalls.Load()+wait, maxRecentStalls))
	}
	// A longer wait is a stall, for which a ping is right at any margin.
	if wait < c.getHedgeDelay()/2+maxSilenceMargin {
		c.session.core.pingMargin.addFrame(wait > c.getPingDelay())
	}
}

func (h *connectionHealth) decayStalls(elapsed time.Duration) {
	if stalls := h.recentStalls.Load(); stalls > 0 {
		h.recentStalls.Store(stalls * stallDecayTime / (stallDecayTime + min(elapsed, maxTimeout)))
	}
}

func (c *Connection) sendPing(now time.Duration) {
	if !c.pingSentAt.value.CompareAndSwap(0, int64(now)) {
		return
	}
	if c.enqueue(&command.SessionRequest{ID: pingID, Flags: command.SessionPing}) {
		c.session.core.extraMessages.spendMessage(c.getHealth() != healthy, now)
	} else {
		c.pingSentAt.Store(0)
	}
}

func (h *connectionHealth) notePingResponse(now time.Duration) {
	sentAt := h.pingSentAt.Load()
	if sentAt == 0 {
		return
	}
	roundTrip := max(now-sentAt, 1)
	// A degraded node gets no reads, so pings are its only samples.
	if h.getHealth() != healthy || h.readLatency.Load() == 0 {
		h.readLatency.Store(roundTrip)
	}
	h.pingAnsweredAt.Store(now)
	h.pingSentAt.Store(0)
}

// lowerStaleReadLatency takes the write sample of a frame. If most nodes were slow at once, none is degraded, so no ping
// replaces its read latency. Without reads that would stay for good, and delay every reaction to the node's silence.
func (h *connectionHealth) lowerStaleReadLatency(writeSample, now time.Duration) {
	roundTrip := 2 * writeSample // the sample of a write with two commits is half of its duration
	if now-h.readAnsweredAt.Load() > admission.Interval && h.readLatency.Load() > slowLatencyFactor*roundTrip+slowLatencyMargin {
		h.readLatency.Store(roundTrip)
	}
}

// confirmAlive reports whether the node sent a frame recently, and pings it if not.
func (c *Connection) confirmAlive(now time.Duration) bool {
	if now-c.lastReceivedAt.Load() <= maxDiscoverySilence {
		return true
	}
	c.sendPing(now)
	return false
}

func (c *Connection) updateHealth(now, silence, baseline time.Duration) {
	latency, previous := c.readLatency.Load(), c.getHealth()
	isSlow := baseline > 0 && latency > slowLatencyFactor*baseline+slowLatencyMargin
	if isSlow && previous == healthy {
		c.slowUntil = now + minSlowDuration
	}
	next := healthy
	switch {
	case silence > max(minUnresponsiveSilence, 2*computeHedgeDelay(latency)):
		next = unresponsive
		c.unresponsiveAt.Store(now)
	case isSlow || silence > computeHedgeDelay(latency) || now < c.slowUntil:
		next = degraded
	case previous != healthy && c.pingAnsweredAt.Load() < c.degradedAt.Load():
		next = degraded // frames flow again, but may be old ones
	}
	if next != previous {
		c.state.Store(uint32(next))
		if previous == healthy {
			c.degradedAt.Store(now)
		}
		if next == unresponsive {
			c.session.markUnreachable(now - silence)
		} else {
			c.session.unreachableSince.Store(0)
		}
	}

	awaitingSince := c.awaitingSince.Load()
	isOverdue := awaitingSince != 0 && now-awaitingSince > c.getPingDelay()
	pingInterval := min(max((now-c.degradedAt.Load())/4, minPingInterval), maxPingInterval)
	if now-c.lastUsedAt > maxPingInterval {
		pingInterval = min(now-c.lastUsedAt, maxUnusedPingInterval)
	}
	sincePing := now - c.pingAnsweredAt.Load()
	isDue := isOverdue || next != healthy && sincePing > max(pingInterval, c.getMinPingInterval())
	if !isDue || c.pingSentAt.Load() != 0 {
		return
	}
	if sincePing > maxPingInterval || c.session.core.extraMessages.hasMessages(next != healthy, now) {
		c.sendPing(now)
	}
}
