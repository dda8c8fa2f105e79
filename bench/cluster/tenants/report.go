package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/spf13/pflag"

	"bunting.example/wqkv/internal/bench"
)

const (
	resultExtension = ".result"
	echoExtension   = ".echo"
)

// printReport merges one step over the generators' output directories. A wrong answer is an error.
func printReport(arguments []string) error {
	flags := pflag.NewFlagSet("tenants report", pflag.ExitOnError)
	stepName := flags.String("step", "", "name of the step")
	windowTexts := flags.StringArray("window", nil, "report the seconds [NAME=]FROM-TO; repeatable (default: the whole step)")
	clockError := flags.Duration("clock-error", 50*time.Millisecond, "largest difference between two generators' clocks")
	_ = flags.Parse(arguments) // exits on an error
	var results []*bench.Result
	roundTrips := newEchoHistogram()
	for _, directory := range flags.Args() {
		basePath := filepath.Join(directory, *stepName)
		if result, err := bench.ReadResultFile(basePath + resultExtension); err == nil {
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
	if len(results) == 0 {
		return fmt.Errorf("no directory has a result of --step %q", *stepName)
	}
	duration := results[0].Plan.Duration
	if len(*windowTexts) == 0 {
		*windowTexts = []string{fmt.Sprintf("all=0-%.0f", duration.Seconds())}
	}
	windows, err := bench.ParseWindows(*windowTexts, duration)
	if err != nil {
		return err
	}
	getEchoMs := func(percentile float64) float64 { return float64(roundTrips.ValueAtPercentile(percentile)) / 1000 }
	fmt.Printf("%s: %d results in %d directories; echo %.1f / %.1f / %.1f ms\n", *stepName, len(results), flags.NArg(), getEchoMs(50), getEchoMs(99), getEchoMs(99.9))
	for _, window := range windows {
		printWindow(results, window)
	}
	return verifyTenants(results, *clockError)
}

func printWindow(results []*bench.Result, window bench.Window) {
	total := bench.SummarizeInterval(results, window.FromSecond, window.ToSecond)
	format := func(p bench.Percentiles) string {
		return fmt.Sprintf("%.1f / %.1f / %.1f", p.P50Ms, p.P99Ms, p.P999Ms)
	}
	fmt.Printf("  %-8s %.0f ops/s (%.0f per generator), failed %d; read %s; write %s; send delay p99 %.1f\n", window.Name, total.OpsPerSecond,
		total.OpsPerSecond/float64(len(results)), total.Failed, format(total.Read.Percentiles), format(total.Write.Percentiles), total.SendDelay.P99Ms)
	readP99s := make([]float64, len(results))
	for index := range results {
		readP99s[index] = bench.SummarizeInterval(results[index:index+1], window.FromSecond, window.ToSecond).Read.P99Ms
	}
	slices.Sort(readP99s)
	fmt.Printf("  %-8s read p99 of the best, median, 90th percentile and worst generator: %.0f, %.0f, %.0f, %.0f\n", "",
		readP99s[0], readP99s[len(results)/2], readP99s[len(results)*9/10], readP99s[len(results)-1])
}

func verifyTenants(results []*bench.Result, clockError time.Duration) error {
	tenants := map[string][]*bench.Result{}
	for _, result := range results {
		tenants[result.Plan.KeyPrefix] = append(tenants[result.Plan.KeyPrefix], result)
	}
	var verifiedCount, balanceCount, historyCount int
	var violations []string
	var firstInconclusive string
	failureCounts := map[string]int64{}
	for _, prefix := range slices.Sorted(maps.Keys(tenants)) {
		report, err := bench.Merge(context.Background(), tenants[prefix], bench.MergeOptions{ClockError: clockError})
		if err != nil {
			return err
		}
		if report.Verified {
			verifiedCount, balanceCount, historyCount = verifiedCount+1, balanceCount+report.KeyCount, historyCount+report.HistoryOperations
		} else if report.Inconclusive != "" {
			firstInconclusive = cmp.Or(firstInconclusive, "; inconclusive, such as "+prefix+": "+report.Inconclusive)
		}
		violations = append(violations, report.Violations...)
		for cause, count := range report.FailureCounts {
			failureCounts[cause] += count
		}
	}
	fmt.Printf("  verified %d of %d tenants: %d balances, %d operations in histories; failures %v%s\n",
		verifiedCount, len(tenants), balanceCount, historyCount, failureCounts, firstInconclusive)
	if len(violations) > 0 {
		return fmt.Errorf("violations:\n%s", strings.Join(violations, "\n"))
	}
	return nil
}
