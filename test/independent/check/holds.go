package check

import (
	"cmp"

	"bunting.example/independent/record"
)

// listClosers returns the settled Capture and Void of hold.
func (h *history) listClosers(hold *write) (closers []*write) {
	id := getWriteID(hold.Request)
	for _, id.closer = range []record.Method{record.Capture, record.Void} {
		if w := h.writes[id]; w != nil && len(w.answers) > 0 {
			closers = append(closers, w)
		}
	}
	return closers
}

// getHoldClosure returns when an opened hold was closed, and how much of it went to the destination.
func (h *history) getHoldClosure(hold *write) (interval record.Interval, capturedAmount int64) {
	expiry := record.Interval{Start: hold.Start + hold.HoldTimeout, End: never}
	for _, closer := range h.listClosers(hold) {
		switch {
		case closer.outcome.Applied && closer.Method == record.Capture:
			return closer.Interval, cmp.Or(closer.Amount, hold.Amount)
		case closer.outcome.Applied:
			return closer.Interval, 0
		case closer.outcome.Reason == "hold_expired":
			expiry.End = min(expiry.End, closer.End)
		}
	}
	return expiry, 0
}

// checkHolds checks that exactly one thing closes each hold, that all answers name it, and that no hold expires early.
func checkHolds(h *history, result *Result) {
	for _, hold := range h.writes {
		if hold.HoldTimeout == 0 {
			continue
		}
		closers := h.listClosers(hold)
		appliedReason := ""
		for _, closer := range closers {
			if closer.outcome.Applied && appliedReason != "" {
				result.addViolation("both Capture and Void applied to %v", hold)
			} else if closer.outcome.Applied {
				appliedReason = map[record.Method]string{record.Capture: "hold_captured", record.Void: "hold_voided"}[closer.Method]
			}
		}
		if hold.outcome.Applied {
			result.Count++
			if len(closers) == 0 {
				result.addViolation("no Capture or Void was answered for %v", hold)
			}
		}
		for _, closer := range closers {
			var isValid bool
			switch {
			case !hold.outcome.Applied:
				isValid = closer.outcome.Reason == "hold_not_found"
			case appliedReason != "":
				isValid = closer.outcome.Applied || closer.outcome.Reason == appliedReason
			default:
				isValid = closer.outcome.Reason == "hold_expired" && closer.End >= hold.Start+hold.HoldTimeout
			}
			if !isValid {
				result.addViolation("%v contradicts the hold %v, or its other closer", closer, hold)
			}
		}
	}
}
