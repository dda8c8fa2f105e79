package engine

import (
	"errors"
	"fmt"
)

// ErrFastClock is the error of TimeBounds.CheckHistoryStart.
var ErrFastClock = errors.New("history would start at the time of a clock that may be fast, and retained_since never falls")

// TimeBounds contain the present Unix time, if most nodes' clocks are right and one of those answers.
// An admin call stores one of the bounds, since the clock of the node that receives it may be wrong.
type TimeBounds struct {
	EarliestMs, LatestMs int64
	// LatestAfterRebootMs is the LatestMs of a node that has only the present readings, and no bounds from when more nodes answered.
	LatestAfterRebootMs int64
	// HasPeerClock is false while the bounds depend on this node's clock alone.
	HasPeerClock bool
}

// ReadTimeBounds takes constant time.
func (e *Engine) ReadTimeBounds() TimeBounds {
	now := (*replicaHost)(e).ReadWallTime()
	return TimeBounds{
		EarliestMs: now.EarliestMs, LatestMs: now.LatestMs, LatestAfterRebootMs: e.now.Monotonic.Milliseconds() + e.clock.upperBoundMs,
		HasPeerClock: len(e.scratch.clocks) > 1,
	}
}

// CheckAgreement fails if a wrong clock may have set one of the bounds.
func (b TimeBounds) CheckAgreement() error {
	if !isWithin(b.EarliestMs, b.LatestMs, clockToleranceMs) {
		return fmt.Errorf("the nodes' clocks differ by %d s, and too few nodes answer to show which are right", (b.LatestMs-b.EarliestMs)/1000)
	}
	return nil
}

// CheckHistoryStart fails if a leader that turns history on could date its start in the future.
func (b TimeBounds) CheckHistoryStart() error {
	if !isWithin(b.EarliestMs, b.LatestAfterRebootMs, clockToleranceMs) {
		return fmt.Errorf("%w: the nodes' clocks differ by %d s while nodes are down; correct the clocks or start those nodes first",
			ErrFastClock, (b.LatestAfterRebootMs-b.EarliestMs)/1000)
	}
	return nil
}
