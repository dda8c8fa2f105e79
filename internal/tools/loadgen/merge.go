package loadgen

import (
	"context"
	"errors"
	"fmt"
	"io"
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
// With a generator's result missing it reports the rest, unverified.
func Merge(ctx context.Context, results []*Result, options MergeOptions) (Report, error) {
	if err := checkSameRun(results); err != nil {
		return Report{}, err
	}
	report, err := buildReport(results, options.Windows)
	if err != nil {
		return Report{}, err
	}
	plan := &results[0].Plan
	var violations Violations
	for _, result := range results {
		violations.merge(result.Violations)
	}
	switch {
	case len(results) < plan.GeneratorCount:
		report.Inconclusive = fmt.Sprintf("only %d of %d generators' results were given", len(results), plan.GeneratorCount)
	case report.UnresolvedWrites > 0:
		report.Inconclusive = fmt.Sprintf("the outcome of %d writes remained unknown", report.UnresolvedWrites)
	default:
		if err := verifyBalances(ctx, results, options, &violations); err != nil {
			report.Inconclusive = "read the final balances: " + err.Error()
		}
		report.HistoryOperations = verifyHistories(results, options.ClockError, &violations)
	}
	report.ViolationCount, report.Violations = violations.Count, violations.Examples
	report.Verified = violations.Count == 0 && report.Inconclusive == ""
	return report, nil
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
	violations.merge(ledger.copyViolations())
	return observed, err
}

// verifyHistories returns the number of operations that were checked.
func verifyHistories(results []*Result, clockError time.Duration, violations *Violations) (operationCount int) {
	if len(results) == 1 {
		clockError = 0
	}
	for index := range results[0].Histories {
		var merged History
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
