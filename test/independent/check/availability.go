package check

import (
	"slices"

	"bunting.example/independent/record"
)

// checkFlushes checks that no write was acknowledged sooner than a flush of its quorum could finish.
func checkFlushes(h *history, result *Result) {
	for _, window := range h.SlowDisks {
		for _, w := range h.writes {
			if !w.outcome.Applied || len(w.attempts) == 0 || w.Start < window.Start || w.End > window.End {
				continue
			}
			result.Count++
			if w.End-w.Start < window.Delay {
				result.addViolation("faster than the flush delay %v: %v", window.Delay, w)
			}
		}
	}
}

// checkMinorityErrors checks that a node without a quorum answers a new write with the store's own error.
// A minority can have a read quorum, so a read may also be answered.
func checkMinorityErrors(h *history, result *Result) {
	for _, call := range h.Calls {
		if !call.HasNoQuorum {
			continue
		}
		result.Count++
		isExplicit := call.IsRefused() || call.IsFromStore && call.Code == "unknown" && call.Method != record.Get
		if !isExplicit && (call.Method != record.Get || call.Code != "") {
			result.addViolation("expected an explicit refusal, got %v", call)
		}
	}
}

// checkReplacedMinority checks that replaced processes answer no read among themselves, and that their cluster stays linearizable.
func checkReplacedMinority(h *history, result *Result) {
	var registers Result
	checkRegisters(buildHistory(&record.Record{Calls: h.ReplacedMinorityCalls}), &registers)
	result.Violations = registers.Violations
	for _, call := range h.ReplacedMinorityCalls {
		if call.IsToReplacedMinority {
			result.Count++
			if call.Code == "" {
				result.addViolation("a replaced minority answered %v", call)
			}
		}
	}
}

// checkAdmissions checks that an empty directory stays outside the cluster, and that the status says so.
func checkAdmissions(h *history, result *Result) {
	for _, probe := range h.Admissions {
		result.Count++
		if probe.IsStarted || !probe.IsReportedAsWaiting {
			result.addViolation("expected a node that waits for its admission, got %+v", probe)
		}
	}
}

// checkOldForms checks that each old form is refused.
func checkOldForms(h *history, result *Result) {
	for _, probe := range h.OldForms {
		result.Count++
		if probe.Code != "invalid_argument" {
			result.addViolation("wrong answer to an old form: %+v", probe)
		}
	}
}

// checkUpgrade checks that no call of the Go client failed during a rolling upgrade.
func checkUpgrade(h *history, result *Result) {
	for _, call := range h.Calls {
		if call.IsDuringUpgrade {
			result.Count++
			if call.Code != "" {
				result.addViolation("failed during the upgrade: %v", call)
			}
		}
	}
}

// checkProgress checks that a probe timed out only if the failed nodes had left no write quorum.
func checkProgress(h *history, result *Result) {
	for _, probe := range h.ProgressProbes {
		if probe.IsCompleted {
			result.Count++
		} else if !probe.IsExempt() {
			result.addViolation("no progress: %+v", probe)
		}
	}
}

// checkForeignCluster checks that no write reached another cluster on the same addresses.
func checkForeignCluster(h *history, result *Result) {
	for _, keyCount := range h.ForeignKeyCount {
		result.Count++
		if keyCount != 0 {
			result.addViolation("the foreign cluster has %d keys", keyCount)
		}
	}
}

// checkDigests checks that replicas at one log index are equal.
func checkDigests(h *history, result *Result) {
	firstDigests := map[[2]uint64]record.Digest{}
	for _, digest := range h.Digests {
		position := [2]uint64{uint64(digest.Shard), digest.AppliedIndex}
		first, found := firstDigests[position]
		if !found {
			firstDigests[position] = digest
			continue
		}
		result.Count++
		if first.Digest != digest.Digest {
			result.addViolation("replicas differ: %+v and %+v", first, digest)
		}
	}
}

// checkCompletion reports the steps that failed, and the processes that crashed.
func checkCompletion(h *history, result *Result) {
	result.Count = len(h.Phases)
	for _, message := range slices.Concat(h.Failures, h.Crashes) {
		result.addViolation("%s", message)
	}
}

// countAnswers counts the answers of one interface. The other checks judge them with all others.
func countAnswers(name string) func(*history, *Result) {
	return func(h *history, result *Result) {
		for index := range h.Calls {
			if h.Calls[index].Interface == name && h.Calls[index].Code == "" {
				result.Count++
			}
		}
	}
}
