package loadgen

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// MergeOptions control Merge.
type MergeOptions struct {
	Windows []Window
	// ClockError bounds the difference between the clocks of any two generators.
	ClockError time.Duration
	// Store, if set, supplies the final balances in place of those that the generators read back.
	Store    Store
	Progress io.Writer
}

// Merge combines the results of one run and verifies balances and histories.
// Missing evidence makes the report inconclusive, and is never a violation.
func Merge(ctx context.Context, results []*Result, options MergeOptions) (Report, error) {
	if err := checkSameRun(results); err != nil {
		return Report{}, err
	}
	report, err := buildReport(results, options.Windows)
	if err != nil {
		return Report{}, err
	}
	var violations Violations
	for _, result := range results {
		violations.merge(result.Violations)
		for _, owner := range results {
			if !owner.IsLoadedLate {
				violations.merge(result.MissingKeys[owner.GeneratorIndex])
			}
		}
	}
	missingEvidence := describeMissingEvidence(results, report.UnresolvedWrites)
	if report.Inconclusive = missingEvidence; missingEvidence == "" {
		if err := verifyBalances(ctx, results, options, &violations); err != nil {
			report.Inconclusive = "read the final balances: " + err.Error()
		}
	}
	report.HistoryOperations = verifyHistories(results, missingEvidence != "", options.ClockError, &violations)
	report.ViolationCount, report.Violations = violations.Count, violations.Examples
	report.Verified = violations.Count == 0 && report.Inconclusive == ""
	return report, nil
}

// describeMissingEvidence returns why results may not account for every write, or "" if they do.
func describeMissingEvidence(results []*Result, unresolvedCount int64) string {
	if generatorCount := results[0].Plan.GeneratorCount; len(results) < generatorCount {
		return fmt.Sprintf("only %d of %d generators' results were given, so writes are unrecorded and keys may never have been loaded", len(results), generatorCount)
	}
	historyCount := len(listHistoryKeys(results))
	for _, result := range results {
		switch {
		case result.IsUnfinished || len(result.Histories) < historyCount:
			return fmt.Sprintf("generator %d did not finish, and saved no history of its writes", result.GeneratorIndex)
		case result.IsLoadedLate:
			return fmt.Sprintf("generator %d had not loaded its keys when the others started", result.GeneratorIndex)
		case result.MayOverlapEarlierRun:
			return fmt.Sprintf("generator %d read its initial balances while an earlier run's writes may have been in flight", result.GeneratorIndex)
		}
	}
	if unresolvedCount > 0 {
		return fmt.Sprintf("the outcome of %d writes remained unknown", unresolvedCount)
	}
	return ""
}

func checkSameRun(results []*Result) error {
	if len(results) == 0 {
		return errors.New("no result to merge")
	}
	isSeen := map[int]bool{}
	for _, result := range results {
		if result.Plan != results[0].Plan || !result.StartAt.Equal(results[0].StartAt) {
			return fmt.Errorf("the results are of different runs: %+v at %v, and %+v at %v",
				results[0].Plan, results[0].StartAt, result.Plan, result.StartAt)
		}
		if isSeen[result.GeneratorIndex] {
			return fmt.Errorf("the result of generator %d was given twice", result.GeneratorIndex)
		}
		isSeen[result.GeneratorIndex] = true
	}
	return nil
}

func verifyBalances(ctx context.Context, results []*Result, options MergeOptions, violations *Violations) (err error) {
	expected, observed := new(Checksums), new(Checksums)
	for _, result := range results {
		expected.add(&result.Expected)
		if result.Observed != nil {
			observed.add(result.Observed)
		} else if options.Store == nil {
			return fmt.Errorf("generator %d: %s", result.GeneratorIndex, result.ReadBackError)
		}
	}
	if options.Store != nil {
		if observed, err = readAllBalances(ctx, results, options, violations); err != nil {
			return err
		}
	}
	// A per-key comparison that has already failed is more precise than its bucket.
	if violations.Count == 0 {
		compareChecksums(&results[0].Plan, expected, observed, violations)
	}
	return nil
}

func readAllBalances(ctx context.Context, results []*Result, options MergeOptions, violations *Violations) (*Checksums, error) {
	plan := &results[0].Plan
	if err := checkConnectivity(options.Store, plan); err != nil {
		return nil, err
	}
	ledger := newLedger(plan, 0)
	ledger.excluded = results[0].Excluded
	hasAllDeltas := !slices.ContainsFunc(results, func(result *Result) bool { return result.Offsets == nil })
	for index := 0; hasAllDeltas && index < len(results); index++ {
		if err := results[index].addOffsets(ledger); err != nil {
			return nil, err
		}
	}
	if options.Progress == nil {
		options.Progress = io.Discard
	}
	observed, err := readBalances(ctx, options.Store, ledger, 0, plan.countIndexes(), hasAllDeltas, options.Progress)
	readViolations, missingKeys := ledger.copyViolations()
	violations.merge(readViolations)
	for _, result := range results {
		violations.merge(missingKeys[result.GeneratorIndex])
	}
	return observed, err
}

// listHistoryKeys returns the indexes of the keys of which any result has a history.
func listHistoryKeys(results []*Result) (indexes []int) {
	for _, result := range results {
		indexes = slices.AppendSeq(indexes, maps.Keys(result.Histories))
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// verifyHistories returns the number of operations that were checked. With gaps it still finds a stale read.
func verifyHistories(results []*Result, hasGaps bool, clockError time.Duration, violations *Violations) (operationCount int) {
	if len(results) == 1 {
		clockError = 0
	}
	for _, index := range listHistoryKeys(results) {
		merged := History{hasGaps: hasGaps}
		for _, result := range results {
			merged.Entries = append(merged.Entries, result.Histories[index].Entries...)
			merged.lowerCutoff(result.Histories[index].CutoffVersion)
		}
		checkedCount, err := checkHistory(merged, clockError)
		if err != nil {
			violations.add("key %q: %v", results[0].Plan.formatKey(index), err)
		}
		operationCount += checkedCount
	}
	return operationCount
}
