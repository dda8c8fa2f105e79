package sim

// While no wall clock is wrong, the oracle checks the deadline of each hold against the simulated time:
//   - Its expires_at is not after its timeout.
//   - No Capture that enters the log after its timeout takes effect, whatever outages the shard has had.
//   - No Capture takes effect if all were sent from its expires_at on. This also covers the holds of a ledger run.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// maxCaptureLateness covers the delay of the clock readings that a leader has from its peers.
const maxCaptureLateness = 100 * millisecond

// checkHoldDeadline precedes the effect of a committed entry on the model.
func (o *shardOracle) checkHoldDeadline(request *command.Command, result *command.Result, appendedAt time.Duration) {
	c := o.cluster
	subject := c.paymentsByID[request.RequestID]
	if subject == nil || !subject.isHold() || c.hasClockJumped {
		return
	}
	subject.followHold(request, result)
	timeout := time.Duration(subject.command.Transfer.HoldTimeoutMs) * millisecond
	switch {
	case request.Kind == command.Transfer && subject.phase == phaseUnseen:
		subject.holdAppendedAt = appendedAt
		expiresAt := time.Duration(request.Transfer.ExpiresAtMs-startUnixMs) * millisecond
		if request.Transfer.ExpiresAtMs != 0 && expiresAt > appendedAt+timeout+millisecond {
			failf("payment %d has an expires_at %v after its timeout", subject.command.Transfer.Amount, expiresAt-appendedAt-timeout)
		}
	case request.Kind == command.Capture && subject.phase == phaseHeld && result.Refusal == command.RefusalTransferPending:
		subject.checkCaptureTime(c)
		// The oracle can see an entry long after its proposal, but the previous Advance has a time that is not after that.
		lateness := time.Duration(o.advanceUnixMs-startUnixMs)*millisecond - subject.holdAppendedAt - timeout
		if lateness > maxCaptureLateness {
			failf("payment %d was captured %v after its timeout", subject.command.Transfer.Amount, lateness)
		}
	}
}

// captureWindow has the Unix times that decide whether a hold may be captured. Each is 0 until it is known.
type captureWindow struct {
	expiresAtMs, firstCaptureSentMs int64
}

// noteClosing precedes the first send of a Capture or a Void.
func (w *captureWindow) noteClosing(c *cluster, kind command.Kind) {
	if kind == command.Capture && w.firstCaptureSentMs == 0 {
		w.firstCaptureSentMs = startUnixMs + c.now.Milliseconds()
	}
}

// followHold takes expires_at from the entry that has opened the hold.
func (w *captureWindow) followHold(request *command.Command, result *command.Result) {
	if request.Kind == command.Transfer && w.expiresAtMs == 0 {
		w.expiresAtMs = result.ExpiresAtMs
	}
}

// checkCaptureTime follows the entry that has captured the hold.
func (w *captureWindow) checkCaptureTime(c *cluster) {
	if w.expiresAtMs != 0 && w.firstCaptureSentMs >= w.expiresAtMs && !c.hasClockJumped {
		failf("a hold is captured, and its first Capture was sent %d ms after its expires_at", w.firstCaptureSentMs-w.expiresAtMs)
	}
}
