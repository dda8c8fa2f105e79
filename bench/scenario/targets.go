package main

import (
	"fmt"
	"math"

	"bunting.example/wqkv/internal/tools/loadgen"
)

// latencyAllowanceMs is the least increase that a ratio to the healthy latency allows.
const latencyAllowanceMs = 2

func printTarget(name string, isMet bool, measured float64, relation string, limit float64) {
	verdict := map[bool]string{true: "met", false: "MISSED"}[isMet]
	fmt.Printf("%-6s %s: %v %s %v\n", verdict, name, roundFigure(measured), relation, roundFigure(limit))
	results.addResult(name, result{roundFigure(measured), roundFigure(limit), true, isMet})
}

// printFigure reports a measurement whose target is a comparison with another run.
func printFigure(name string, measured float64) {
	fmt.Printf("%-6s %s: %v\n", "", name, roundFigure(measured))
	results.addResult(name, result{measured: roundFigure(measured)})
}

func roundFigure(value float64) float64 { return math.Round(value*10) / 10 }

func checkAtMost(name string, measured, limit float64) {
	printTarget(name, measured <= limit, measured, "/ max", limit)
}

func checkAtLeast(name string, measured, limit float64) {
	printTarget(name, measured >= limit, measured, "/ min", limit)
}

// checkRatio compares a latency with the healthy one, both in milliseconds.
func checkRatio(name string, measuredMs, factor, healthyMs float64) {
	checkAtMost(name+", ms", measuredMs, max(factor*healthyMs, healthyMs+latencyAllowanceMs))
}

func checkNoFailure(loads ...*load) {
	var failedCount int64
	for _, measured := range loads {
		if failedCount += measured.report.Failed; measured.report.Failed > 0 {
			fmt.Println("failures:", measured.report.FailureCounts)
		}
	}
	checkAtMost("failed operations", float64(failedCount), 0)
}

func formatPercentiles(class loadgen.ClassSummary) string {
	return fmt.Sprintf("%.1f/%.1f/%.1f/%.0f", class.P50Ms, class.P99Ms, class.P999Ms, class.MaxMs)
}

// printInterval prints p50/p99/p99.9/maximum in milliseconds, and returns the summary.
func printInterval(name string, measured *load, fromSecond, toSecond int) loadgen.Summary {
	summary := measured.summarize(fromSecond, toSecond)
	if summary.Hot != nil {
		fmt.Printf("%-8s hot %s at %.0f/s\n", name, formatPercentiles(*summary.Hot), summary.Hot.OpsPerSecond)
	} else {
		fmt.Printf("%-8s read %s write %s\n", name, formatPercentiles(summary.Read), formatPercentiles(summary.Write))
	}
	return summary
}
