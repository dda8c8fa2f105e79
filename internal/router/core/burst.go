package core

// The limit of a queue is a fraction of a second of work, which a caller with a long timeout can exceed at once although the
// cluster would serve all of it in time. Such a burst differs from an overload only in that it ends. So new work may exceed the
// limits until the router's backlog has grown for longer than a small part of its timeout. If it then still grows, the load is
// an overload, and the excess that the queues have taken is refused after all. MaxInFlight bounds that excess.
// Each operation is judged by its own timeout, so that one with a short timeout does not end the burst of those with a long one.

import (
	"sync"
	"sync/atomic"
	"time"
)

// burstDetector is shared by all queues of a router. Its mutex is the last.
type burstDetector struct {
	mutex sync.Mutex
	// overflowedAt is when a queue was last at its limit, and startedAt is the first such time of the present burst.
	overflowedAt, startedAt time.Duration
	// peakWeight is the highest weight in flight since startedAt, which it reached at peakAt.
	peakWeight int
	peakAt     time.Duration
	// growthDuration is the time that peakWeight has spent rising, and overflowDuration that from startedAt to overflowedAt.
	// Neither falls until the next startedAt, and both may be read without the mutex.
	growthDuration, overflowDuration atomicDuration
	// hasRefused means that the present burst has been an overload for some new operation.
	hasRefused atomic.Bool
}

// isOverload reports that the present burst has lasted too long for an operation with timeout.
func (b *burstDetector) isOverload(timeout time.Duration) bool {
	// A backlog that neither grows nor drains is an overload too.
	return b.growthDuration.Load() > computeMaxBurstGrowth(timeout) || b.overflowDuration.Load() > timeout/2
}

// computeMaxBurstGrowth returns for how long a backlog of operations with timeout may grow. It is not positive for a short timeout.
func computeMaxBurstGrowth(timeout time.Duration) time.Duration {
	return min((timeout-minBurstTimeout)/burstGrowthDivisor, maxBurstGrowth)
}

// acceptExcess records that new work with timeout has reached the limit of a queue, and reports whether it may wait all the same.
func (r *Core) acceptExcess(timeout, now time.Duration) bool {
	if computeMaxBurstGrowth(timeout) <= 0 {
		return false
	}
	weight := int(r.inFlight.Load())
	b := &r.burst
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hasDrained := weight < b.peakWeight/2 && !b.hasRefused.Load()
	if b.overflowedAt == 0 || now-b.overflowedAt > burstSeparation || hasDrained {
		b.startedAt = now
		b.peakWeight = weight
		b.peakAt = now
		b.growthDuration.Store(0)
		b.hasRefused.Store(false)
	}
	b.overflowedAt = max(b.overflowedAt, now)
	b.overflowDuration.Store(b.overflowedAt - b.startedAt)
	if weight > b.peakWeight {
		b.growthDuration.Store(b.growthDuration.Load() + min(max(now-b.peakAt, 0), maxBurstGrowthStep))
		b.peakWeight = weight
		b.peakAt = max(b.peakAt, now)
	}
	if b.isOverload(timeout) {
		b.hasRefused.Store(true)
		return false
	}
	return true
}

// mustRefuseQueued reports whether op may no longer wait for a permit. It renews the wait of a burst in the queue of a node.
func (r *Core) mustRefuseQueued(op *operation, now time.Duration) bool {
	if op.queuedUntil == 0 {
		return false
	}
	if op.isExcess && !op.isUncertain && r.burst.hasRefused.Load() && r.burst.isOverload(op.deadline-op.startedAt) {
		return true
	}
	if op.waitsForNode && now >= op.queuedUntil && now < op.getLatestStartTime() && r.acceptExcess(op.deadline-op.startedAt, now) {
		op.isExcess = true
		op.queuedUntil = op.getLatestStartTime()
	}
	return op.hasWaitedTooLong(now)
}
