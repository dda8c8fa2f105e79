package check

import (
	"slices"
	"time"

	"bunting.example/independent/record"
)

// maxClockError is how far expires_at may be from the time of the opening plus hold_timeout.
// All nodes have one clock, but they read each other's over a network with injected delays.
const maxClockError = time.Second

// getExpiresUnixMs returns the first expires_at that an answer to hold had, or 0.
func getExpiresUnixMs(hold *write) int64 {
	index := slices.IndexFunc(hold.answers, func(call *record.Call) bool { return call.ExpiresUnixMs != 0 })
	if index < 0 {
		return 0
	}
	return hold.answers[index].ExpiresUnixMs
}

func (h *history) listOpenedHolds() (holds []*write) {
	for _, w := range h.writes {
		if w.HoldTimeout != 0 && w.outcome.Applied {
			holds = append(holds, w)
		}
	}
	return holds
}

// checkExpiresAt checks that every answer to an open hold has the same expires_at, which is its timeout after the opening.
func checkExpiresAt(h *history, result *Result) {
	for _, hold := range h.listOpenedHolds() {
		if len(hold.attempts) == 0 || hold.attempts[0].IsDuringUpgrade {
			continue
		}
		closure, _ := h.getHoldClosure(hold)
		expectedUnixMs := getExpiresUnixMs(hold)
		for _, answer := range hold.answers {
			isOpen := answer.End < closure.Start
			if answer.ExpiresUnixMs == 0 && isOpen || answer.ExpiresUnixMs != 0 && answer.ExpiresUnixMs != expectedUnixMs {
				result.addViolation("expected the expires_at of the open hold %v in %v", hold, answer)
			}
		}
		if expectedUnixMs == 0 {
			continue
		}
		result.Count++
		opening := h.ConvertUnixMs(expectedUnixMs) - hold.HoldTimeout
		if opening < hold.Start-maxClockError || opening > hold.End+maxClockError {
			result.addViolation("expires_at implies an opening at %v for %v", opening, hold)
		}
	}
}

// getCaptureDeadline returns the time from which no Capture of hold may apply: its expires_at, or else its latest timeout.
func (h *history) getCaptureDeadline(hold *write) time.Duration {
	deadline := hold.End + hold.HoldTimeout + hold.HoldTimeout/1000 // Monotonic clocks may differ by 0.1%.
	if expiresUnixMs := getExpiresUnixMs(hold); expiresUnixMs != 0 {
		return min(deadline, h.ConvertUnixMs(expiresUnixMs))
	}
	return deadline
}

// checkLateCaptures checks that a Capture closes a hold only if an attempt that was not refused started before the deadline.
func checkLateCaptures(h *history, result *Result) {
	for _, hold := range h.listOpenedHolds() {
		deadline := h.getCaptureDeadline(hold)
		for _, closer := range h.listClosers(hold) {
			if closer.Method != record.Capture || closer.Start <= deadline {
				continue
			}
			result.Count++
			if isWinner(closer) {
				result.addViolation("%v was sent after the deadline %v of %v", closer, deadline, hold)
			}
		}
	}
}

// checkRestoredHolds checks that a restored hold keeps its expires_at, and can be captured before it and only then.
func checkRestoredHolds(h *history, result *Result) {
	for _, call := range h.RestoredHoldCalls {
		id := getWriteID(call.Request)
		id.closer = ""
		hold := h.writes[id]
		if hold == nil || !hold.outcome.Applied {
			continue
		}
		result.Count++
		deadline := h.getCaptureDeadline(hold)
		isTimely := call.End < deadline-maxClockError
		switch {
		case call.Method == record.Capture && call.Applied && call.Start > deadline:
			result.addViolation("after the restore, %v applied after the deadline %v", call, deadline)
		case call.Method == record.Capture && !call.Applied && isTimely:
			result.addViolation("after the restore, %v did not apply before the deadline %v", call, deadline)
		case call.Method != record.Capture && call.Applied && (isTimely || call.ExpiresUnixMs != 0) && call.ExpiresUnixMs != getExpiresUnixMs(hold):
			result.addViolation("after the restore, %v has another expires_at than %v", call, hold)
		}
	}
}
