package sim

// The oracle checks the shard's clock against the simulated time, whatever the wall clocks show:
//   - Between any two Advance entries, the clock has run no faster than that time.
//   - While a quorum exists, a hold expires at most maxExpiryLag after its timeout.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const maxExpiryLag = 2 * time.Second

// clockHistory has the lowest difference between the start of a timeout, on the shard's clock, and the time at which it was logged.
type clockHistory struct {
	minStartOffset time.Duration
	hasAdvance     bool
	// advanceUnixMs is the wall time of the last Advance.
	advanceUnixMs int64
}

func (o *shardOracle) checkAdvance(advance *command.AdvanceArguments, appendedAt time.Duration) {
	o.advanceUnixMs = advance.GetWallTime().UnixMs
	offset := time.Duration(advance.ClockMs)*millisecond - appendedAt
	if o.hasAdvance && offset > o.minStartOffset {
		failf("shard %d: the clock at %d ms would end an earlier timeout %v early", o.id, advance.ClockMs, offset-o.minStartOffset)
	}
	anchor, uncertaintyMs := advance.GetAnchor()
	if anchor.BootID == 0 {
		uncertaintyMs = 1 // the rounding of ClockMs
	} else if uncertaintyMs > 1 {
		o.cluster.count("clock read from an earlier leader")
	}
	o.noteTimeoutStart(advance.ClockMs+uncertaintyMs, appendedAt)
}

func (o *shardOracle) noteTimeoutStart(startMs int64, appendedAt time.Duration) {
	if startOffset := time.Duration(startMs)*millisecond - appendedAt; !o.hasAdvance || startOffset < o.minStartOffset {
		o.minStartOffset = startOffset
		o.hasAdvance = true
	}
}

// checkExpiryLag applies to runs whose faults always leave a quorum.
func (c *cluster) checkExpiryLag() {
	for _, subject := range c.payments {
		if lag := c.now - subject.heldAt - time.Duration(subject.command.Transfer.HoldTimeoutMs)*millisecond; subject.phase == phaseHeld && lag > maxExpiryLag {
			failf("payment %d is still held %v after its timeout of %d ms", subject.command.Transfer.Amount, lag, subject.command.Transfer.HoldTimeoutMs)
		}
	}
}
