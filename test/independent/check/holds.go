package check

import (
	"cmp"
	"slices"
	"strings"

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

// getClosingReason returns what the answer to closer says has closed the hold.
func getClosingReason(closer *write) string {
	if closer.outcome.Applied {
		return map[record.Method]string{record.Capture: "hold_captured", record.Void: "hold_voided"}[closer.Method]
	}
	return closer.outcome.Reason
}

// isWinner reports whether closer has closed its hold. A Capture that the destination refuses closes it too.
func isWinner(closer *write) bool {
	return closer.outcome.Applied || closer.Method == record.Capture && closer.outcome.Reason == "destination_not_found"
}

// getHoldClosure returns when an opened hold was closed, and how much of it went to the destination.
// The money has moved by the first answer to any closer, also to the one that lost.
func (h *history) getHoldClosure(hold *write) (interval record.Interval, capturedAmount int64) {
	interval = record.Interval{Start: hold.Start + hold.HoldTimeout, End: never}
	for _, closer := range h.listClosers(hold) {
		interval.End = min(interval.End, closer.End)
		if isWinner(closer) {
			interval.Start = closer.Start
		}
		if closer.outcome.Applied && closer.Method == record.Capture {
			capturedAmount = cmp.Or(closer.Amount, hold.Amount)
		}
	}
	return interval, capturedAmount
}

// checkHolds checks that exactly one thing closes each hold, that all answers name it, and that no hold expires early.
func checkHolds(h *history, result *Result) {
	for _, hold := range h.writes {
		if hold.HoldTimeout == 0 {
			continue
		}
		closers := h.listClosers(hold)
		expectedReason := "hold_not_found"
		if hold.outcome.Applied {
			result.Count++
			expectedReason = "hold_expired"
			if len(closers) == 0 {
				result.addViolation("no Capture or Void was answered for %v", hold)
			}
			if index := slices.IndexFunc(closers, isWinner); index >= 0 {
				expectedReason = getClosingReason(closers[index])
			}
		}
		isDestinationMissing := hold.To == record.MissingKey
		for _, closer := range closers {
			if getClosingReason(closer) != expectedReason ||
				expectedReason == "hold_expired" && closer.End < hold.Start+hold.HoldTimeout ||
				expectedReason == "hold_captured" && isDestinationMissing ||
				expectedReason == "destination_not_found" && !isDestinationMissing {
				result.addViolation("%v contradicts the hold %v, or its other closer", closer, hold)
			}
		}
	}
}

// countWholeCaptures counts the applied Captures with capture_all. checkBalances judges their amounts.
func countWholeCaptures(h *history, result *Result) {
	for _, w := range h.writes {
		if w.Method == record.Capture && w.Amount == 0 && w.outcome.Applied {
			result.Count++
		}
	}
}

// checkCanceledClosers checks that only a Resolve cancels a Capture or Void, that it then never closes the hold,
// and that "canceled" is no longer the answer once the hold is known to be closed.
func checkCanceledClosers(method record.Method) func(*history, *Result) {
	return func(h *history, result *Result) {
		for _, closer := range h.writes {
			if closer.Method != method || len(closer.cancellations) == 0 {
				continue
			}
			result.Count++
			if isWinner(closer) {
				result.addViolation("%v closed its hold despite %v", closer, closer.cancellations[0])
			}
			for _, call := range closer.cancellations {
				if len(closer.resolves) == 0 || call.End < closer.resolves[0].Start {
					result.addViolation("canceled before any Resolve: %v", call)
				}
				if call.Start > closer.End {
					result.addViolation("%v follows the closing in %v", call, closer)
				}
			}
		}
	}
}

// checkExpiryDelays checks that each overdue read of an expiry key includes the refund. checkBalances excludes an early one.
func checkExpiryDelays(h *history, result *Result) {
	for _, hold := range h.writes {
		if hold.HoldTimeout == 0 || !hold.outcome.Applied || !strings.HasPrefix(hold.Key, record.ExpiryPrefix) {
			continue
		}
		result.Count++
		for _, read := range h.readsByKey[hold.Key] {
			if read.Start > hold.End+hold.HoldTimeout+record.MaxExpiryDelay && parseBalance(read.Value) != hold.outcome.Balance+hold.Amount {
				result.addViolation("%v is over %v after the timeout of %v, and lacks its refund", read, record.MaxExpiryDelay, hold)
				break
			}
		}
	}
}
