package loadgen

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func expectVerdict(t *testing.T, results []*Result, store Store, expectedCause, expectedViolation string) {
	t.Helper()
	report, err := Merge(t.Context(), results, MergeOptions{Store: store, ClockError: time.Millisecond})
	if err != nil || report.Verified || !strings.Contains(report.Inconclusive, expectedCause) ||
		(report.ViolationCount > 0) != (expectedViolation != "") || !strings.Contains(strings.Join(report.Violations, "\n"), expectedViolation) {
		t.Errorf("inconclusive %q, violations %q, error %v; expected %q and %q", report.Inconclusive, report.Violations, err, expectedCause, expectedViolation)
	}
}

func TestMissingHistoryIsInconclusive(t *testing.T) {
	store := newMemoryStore(t)
	finished := runGenerators(t, store)
	for index, result := range finished {
		results := slices.Clone(finished)
		results[index] = &Result{Plan: result.Plan, GeneratorIndex: index, StartAt: result.StartAt, IsUnfinished: true}
		expectVerdict(t, results, nil, "saved no history", "")
		expectVerdict(t, results, store, "saved no history", "")
	}

	// A stale read is evident without the third generator's writes.
	hotIndex := finished[0].Plan.KeyCount
	history := finished[1].Histories[hotIndex]
	stale := history.Entries[0]
	stale.Delta, stale.CallMicros, stale.ReturnMicros = 0, time.Now().Add(time.Second).UnixMicro(), time.Now().Add(2*time.Second).UnixMicro()
	history.Entries = append(history.Entries, stale)
	finished[1].Histories[hotIndex] = history
	expectVerdict(t, finished[:2], nil, "only 2 of 3", "not linearizable")
}

func TestKeyThatWasNeverLoadedIsInconclusive(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	config := newTestConfig()
	config.GeneratorCount, config.Progress = 2, cancelingWriter{"waiting for the other", cancel}
	config.WaitForStart = newStartBarrier(ctx, 1)
	var unfinished Result
	config.OnTimeline = func(_ int, result *Result) { unfinished = *result }
	first, _ := Generate(ctx, config, newMemoryStore(t))
	if first.MissingKeys[1].Count == 0 || len(first.MissingKeys) != 1 {
		t.Fatalf("missing keys are %v, expected only those of generator 1", first.MissingKeys)
	}
	if !unfinished.IsUnfinished || unfinished.MissingKeys[1].Count == 0 {
		t.Errorf("the result during the run has IsUnfinished %v and the missing keys %v, expected true and some", unfinished.IsUnfinished, unfinished.MissingKeys)
	}
	expectVerdict(t, []*Result{first}, nil, "only 1 of 2", "")
	second := &Result{Plan: first.Plan, GeneratorIndex: 1, StartAt: first.StartAt, IsUnfinished: true}
	expectVerdict(t, []*Result{first, second}, nil, "saved no history", "not_found for a loaded key")
	second.IsLoadedLate = true
	expectVerdict(t, []*Result{first, second}, nil, "generator 1", "")
}

func TestLossOfAKeyThatWasSeenIsAViolation(t *testing.T) {
	plan := newTestConfig().Plan
	plan.GeneratorCount = 2
	ledger := newLedger(&plan, 0)
	ledger.checkRead(invocation{index: 199, minVersion: 5}, &command.Result{Status: command.StatusNotFound})
	if violations, missingKeys := ledger.copyViolations(); violations.Count != 1 || len(missingKeys) != 0 {
		t.Errorf("violations are %v and missing keys %v, expected one violation", violations, missingKeys)
	}
}

func TestFindPartitionInvertsGetPartition(t *testing.T) {
	for keyCount := 1; keyCount < 30; keyCount++ {
		for generatorCount := 1; generatorCount < 12; generatorCount++ {
			plan := Plan{KeyCount: keyCount, GeneratorCount: generatorCount}
			for index := range keyCount {
				if first, end := plan.getPartition(plan.findPartition(index)); index < first || index >= end {
					t.Fatalf("key %d of %d with %d generators was assigned to the partition [%d, %d)", index, keyCount, generatorCount, first, end)
				}
			}
		}
	}
}
