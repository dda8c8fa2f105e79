package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/spf13/pflag"

	"bunting.example/wqkv/internal/tools/loadgen"
)

// printReport merges every step over the machines' output directories. A wrong answer is an error, and so is errInconclusive.
func printReport(arguments []string) error {
	flags := pflag.NewFlagSet("largerun report", pflag.ExitOnError)
	planPath := flags.String("plan", "", "TOML file of the steps")
	clockError := flags.Duration("clock-error", 100*time.Millisecond, "largest difference between two generators' clocks")
	showsBreakdown := flags.Bool("breakdown", false, "also print where the machines' time went, and which were last")
	_ = flags.Parse(arguments) // exits on an error
	reported, err := readPlan(*planPath)
	if err != nil {
		return err
	}
	samples := readRecords[sample](flags.Args(), samplesFileName)
	observations := readRecords[observation](flags.Args(), observationsFileName)
	fmt.Println("Latencies are p50 / p99 / p99.9 in ms.")
	var outcome verdict
	for _, current := range reported.Steps {
		results, roundTrips := readResults(flags.Args(), current.Name)
		fmt.Printf("%s: %d results\n", current.Name, len(results))
		for _, window := range current.listWindows() {
			opsPerSecond := float64(roundTrips.TotalCount()) / float64(current.countSeconds())
			if len(results) > 0 {
				opsPerSecond = printWindow(results, window)
			} else if opsPerSecond > 0 {
				getMs := func(percentile float64) float64 { return float64(roundTrips.ValueAtPercentile(percentile)) / 1000 }
				fmt.Printf("  %-12s %.0f round trips/s; %.1f / %.1f / %.1f\n", window.Name, opsPerSecond, getMs(50), getMs(99), getMs(99.9))
			}
			phaseSamples := slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return s.Step != current.Name || s.Phase != window.Name })
			printSamples(slices.DeleteFunc(slices.Clone(phaseSamples), func(s sample) bool { return s.IsGenerator }), opsPerSecond)
			if *showsBreakdown {
				if len(results) > 0 {
					printGeneratorSpread(results, window)
				}
				printBreakdown(phaseSamples)
			}
		}
		if current.Interface != "echo" {
			outcome.verifyStep(current.Name, results, *clockError)
		}
		outcome.verifyObservations(&current, observations)
	}
	if *showsBreakdown {
		printTasks(readRecords[task](flags.Args(), tasksFileName))
	}
	return outcome.buildError()
}

func readResults(directories []string, stepName string) (results []*loadgen.Result, roundTrips *hdrhistogram.Histogram) {
	roundTrips = newEchoHistogram()
	for _, directory := range directories {
		basePath := filepath.Join(directory, stepName)
		if result, err := loadgen.ReadResultFile(basePath + resultExtension); err == nil {
			results = append(results, result)
		} else if !os.IsNotExist(err) {
			fmt.Println(err)
		}
		if encoded, err := os.ReadFile(basePath + echoExtension); err == nil {
			if decoded, err := hdrhistogram.Decode(encoded); err == nil {
				roundTrips.Merge(decoded)
			}
		}
	}
	return results, roundTrips
}

// printSamples describes the storage machines during one phase. Their CPU use is as seen from inside.
func printSamples(samples []sample, opsPerSecond float64) {
	if len(samples) == 0 || opsPerSecond == 0 {
		return
	}
	totals, busyShares := map[string]float64{}, map[int][]float64{}
	for _, current := range samples {
		for name, rate := range current.Rates {
			totals[name] += rate
		}
		busyShares[current.CPUCount] = append(busyShares[current.CPUCount], current.Rates["busy_share"])
	}
	fmt.Printf("  %-12s CPU %% median/max", "")
	for _, cpuCount := range slices.Sorted(maps.Keys(busyShares)) {
		shares := slices.Sorted(slices.Values(busyShares[cpuCount]))
		fmt.Printf(" %d-core %.0f/%.0f", cpuCount, 100*shares[len(shares)/2], 100*shares[len(shares)-1])
	}
	fmt.Printf("; per op: %.0f µs, %.2f segments, %.2f peer frames, %.2f switches; per s: %.0f hedges, %.1f elections, %.1f handovers, %.1f reweights\n",
		1e6*totals["node_cores"]/opsPerSecond, totals["segments_sent"]/opsPerSecond, totals["frames_sent"]/opsPerSecond, totals["context_switches"]/opsPerSecond,
		totals["hedges"], totals["elections"], totals["transfers"]+totals["handovers"], totals["reweights"])
}

func printWindow(results []*loadgen.Result, window loadgen.Window) (opsPerSecond float64) {
	total := loadgen.SummarizeInterval(results, window.FromSecond, window.ToSecond)
	format := func(p loadgen.Percentiles) string {
		return fmt.Sprintf("%.1f / %.1f / %.1f", p.P50Ms, p.P99Ms, p.P999Ms)
	}
	fmt.Printf("  %-12s %.0f ops/s, failed %d; read %s; write %s", window.Name, total.OpsPerSecond, total.Failed, format(total.Read.Percentiles), format(total.Write.Percentiles))
	if total.Hot != nil {
		fmt.Printf("; hot %.0f/s %s", total.Hot.OpsPerSecond, format(total.Hot.Percentiles))
	}
	readP99s := make([]float64, len(results))
	for index := range results {
		readP99s[index] = loadgen.SummarizeInterval(results[index:index+1], window.FromSecond, window.ToSecond).Read.P99Ms
	}
	slices.Sort(readP99s)
	fmt.Printf("; send delay p99 %.1f; read p99 of the median and worst generator %.0f, %.0f\n", total.SendDelay.P99Ms, readP99s[len(results)/2], readP99s[len(results)-1])
	return total.OpsPerSecond
}
