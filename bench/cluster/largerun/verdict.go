package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"bunting.example/wqkv/internal/tools/loadgen"
)

const inconclusiveExitCode = 3

var errInconclusive = errors.New("inconclusive: no wrong answer was found, but evidence is missing")

// verdict accumulates the verification of a plan's steps.
type verdict struct {
	violationCount                int64
	violations, inconclusiveSteps []string
}

// verifyStep verifies each tenant by itself, and prints one line.
func (v *verdict) verifyStep(stepName string, results []*loadgen.Result, clockError time.Duration) {
	tenants := map[string][]*loadgen.Result{}
	for _, result := range results {
		tenants[result.Plan.KeyPrefix] = append(tenants[result.Plan.KeyPrefix], result)
	}
	var verifiedCount, balanceCount, historyCount int
	var violationCount int64
	var remarks string
	failureCounts := map[string]int64{}
	for _, prefix := range slices.Sorted(maps.Keys(tenants)) {
		report, err := loadgen.Merge(context.Background(), tenants[prefix], loadgen.MergeOptions{ClockError: clockError})
		if err != nil {
			report.Inconclusive = err.Error()
		}
		if report.Verified {
			verifiedCount, balanceCount, historyCount = verifiedCount+1, balanceCount+report.KeyCount, historyCount+report.HistoryOperations
		} else if report.Inconclusive != "" {
			remarks = cmp.Or(remarks, "; inconclusive, such as "+prefix+": "+report.Inconclusive)
		}
		violationCount += report.ViolationCount
		for _, violation := range report.Violations {
			v.violations = append(v.violations, stepName+": "+violation)
		}
		for cause, count := range report.FailureCounts {
			failureCounts[cause] += count
		}
	}
	if len(results) == 0 {
		remarks = "; inconclusive: no generator saved a result"
	}
	if remarks != "" {
		v.inconclusiveSteps = append(v.inconclusiveSteps, stepName)
	}
	if v.violationCount += violationCount; violationCount > 0 {
		remarks += fmt.Sprintf("\n  WRONG ANSWERS: %d", violationCount)
	}
	fmt.Printf("  verified %d of %d tenants: %d balances, %d operations in histories; failures %v%s\n",
		verifiedCount, len(tenants), balanceCount, historyCount, failureCounts, remarks)
}

// verifyObservations prints the step's feed consumer and backup. One that failed or is missing makes the step inconclusive.
func (v *verdict) verifyObservations(verified *step, observations []observation) {
	for observer, isPlanned := range map[string]bool{"feed": verified.HasFeedConsumer, "backup": verified.BackupSecond > 0} {
		if !isPlanned {
			continue
		}
		observed := observation{Error: "the observer saved no result"}
		for _, candidate := range observations {
			if candidate.Step == verified.Name && candidate.Observer == observer {
				observed = candidate
			}
		}
		fmt.Printf("  %s: %s\n", observer, observed.Summary)
		if observed.Error != "" {
			fmt.Printf("  the %s failed: %s\n", observer, observed.Error)
			v.inconclusiveSteps = append(v.inconclusiveSteps, verified.Name+" ("+observer+")")
		}
		v.violationCount += int64(len(observed.Violations))
		v.violations = append(v.violations, observed.Violations...)
	}
}

// buildError returns nil if every step was verified. A wrong answer takes precedence over missing evidence.
func (v *verdict) buildError() error {
	switch {
	case v.violationCount > 0:
		return fmt.Errorf("WRONG ANSWERS: %d, such as\n%s", v.violationCount, strings.Join(v.violations, "\n"))
	case len(v.inconclusiveSteps) > 0:
		return fmt.Errorf("%w in the steps %s", errInconclusive, strings.Join(v.inconclusiveSteps, ", "))
	}
	return nil
}
