package admission

import (
	"cmp"
	"time"
)

const (
	// maxQueuedDuration of a node's throughput is the largest size after a congested round.
	maxQueuedDuration = 2 * Interval
	// An uncongested round adds 1/increaseDivisor of the size, and at least 1.
	increaseDivisor = 8
	// Each round removes 1/latencyDecayDivisor of markedLatency.
	latencyDecayDivisor = 8
	// A refusal and a late answer have cost the node work without a result, so they count as several marks.
	refusalMarkCount = 2
	lateMarkCount    = 4
	// A pause keeps the permits of refused requests out of use. A refusal is much faster than an
	// answer, so even the smallest window would otherwise send a full node thousands of requests per second.
	// Each pause doubles the next, and each answer halves it, so that hundreds of routers are refused about as often as they are served.
	minRefusalPause   = 2 * TargetDelay
	maxPauseDoublings = 3
)

// Signal is what one result says about the load of its node.
type Signal uint8

const (
	// SignalNone is a result without a mark.
	SignalNone Signal = iota
	// SignalMark is a result whose request waited in a queue.
	SignalMark
	// SignalRefusal is a refusal for overload.
	SignalRefusal
	// SignalLate is a mark or a refusal that came after its caller's deadline.
	SignalLate
)

// NodeWindow limits the new requests that one router has in flight to all the shards of one leader. The smallest
// Windows of many routers and shards add up to no limit. Unlike a Window it follows the majority of a round trip's
// results, since a few marks come from one hot shard, or from a transfer's destination. The zero NodeWindow is open.
type NodeWindow struct {
	// size is zero while the window is open.
	size, permitCount int
	// usedSize is the part of the window that was in use at the latest decrease.
	usedSize int
	// pausedCount permits are out of use until pausedUntil.
	pausedCount           int
	pausedAt, pausedUntil time.Duration
	pauseDoublings        int
	// A round ends with the first result of a request that was sent in it, or after an Interval.
	roundStartedAt, decreasedAt time.Duration
	// markedLatency is a decaying peak of the round trips of marked requests.
	markedLatency          time.Duration
	resultCount, markCount int
	// congestedAt is the end of the latest congested round.
	congestedAt time.Duration
	// Throughput counts the requests that the node has served.
	Throughput Throughput
}

// IsOpen reports that the window limits nothing.
func (w *NodeWindow) IsOpen() bool { return w.size == 0 }

// Open removes the limit, until the next congested round.
func (w *NodeWindow) Open() { w.size = 0 }

// Close limits an open window to the requests in flight. It counts as a congested round.
func (w *NodeWindow) Close(now time.Duration) {
	w.congestedAt = now
	if w.IsOpen() {
		w.usedSize = w.permitCount
		w.size = max(w.permitCount, minWindowSize)
	}
}

// Double widens a window whose node has given no recent sign of its load.
// It does so at most once per silence, which is the time without a result.
func (w *NodeWindow) Double(silence, now time.Duration) {
	if now-w.roundStartedAt > silence {
		w.size = min(2*w.size, max(w.size, 2*w.permitCount))
		w.roundStartedAt = now
	}
}

// GetMarkedLatency returns how long a request takes that waits in the node's queue, or about 0 if none does.
func (w *NodeWindow) GetMarkedLatency() time.Duration { return w.markedLatency }

// GetCongestedAt returns the end of the latest congested round, or 0.
func (w *NodeWindow) GetCongestedAt() time.Duration { return w.congestedAt }

// HasPermit reports whether another request may start.
func (w *NodeWindow) HasPermit(now time.Duration) bool {
	if now >= w.pausedUntil {
		w.pausedCount = 0
	}
	return w.IsOpen() || w.permitCount+w.pausedCount < w.size
}

// CountPermits returns the number of requests in flight.
func (w *NodeWindow) CountPermits() int { return w.permitCount }

// AcquirePermit counts a request as in flight.
func (w *NodeWindow) AcquirePermit() { w.permitCount++ }

// ReleasePermit ends that.
func (w *NodeWindow) ReleasePermit() { w.permitCount-- }

// NoteResult adjusts the window by the result of a request that was sent at sentAt. It precedes ReleasePermit.
func (w *NodeWindow) NoteResult(signal Signal, sentAt, now time.Duration) {
	w.resultCount++
	switch signal {
	case SignalNone:
		w.noteAnswer(now)
	case SignalMark:
		w.noteAnswer(now)
		w.markCount++
		w.markedLatency = max(w.markedLatency, now-sentAt)
	case SignalLate:
		w.markCount += lateMarkCount
		w.pausePermit(false, now)
	case SignalRefusal:
		w.markCount += refusalMarkCount
		w.pausePermit(sentAt >= w.pausedAt, now)
	}
	if sentAt >= w.roundStartedAt || now-w.roundStartedAt >= Interval {
		w.endRound(sentAt, now)
	}
}

func (w *NodeWindow) noteAnswer(now time.Duration) {
	w.Throughput.AddCompletion(1, now)
	w.pauseDoublings = max(w.pauseDoublings-1, 0)
}

// IsRefusedRepeatedly reports that the node has refused requests again after a pause, with no answer between.
func (w *NodeWindow) IsRefusedRepeatedly() bool { return w.pauseDoublings > 1 }

// pausePermit takes isRepeated for a request that was sent since the latest pause began.
func (w *NodeWindow) pausePermit(isRepeated bool, now time.Duration) {
	if now >= w.pausedUntil {
		w.pausedCount = 0
		w.pausedAt = now
		w.pausedUntil = now + minRefusalPause
		if isRepeated {
			w.pausedUntil = now + minRefusalPause<<w.pauseDoublings
			w.pauseDoublings = min(w.pauseDoublings+1, maxPauseDoublings)
		}
	}
	w.pausedCount++
}

func (w *NodeWindow) endRound(sentAt, now time.Duration) {
	switch {
	case 2*w.markCount > w.resultCount:
		w.congestedAt = now
		// A request from before the last decrease says nothing about the current size.
		if w.IsOpen() || sentAt >= w.decreasedAt {
			w.decreaseSize(now)
		} else {
			// Refusals end a round before the requests that the node took have shown its throughput.
			w.size = max(w.size, w.computeDecreasedSize())
		}
	case !w.IsOpen() && w.size <= 2*w.permitCount: // an unused window has shown no capacity
		w.size += 1 + w.size/increaseDivisor
	}
	w.markedLatency -= w.markedLatency / latencyDecayDivisor
	w.roundStartedAt = now
	w.resultCount = 0
	w.markCount = 0
}

// decreaseSize starts from the requests in flight and the throughput's peak. A pause of the node lowers neither, so it does not pass for a low capacity.
func (w *NodeWindow) decreaseSize(now time.Duration) {
	w.usedSize = min(w.permitCount, cmp.Or(w.size, w.permitCount))
	w.size = w.computeDecreasedSize()
	w.decreasedAt = now
}

func (w *NodeWindow) computeDecreasedSize() int {
	size := min(w.usedSize, w.Throughput.GetMeasuredWeight(maxQueuedDuration))
	return max(size*(decreaseDivisor-1)/decreaseDivisor, minWindowSize)
}
