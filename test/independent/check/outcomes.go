package check

import (
	"slices"

	"bunting.example/independent/record"
)

// IsSameOutcome compares two final answers to one write, in the fields that every interface returns.
func IsSameOutcome(method record.Method, a, b record.Response) bool {
	switch {
	case a.Applied != b.Applied || a.Reason != b.Reason:
		return false
	case a.Reason == "canceled" || method == record.Put && !a.Applied || method == record.Capture || method == record.Void:
		return true
	case method == record.Transfer:
		return a.Balance == b.Balance
	}
	return a.Version == b.Version && (method != record.Add || a.Balance == b.Balance)
}

// checkRepeats checks that every repeat of a write returns the first outcome, and other arguments an error.
func checkRepeats(hasIdempotencyKey bool) func(*history, *Result) {
	return func(h *history, result *Result) {
		for _, w := range h.writes {
			if (w.IdempotencyKey != "") != hasIdempotencyKey {
				continue
			}
			for _, answer := range w.answers[min(1, len(w.answers)):] {
				result.Count++
				if !IsSameOutcome(w.Method, w.outcome, answer.Response) {
					result.addViolation("%v differs from the first outcome %v", answer, w.answers[0])
				}
			}
			for _, reuse := range w.reuses {
				if reuse.Code == "" {
					result.addViolation("expected failed_precondition for %v, which reuses the identity of %v", reuse, w)
				}
			}
		}
	}
}

// checkRefusals checks that an applied write has an attempt that was not refused.
func checkRefusals(h *history, result *Result) {
	for _, w := range h.writes {
		if slices.ContainsFunc(w.attempts, func(call *record.Call) bool { return call.IsRefused() }) {
			result.Count++
		}
		if len(w.attempts) > 0 && w.outcome.Applied && w.End < w.Start {
			result.addViolation("every attempt before the answer was refused, such as %v, but got %v", w.attempts[0], w.answers[0])
		}
	}
}

// countOverloadRefusals counts the writes of one method whose only attempt got resource_exhausted. checkRefusals judges them.
func countOverloadRefusals(method record.Method) func(*history, *Result) {
	return func(h *history, result *Result) {
		for _, w := range h.writes {
			if w.Method == method && len(w.attempts) == 1 && w.attempts[0].IsRefused() && w.attempts[0].Code == "resource_exhausted" {
				result.Count++
			}
		}
	}
}

// checkResolves checks that every write was settled, and that only a Resolve canceled one.
func checkResolves(h *history, result *Result) {
	for _, w := range h.writes {
		if len(w.answers)+len(w.cancellations) == 0 {
			result.addViolation("no final outcome for %v", slices.Concat(w.attempts, w.resolves)[0])
		}
		if w.outcome.Reason == "canceled" && (len(w.resolves) == 0 || w.End < w.resolves[0].Start) {
			result.addViolation("canceled before any Resolve: %v", w)
		}
		for _, call := range w.resolves {
			if call.Code != "" {
				continue
			}
			result.Count++
			var isValid bool
			switch call.Outcome {
			case "applied":
				isValid = call.Applied
			case "rejected", "canceled":
				isValid = !call.Applied && (call.Reason == "canceled") == (call.Outcome == "canceled")
			case "pending":
				isValid = (w.Method == record.Transfer || w.IsCloser()) && call.Start <= w.End
			}
			if !isValid || slices.Contains(w.answers, call) && !IsSameOutcome(w.Method, w.outcome, call.Response) {
				result.addViolation("%v does not describe %v, which is within its retention", call, w)
			}
		}
	}
}

// checkResolveArguments checks that a Resolve with the identity of a write and other arguments gets no outcome.
func checkResolveArguments(h *history, result *Result) {
	for _, w := range h.writes {
		for _, reuse := range w.reuses {
			if reuse.Method == record.Resolve && reuse.Code == "failed_precondition" {
				result.Count++
			} else if reuse.Method == record.Resolve && reuse.Code == "" {
				result.addViolation("expected failed_precondition for %v, whose arguments differ from %v", reuse, w)
			}
		}
	}
}

// checkErrorCodes checks that a valid request gets only the errors that a fault can cause.
func checkErrorCodes(h *history, result *Result) {
	for index := range h.Calls {
		call := &h.Calls[index]
		if !call.IsFromStore {
			continue
		}
		result.Count++
		switch w := h.writes[getWriteID(call.Request)]; {
		case call.IsRefused() || call.Code == "deadline_exceeded":
		case call.Code == "unknown" && (call.Method != record.Get || call.Interface != "go"):
		case call.Code == "failed_precondition" && w != nil && slices.Contains(w.reuses, call):
		default:
			result.addViolation("unexpected error code in %v", call)
		}
	}
}
