package admission

import (
	"cmp"
	"time"
)

const (
	minWindowSize = 2
	// maxWindowSize bounds what a change of leader makes a router resend. It exceeds the requests of
	// one shard that a healthy router has in flight, also while they take a second.
	maxWindowSize = 16 << 10
	// A mark removes 1/decreaseDivisor of the window.
	decreaseDivisor = 4
	// After reopenDelay without a mark, the window doubles in every Interval. It exceeds a round trip under overload.
	reopenDelay = 5 * Interval
)

// Window limits the requests that one router has in flight to one shard. It follows the node's marks and not the
// latency, which a slow quorum or a distant zone raises without any overload. The zero Window is fully open.
type Window struct {
	// size is zero while the window is fully open.
	size, permitCount int
	increaseCredit    int
	// position counts the results so far.
	position, decreasedAt Position
	results               Throughput
	// isCongested is true while the latest result has a mark. The window doubles at doubleAt, unless another mark arrives.
	isCongested bool
	doubleAt    time.Duration
}

// Position is a point in the sequence of a window's results.
type Position uint64

// GetPosition returns what NoteResult needs for an attempt that is sent now.
func (w *Window) GetPosition() Position { return w.position }

// HasPermit reports whether another request may start.
func (w *Window) HasPermit(now time.Duration) bool {
	if w.isCongested && w.permitCount > 0 {
		w.doubleAt = now + reopenDelay // the silence of a congested shard is no sign of capacity
	}
	for ; w.size != 0 && now >= w.doubleAt; w.doubleAt += Interval {
		w.setSize(2 * w.size)
		w.isCongested = false
	}
	return w.permitCount < cmp.Or(w.size, maxWindowSize)
}

// NoteStall reports that the shard is silent for another reason than its queue, so that the window starts to double.
func (w *Window) NoteStall(now time.Duration) {
	if w.isCongested {
		w.isCongested = false
		w.doubleAt = now
	}
}

func (w *Window) setSize(size int) {
	if w.size = max(size, minWindowSize); size >= maxWindowSize {
		w.size = 0
	}
}

// CountPermits returns the number of requests in flight.
func (w *Window) CountPermits() int { return w.permitCount }

// AcquirePermit counts a request as in flight.
func (w *Window) AcquirePermit() { w.permitCount++ }

// ReleasePermit ends that.
func (w *Window) ReleasePermit() { w.permitCount-- }

// NoteResult adjusts the window by the result of an attempt that was sent at the position sentAt.
func (w *Window) NoteResult(isCongested bool, sentAt Position, now time.Duration) {
	w.position++
	w.results.AddCompletion(1, now)
	switch w.isCongested = isCongested; {
	case isCongested:
		// An attempt from before the last decrease says nothing about the current size.
		if w.doubleAt = now + reopenDelay; sentAt >= w.decreasedAt {
			// The results of one round trip measure what the shard takes. The requests in flight can be many times that.
			// After a stall it has few results, so the recent throughput counts too.
			size := min(max(int(w.position-sentAt), w.results.GetWeight(TargetDelay)), cmp.Or(w.size, maxWindowSize))
			w.setSize(size * (decreaseDivisor - 1) / decreaseDivisor)
			w.decreasedAt = w.position
		}
	case w.size != 0:
		// A round trip adds the square root of the size. A fixed share would never let a small window catch up with a large one.
		if w.increaseCredit++; w.increaseCredit*w.increaseCredit >= w.size {
			w.increaseCredit = 0
			w.setSize(w.size + 1)
		}
	}
}
