package check

import (
	"strings"

	"bunting.example/independent/record"
)

// checkSnapshots checks that each export or restored backup conserves money and is a consistent cut of the tallies.
func checkSnapshots(isRestored bool) func(*history, *Result) {
	return func(h *history, result *Result) {
		expectedTotal := h.getInitialTotal(record.MoneyPrefix)
		for _, snapshot := range h.Snapshots {
			if snapshot.IsRestored != isRestored {
				continue
			}
			if isRestored || snapshot.Consistency == "snapshot" {
				result.Count++
			}
			total := snapshot.Held + snapshot.InTransit
			for key, value := range snapshot.Values {
				if strings.HasPrefix(key, record.MoneyPrefix) {
					total += parseBalance(value)
				}
			}
			if total != expectedTotal {
				result.addViolation("expected the total %d, got %d in the snapshot of %v (%s)", expectedTotal, total, snapshot.Interval, snapshot.Consistency)
			}
			h.checkCut(result, snapshot)
		}
	}
}

func (h *history) checkCut(result *Result, snapshot record.Snapshot) {
	lastIncluded, firstExcluded := &write{}, &write{Interval: record.Interval{End: never}}
	for key, writes := range h.writesByKey {
		if !strings.HasPrefix(key, record.TallyPrefix) {
			continue
		}
		value, includedCount := parseBalance(snapshot.Values[key]), int64(0)
		for _, w := range writes {
			switch {
			case !w.outcome.Applied:
			case w.outcome.Balance <= value:
				includedCount++
				if w.Start > lastIncluded.Start {
					lastIncluded = w
				}
			case w.End < firstExcluded.End:
				firstExcluded = w
			}
		}
		if includedCount != value {
			result.addViolation("the snapshot of %v has %s = %d, but only %d writes applied", snapshot.Interval, key, value, includedCount)
		}
	}
	switch {
	case firstExcluded.End < snapshot.Start:
		result.addViolation("the snapshot of %v lacks the earlier write %v", snapshot.Interval, firstExcluded)
	case lastIncluded.Start > snapshot.End:
		result.addViolation("the snapshot of %v has the later write %v", snapshot.Interval, lastIncluded)
	case snapshot.Consistency == "snapshot" && firstExcluded.End < lastIncluded.Start:
		result.addViolation("the snapshot of %v has %v without the earlier %v", snapshot.Interval, lastIncluded, firstExcluded)
	}
}

// checkRestoredIdentities checks the repeats of writes that were acknowledged before the backup.
func checkRestoredIdentities(h *history, result *Result) {
	for _, call := range h.RestoredCalls {
		result.Count++
		w := h.writes[getWriteID(call.Request)]
		if call.RequestID != "" && call.Code != "failed_precondition" {
			result.addViolation("expected failed_precondition after the restore, got %v", call)
		}
		// A restore gives every key a new version, so versions are not compared.
		isSame := call.Code == "" && call.Applied == w.outcome.Applied && call.Reason == w.outcome.Reason && call.Balance == w.outcome.Balance
		if call.IdempotencyKey != "" && !isSame {
			result.addViolation("after the restore, %v differs from %v", call, w)
		}
	}
}
