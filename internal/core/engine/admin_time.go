package engine

import "fmt"

// TimeBounds contain the present Unix time, if most nodes' clocks are right and one of those answers.
// An admin call stores one of the bounds, since the clock of the node that receives it may be wrong.
type TimeBounds struct {
	EarliestMs, LatestMs int64
	// HasPeerClock is false while the bounds depend on this node's clock alone.
	HasPeerClock bool
}

// ReadTimeBounds takes constant time.
func (e *Engine) ReadTimeBounds() TimeBounds {
	now := (*replicaHost)(e).ReadWallTime()
	return TimeBounds{EarliestMs: now.EarliestMs, LatestMs: now.LatestMs, HasPeerClock: len(e.scratch.clocks) > 1}
}

// CheckAgreement fails if a wrong clock may have set one of the bounds.
func (b TimeBounds) CheckAgreement() error {
	if !isWithin(b.EarliestMs, b.LatestMs, clockToleranceMs) {
		return fmt.Errorf("the nodes' clocks differ by %d s, and too few nodes answer to show which are right", (b.LatestMs-b.EarliestMs)/1000)
	}
	return nil
}
