// Command simulate runs a range of simulator seeds, and prints the failures and how often each rare state was reached.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"bunting.example/wqkv/internal/testsupport/sim"
)

func main() {
	firstSeed := flag.Uint64("first", 1, "first seed")
	seedCount := flag.Uint64("count", 10_000, "number of seeds")
	workerCount := flag.Int("workers", runtime.GOMAXPROCS(0), "number of cores to use")
	maxFailures := flag.Int("max-failures", 10, "stop after this many failures")
	trace := flag.Bool("trace", false, "run only the first seed and print its events")
	hashes := flag.Bool("hashes", false, "print only each seed's trace hash, to compare two builds that must behave alike")
	outages := flag.Bool("outages", false, "inject long faults beside a healthy quorum, and require progress while they last")
	profilePath := flag.String("cpuprofile", "", "write a CPU profile of the seeds to this file, for pprof or go build -pgo")
	flag.Parse()
	if *workerCount < 1 || *maxFailures < 1 || flag.NArg() > 0 {
		fmt.Fprintln(os.Stderr, "expected -workers and -max-failures of at least 1, and no positional arguments")
		os.Exit(2)
	}
	runtime.GOMAXPROCS(*workerCount)
	// The live heap is a few megabytes, so the default would collect several times per seed.
	debug.SetGCPercent(1600)

	runSeed, runSeeds := sim.Run, sim.RunSeeds
	if *outages {
		runSeed, runSeeds = sim.RunOutage, sim.RunOutageSeeds
	}
	var failures []error
	if *trace {
		output := bufio.NewWriter(os.Stdout)
		if _, err := runSeed(*firstSeed, output); err != nil {
			failures = append(failures, err)
		}
		output.Flush()
	} else {
		if *profilePath != "" {
			startProfile(*profilePath)
		}
		startTime := time.Now()
		summary := runSeeds(*firstSeed, *seedCount, *workerCount, *maxFailures)
		pprof.StopCPUProfile()
		if *hashes {
			printTraceHashes(summary)
		} else {
			printSummary(summary, time.Since(startTime))
		}
		failures = summary.Failures
	}
	for _, failure := range failures {
		fmt.Println(failure)
	}
	if len(failures) > 0 {
		os.Exit(1)
	}
}

func startProfile(path string) {
	file, err := os.Create(path)
	if err == nil {
		err = pprof.StartCPUProfile(file)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "start the profile of -cpuprofile:", err)
		os.Exit(2)
	}
}

func printSummary(summary sim.Summary, elapsed time.Duration) {
	fmt.Printf("%12s %9s\n", "events", "seeds")
	for _, name := range slices.Sorted(maps.Keys(summary.Totals)) {
		fmt.Printf("%12d %9d  %s\n", summary.Totals[name].EventCount, summary.Totals[name].SeedCount, name)
	}
	fmt.Printf("%d seeds in %v, %d failed\n", summary.RunCount, elapsed.Round(time.Millisecond), len(summary.Failures))
}

func printTraceHashes(summary sim.Summary) {
	for _, seed := range slices.Sorted(maps.Keys(summary.TraceHashes)) {
		fmt.Printf("%d %016x\n", seed, summary.TraceHashes[seed])
	}
}
