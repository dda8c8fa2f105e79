// Package check judges a record against the promises of docs/guarantees.md. It does no I/O and no search.
package check

import (
	"fmt"
	"maps"
	"slices"

	"bunting.example/independent/record"
)

// Result is the outcome of one check.
type Result struct {
	Name       string // What Count counts.
	Count      int
	Violations []string
}

func (r *Result) addViolation(format string, arguments ...any) {
	r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
}

// IsPassed requires evidence too: a check that examined nothing has not passed.
func (r *Result) IsPassed() bool {
	return r.Count > 0 && len(r.Violations) == 0
}

// Verdict is a promise with the checks that it depends on. Promises can share a check.
type Verdict struct {
	Promise string
	Results []*Result
}

// IsPassed reports whether all checks of the promise passed.
func (v Verdict) IsPassed() bool {
	return !slices.ContainsFunc(v.Results, func(r *Result) bool { return !r.IsPassed() })
}

// Judge runs every check. A wrong answer does not show which fault caused it, so it fails every promise that excludes one.
func Judge(source *record.Record) []Verdict {
	h := buildHistory(source)
	run := func(name string, check func(*history, *Result)) *Result {
		result := &Result{Name: name}
		check(h, result)
		return result
	}
	getCount := func(name string) *Result { return &Result{Name: name, Count: source.Counts[name]} }
	registers, balances := run("ordered operations", checkRegisters), run("bounded balances", checkBalances)
	counters, refusals := run("Updates", checkCounters), run("refused writes", checkRefusals)
	requestIDs, idempotencyKeys := run("repeated request IDs", checkRepeats(false)), run("repeated idempotency keys", checkRepeats(true))
	interfaces := []*Result{registers, refusals, run("errors", checkErrorCodes)}
	for _, name := range []string{"go", "grpc", "json", "stream", "proxy-grpc", "proxy-json", "proxy-stream"} {
		interfaces = append(interfaces, run(name+" answers", countAnswers(name)))
	}
	return []Verdict{
		{"1 Durability", []*Result{run("timed flushes", checkFlushes), getCount(record.CountFullRestarts), registers, balances}},
		{"2 Linearizability", []*Result{registers, counters, balances, getCount(record.CountTakeovers)}},
		{"3 Vote changes", []*Result{getCount(record.CountReweights), getCount(record.CountMembershipChanges), registers, balances}},
		{"4 Explicit refusal", []*Result{run("calls without a quorum", checkMinorityErrors)}},
		{"5 Progress", []*Result{run("probes", checkProgress)}},
		{"6 At most once", []*Result{requestIDs, refusals, counters, registers}},
		{"7 Old and empty disks", []*Result{getCount(record.CountLostDisks), getCount(record.CountSingleOldDisks), registers, balances}},
		{"Replaced minority", []*Result{run("reads of replaced processes", checkReplacedMinority)}},
		{"Admission", []*Result{run("empty directories", checkAdmissions), registers, balances}},
		{"Resolve", []*Result{run("Resolves", checkResolves), run("Resolves with other arguments", checkResolveArguments),
			run("canceled Captures", checkCanceledClosers(record.Capture)), run("canceled Voids", checkCanceledClosers(record.Void)), registers}},
		{"Idempotency keys", []*Result{idempotencyKeys, registers}},
		{"Short retention", []*Result{run("forgotten keys", checkShortRetention(true)), run("forgotten request IDs", checkShortRetention(false))}},
		{"Transfers", []*Result{run("transfers", checkTransferOutcomes), run("reads of a debit", checkDebitBeforeCredit), balances}},
		{"Holds", []*Result{run("holds", checkHolds), run("timed expiries", checkExpiryDelays),
			run("whole captures", countWholeCaptures), balances}},
		{"expires_at", []*Result{run("deadlines", checkExpiresAt), run("late Captures", checkLateCaptures), run("restored holds", checkRestoredHolds)}},
		{"Overload", []*Result{run("refused Adds", countOverloadRefusals(record.Add)), run("refused transfers", countOverloadRefusals(record.Transfer)), refusals, registers, balances}},
		{"Consistent export", []*Result{run("snapshots", checkSnapshots(false))}},
		{"Backup and restore", []*Result{run("restores", checkSnapshots(true)), run("repeats after a restore", checkRestoredIdentities)}},
		{"Cluster identity", []*Result{run("foreign clusters", checkForeignCluster), registers}},
		{"Upgrade", []*Result{run("calls during an upgrade", checkUpgrade), registers, balances}},
		{"API version", []*Result{run("refused old forms", checkOldForms)}},
		{"Benchmarks", []*Result{run("wallet operations", checkBenchReports("wallet")), run("merchant operations", checkBenchReports("merchant")),
			run("payments operations", checkBenchReports("payments")), run("restored benchmarks", checkBenchRestores)}},
		{"Interfaces", interfaces},
		{"Recovery", []*Result{run("phases", checkCompletion), run("compared digests", checkDigests)}},
	}
}

func (h *history) listKeys() []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(h.writesByKey)), maps.Keys(h.readsByKey))
	slices.Sort(keys)
	return slices.Compact(keys)
}
