package engine

import (
	"cmp"
	"time"
)

const (
	// minStallTimeout exceeds the wake-up latency of an idle machine.
	minStallTimeout = 2 * time.Millisecond
	// stallTimeoutWindow outlasts the monitor's verdict on a node that has become slow. The stall timeout
	// follows a longer round trip only after that, so that a longer route does not stall a peer for good.
	stallTimeoutWindow = time.Second
)

// stallTimeout is the time in which one peer must answer a probe: the cost of a takeover, so that waiting costs no
// more than acting too early, plus the lateness that noise and load explain. journal/excused-lateness.md has the measurements.
type stallTimeout struct {
	// costs are the lowest of the current window, which ends at windowEndAt, and of the one before.
	// The monitor's round trip rises with a delay within milliseconds, and must not excuse it.
	costs           [2]time.Duration
	windowEndAt     time.Duration
	excusedLateness time.Duration
	// excusedPause is a lower bound, which is zero unless the cell is overloaded.
	excusedPause time.Duration
}

func (t *stallTimeout) update(roundTrip, ownFlush, excusedLateness, now time.Duration) {
	if t.excusedLateness = excusedLateness; roundTrip == 0 {
		return
	}
	cost := 3*roundTrip + 2*ownFlush // a poll, a vote and the new term's first entry
	if isDue(&t.windowEndAt, now, stallTimeoutWindow) {
		t.costs = [2]time.Duration{cost, cmp.Or(t.costs[0], cost)}
	}
	t.costs[0] = min(t.costs[0], cost)
}

func (t *stallTimeout) get() time.Duration {
	return max(minStallTimeout, min(t.costs[0], t.costs[1])+t.excusedLateness, t.excusedPause)
}
