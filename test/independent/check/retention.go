package check

import (
	"cmp"
	"slices"

	"bunting.example/independent/record"
)

// checkShortRetention checks the writes with one kind of identity that were resent until long after their retention.
// It counts those that were applied and later reported as forgotten.
func checkShortRetention(hasIdempotencyKey bool) func(*history, *Result) {
	return func(h *history, result *Result) {
		short := buildHistory(&record.Record{Calls: h.ShortRetention.Calls})
		for _, w := range short.writes {
			if w.Method == record.Put || (w.IdempotencyKey != "") != hasIdempotencyKey {
				continue
			}
			calls := slices.Concat(w.attempts, w.resolves)
			if w.outcome.Applied && slices.ContainsFunc(calls, isReportedAsForgotten) {
				result.Count++
			}
			for _, answer := range slices.Concat(w.answers, w.cancellations) {
				if w.outcome.Applied && !IsSameOutcome(w.Method, w.outcome, answer.Response) || w.outcome.Reason == "canceled" && answer.Applied {
					result.addViolation("%v differs from the first outcome of %v", answer, w)
				}
			}
			for _, call := range calls {
				// A Resolve may say "expired" in the last quarter of the retention.
				isRetained := call.End < h.ConvertUnixMs(w.FirstSentUnixMs)+h.ShortRetention.Retention*3/4-maxClockError
				if hasIdempotencyKey && isRetained && isReportedAsForgotten(call) {
					result.addViolation("forgotten within the retention %v: %v", h.ShortRetention.Retention, call)
				}
			}
			checkCredit(short, result, w)
		}
	}
}

func isReportedAsForgotten(call *record.Call) bool {
	return call.Code == "failed_precondition" || call.Outcome == "expired"
}

// checkCredit compares the outcome of w with the final balance of the key that only it credits.
func checkCredit(h *history, result *Result, w *write) {
	if w.HoldTimeout != 0 {
		for _, closer := range h.listClosers(w) {
			isNotFound := func(call *record.Call) bool { return call.Reason == "hold_not_found" }
			if index := slices.IndexFunc(closer.answers, isNotFound); index >= 0 && w.outcome.Applied {
				result.addViolation("%v denies the hold %v", closer.answers[index], w)
			}
		}
		return // Its Capture makes the credit.
	}
	reads := h.readsByKey[cmp.Or(w.To, w.Key)]
	if len(reads) == 0 {
		result.addViolation("no final read for %v", w)
		return
	}
	balance := parseBalance(reads[0].Value)
	isExcluded := len(w.answers)+len(w.cancellations) > 0 && !w.outcome.Applied
	if balance > 1 || w.outcome.Applied && balance != 1 || isExcluded && balance != 0 {
		result.addViolation("the final read %v contradicts %v", reads[0], w)
	}
}
