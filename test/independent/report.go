package main

import (
	"fmt"
	"io"
	"strings"

	"bunting.example/independent/check"
	"bunting.example/independent/record"
)

const maxPrintedViolations = 5

// writeReport prints each promise's verdict and evidence, then the violations. It returns an error if a promise failed.
// Without needsEvidence, only a violation fails one.
func writeReport(output io.Writer, records []*record.Record, needsEvidence bool) error {
	failureCount := 0
	for _, r := range records {
		fmt.Fprintf(output, "\n%d replicas, seed %d, %d calls\n", r.ReplicaCount, r.Seed, len(r.Calls))
		var violations []string
		isListed := map[*check.Result]bool{}
		for _, verdict := range check.Judge(r) {
			var evidence []string
			hasViolation := false
			for _, result := range verdict.Results {
				hasViolation = hasViolation || len(result.Violations) > 0
				evidence = append(evidence, fmt.Sprintf("%d %s", result.Count, result.Name))
				if !isListed[result] {
					for index, violation := range result.Violations[:min(maxPrintedViolations, len(result.Violations))] {
						violations = append(violations, fmt.Sprintf("%s, violation %d of %d: %s", result.Name, index+1, len(result.Violations), violation))
					}
				}
				isListed[result] = true
			}
			label := "PASS"
			switch {
			case verdict.IsPassed():
			case hasViolation || needsEvidence:
				label = "FAIL"
				failureCount++
			default:
				label = "SKIP"
			}
			fmt.Fprintf(output, "%s  %-22s %s\n", label, verdict.Promise, strings.Join(evidence, ", "))
		}
		exemptCount := 0
		for _, probe := range r.ProgressProbes {
			if !probe.IsCompleted && probe.IsExempt() {
				exemptCount++
			}
		}
		fmt.Fprintf(output, "%d probes were exempt because the failed nodes left no write quorum\n", exemptCount)
		if len(violations) > 0 {
			fmt.Fprintf(output, "  %s\n  phases: %v\n", strings.Join(violations, "\n  "), r.Phases)
		}
	}
	if failureCount > 0 {
		return fmt.Errorf("FAIL: %d verdicts", failureCount)
	}
	fmt.Fprintln(output, "\nPASS")
	return nil
}
