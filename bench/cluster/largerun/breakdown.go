package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"bunting.example/wqkv/internal/tools/loadgen"
)

// slowBucketSuffix selects the requests that spent over 64 ms in a node.
const slowBucketSuffix = "_above_0.064"

// formatSpread returns the value of the median machine, of the one at 90%, and of the last.
func formatSpread(values []float64) string {
	slices.Sort(values)
	return fmt.Sprintf("%.1f / %.1f / %.1f", values[len(values)/2], values[len(values)*9/10], values[len(values)-1])
}

// printTasks prints when the generators finished each task.
func printTasks(tasks []task) {
	var names []string
	durations := map[string][]float64{}
	for _, current := range tasks {
		if durations[current.Name] == nil {
			names = append(names, current.Name)
		}
		durations[current.Name] = append(durations[current.Name], current.Seconds)
	}
	fmt.Println("Seconds until half, 90% and all of the generators had finished:")
	for _, name := range names {
		fmt.Printf("  %-32s %s\n", name, formatSpread(durations[name]))
	}
}

// printGeneratorSpread prints how the write p99 of a phase differs between the generators.
func printGeneratorSpread(results []*loadgen.Result, window loadgen.Window) {
	p99s := make([]float64, len(results))
	for index := range results {
		p99s[index] = loadgen.SummarizeInterval(results[index:index+1], window.FromSecond, window.ToSecond).Write.P99Ms
	}
	fmt.Printf("    write p99 of the median, the 90%% and the last generator: %s\n", formatSpread(p99s))
}

// machineGroup is the samples of some machines in one phase.
type machineGroup []sample

func (g machineGroup) sumRate(name string) (total float64) {
	for _, current := range g {
		if strings.HasSuffix(name, "_share") {
			total += current.Rates[name] * float64(current.CPUCount)
		} else {
			total += current.Rates[name]
		}
	}
	return total
}

func (g machineGroup) computeMeanMs(histogram string) float64 {
	return 1000 * g.sumRate(histogram+"_seconds") / max(g.sumRate(histogram+"_count"), 1e-9)
}

func (g machineGroup) countSlowRequests() float64 {
	return g.sumRate("read"+slowBucketSuffix) + g.sumRate("write"+slowBucketSuffix)
}

// describeCPU divides the group's CPU time. The kernel's share is mostly the network's.
func (g machineGroup) describeCPU() string {
	cpuCount := 0.0
	for _, current := range g {
		cpuCount += float64(current.CPUCount)
	}
	getPercent := func(name string) float64 { return 100 * g.sumRate(name) / cpuCount }
	return fmt.Sprintf("%.0f cores, %%: nodes' code %.0f, other code %.0f, kernel %.0f, stolen %.0f, waiting for the disk %.0f, idle %.0f",
		cpuCount, getPercent("node_user_cores"), getPercent("user_share")-getPercent("node_user_cores"), getPercent("kernel_share"),
		getPercent("steal_share"), getPercent("iowait_share"), 100-getPercent("busy_share")-getPercent("iowait_share"))
}

// printBreakdown compares the tenth of the storage machines whose requests took longest with the others.
func printBreakdown(samples []sample) {
	var storage, generators machineGroup
	for _, current := range samples {
		if current.IsGenerator {
			generators = append(generators, current)
		} else {
			storage = append(storage, current)
		}
	}
	getLatency := func(s sample) float64 {
		return (s.Rates["read_seconds"] + s.Rates["write_seconds"]) / max(s.Rates["read_count"]+s.Rates["write_count"], 1e-9)
	}
	slices.SortFunc(storage, func(a, b sample) int { return cmp.Compare(getLatency(a), getLatency(b)) })
	printStorage := func(label string, group machineGroup) {
		if len(group) > 0 {
			fmt.Printf("    %s: %s\n      mean ms in a node: read %.1f, write %.1f, flush %.1f; per node and second: %.0f requests, %.1f above 64 ms, %.0f segments, %.2f s runnable\n",
				label, group.describeCPU(), group.computeMeanMs("read"), group.computeMeanMs("write"), group.computeMeanMs("flush"),
				(group.sumRate("read_count")+group.sumRate("write_count"))/float64(len(group)), group.countSlowRequests()/float64(len(group)),
				group.sumRate("segments_sent")/float64(len(group)), group.sumRate("node_runnable_cores")/float64(len(group)))
		}
	}
	printStorage("faster 90%", storage[:len(storage)*9/10])
	printStorage("slowest 10%", storage[len(storage)*9/10:])
	if len(generators) > 0 {
		fmt.Printf("    generators: %s\n", generators.describeCPU())
	}
}
