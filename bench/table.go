package main

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"bunting.example/wqkv/internal/tools/loadgen"
)

// printComparison prints every run, and then each system's medians with their ratios to the first system's.
func printComparison(output io.Writer, systemNames []string, measurements []measurement) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SYSTEM\tROUND\tOPS/S\tSERVER CPU US/OP\tREAD P50 / P99 MS\tWRITE P50 / P99 MS\tCONFLICT TIMEOUTS\tOTHER FAILURES\tVERIFIED")
	throughputs, costs := map[string][]float64{}, map[string][]float64{}
	for _, m := range measurements {
		conflictTimeoutCount := m.FailureCounts[loadgen.FailureConflictTimeout]
		fmt.Fprintf(table, "%s\t%d\t%.0f\t%.1f\t%.2f / %.2f\t%.2f / %.2f\t%d\t%d\t%v\n", m.System, m.Round, m.OpsPerSecond,
			m.ServerCPUMicros, m.Read.P50Ms, m.Read.P99Ms, m.Write.P50Ms, m.Write.P99Ms, conflictTimeoutCount, m.Failed-conflictTimeoutCount, m.Verified)
		throughputs[m.System] = append(throughputs[m.System], m.OpsPerSecond)
		costs[m.System] = append(costs[m.System], m.ServerCPUMicros)
	}
	fmt.Fprintln(table, "\nSYSTEM\tMEDIAN OPS/S\tRATIO\tMEDIAN SERVER CPU US/OP\tRATIO")
	for _, name := range systemNames {
		throughput, cost := computeMedian(throughputs[name]), computeMedian(costs[name])
		fmt.Fprintf(table, "%s\t%.0f\t%.2f\t%.1f\t%.3f\n", name,
			throughput, throughput/computeMedian(throughputs[systemNames[0]]), cost, cost/computeMedian(costs[systemNames[0]]))
	}
	return table.Flush()
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
