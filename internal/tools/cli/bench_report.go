package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"bunting.example/wqkv/internal/tools/loadgen"
)

func printBenchReport(command *cobra.Command, report *loadgen.Report) error {
	return printResult(command, report, func(output io.Writer) {
		fmt.Fprintln(output, "INTERVAL\tCLASS\tOPS/S\tFAILED\tP50 MS\tP99 MS\tP99.9 MS\tMAX MS")
		printBenchSummary(output, "total", &report.Summary)
		for _, window := range report.Windows {
			label := strings.TrimSpace(fmt.Sprintf("%s %d-%ds", escapeText(window.Name), window.FromSecond, window.ToSecond))
			printBenchSummary(output, label, &window.Summary)
		}
		fmt.Fprintf(output, "\n%.0f ops/s, %d failed, %d conflicts retried, %d writes resent, send delay p99 %.2f ms\n",
			report.OpsPerSecond, report.Failed, report.Conflicts, report.ResentWrites, report.SendDelay.P99Ms)
		for _, cause := range slices.Sorted(maps.Keys(report.FailureCounts)) {
			fmt.Fprintf(output, "failed with %s: %d\n", escapeText(cause), report.FailureCounts[cause])
		}
		printBenchVerdict(output, report)
	})
}

func printBenchSummary(output io.Writer, label string, summary *loadgen.Summary) {
	printClass := func(name string, class *loadgen.ClassSummary) {
		fmt.Fprintf(output, "%s\t%s\t%.0f\t%d\t%.2f\t%.2f\t%.2f\t%.2f\n",
			label, name, class.OpsPerSecond, class.Failed, class.P50Ms, class.P99Ms, class.P999Ms, class.MaxMs)
	}
	printClass("read", &summary.Read)
	printClass("write", &summary.Write)
	if summary.Hot != nil {
		printClass("hot", summary.Hot)
	}
}

func printBenchVerdict(output io.Writer, report *loadgen.Report) {
	if report.Inconclusive != "" {
		fmt.Fprintln(output, "inconclusive:", escapeMessage(report.Inconclusive))
	}
	if report.ViolationCount > 0 {
		fmt.Fprintf(output, "\nWRONG ANSWERS: %d\n", report.ViolationCount)
	}
	for _, violation := range report.Violations {
		fmt.Fprintln(output, "violation:", escapeMessage(violation))
	}
	if report.Verified && report.Workload == loadgen.Payments {
		fmt.Fprintln(output, "verified: every balance equals the acknowledged transfers, so the total is unchanged")
	} else if report.Verified {
		fmt.Fprintf(output, "verified: every balance equals the acknowledged writes; %d recorded operations are linearizable\n", report.HistoryOperations)
	}
}

// checkBenchVerified returns an error, for a report that has been printed, unless it is verified.
func checkBenchVerified(report *loadgen.Report) error {
	switch {
	case report.ViolationCount > 0:
		return rejectionError{fmt.Errorf("verification failed: %d violations", report.ViolationCount)}
	case !report.Verified:
		return rejectionError{errors.New("verification was inconclusive: " + report.Inconclusive)}
	}
	return nil
}
