// Command noisyhosts runs a healthy cluster on pausing machines in the simulator, and prints its elections by cause.
package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/testsupport/sim"
)

// referenceNodeCount is the size of the cluster to which all rates are scaled.
const referenceNodeCount = 300

func main() {
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "noisyhosts:", err)
		os.Exit(1)
	}
}

func runCommand() error {
	var config sim.NoisyHostsConfig
	pflag.Uint64Var(&config.Seed, "first", 1, "first seed")
	pflag.IntVar(&config.NodeCount, "nodes", 9, "size of the cluster")
	pflag.Float64Var(&config.MeanSteal, "steal", 0.1, "share of the time for which the average machine is paused")
	pflag.Float64Var(&config.RatePerNode, "rate-per-node", 400, "operations per second and node")
	pflag.DurationVar(&config.Duration, "duration", time.Minute, "healthy period of each seed")
	fault := pflag.String("fault", "", "the fault that follows: pause, kill, delay or onset")
	seedCount := pflag.Int("count", 14, "seeds")
	pflag.Parse()
	config.Fault = sim.NoisyFault(*fault)
	if !slices.Contains([]sim.NoisyFault{"", sim.NoisyPause, sim.NoisyKill, sim.NoisyDelay, sim.NoisyOnset}, config.Fault) {
		return fmt.Errorf("--fault is %q, expected pause, kill, delay or onset", *fault)
	}
	if *seedCount < 1 || config.NodeCount < 9 || config.RatePerNode <= 0 || config.Duration <= time.Second || config.MeanSteal < 0 || config.MeanSteal > 0.2 {
		return errors.New("expected a positive --count and --rate-per-node, at least 9 --nodes, a --duration above 1s and a --steal from 0 to 0.2")
	}
	reports := make([]sim.NoisyHostsReport, *seedCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range reports {
		seeded := config
		seeded.Seed += uint64(index)
		group.Go(func() (err error) {
			if reports[index], err = sim.RunNoisyHosts(seeded); err != nil {
				return fmt.Errorf("seed %d: %w", seeded.Seed, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	printReports(reports, referenceNodeCount/float64(config.NodeCount*len(reports))/config.Duration.Seconds())
	return nil
}

// printReports multiplies the sums of the counts by rateFactor.
func printReports(reports []sim.NoisyHostsReport, rateFactor float64) {
	var total sim.Changes
	reasons := map[string]int{}
	latencies := map[string][]time.Duration{}
	failedCount := 0
	for _, report := range reports {
		total.Elections += report.Elections
		total.Takeovers += report.Takeovers
		total.VoteChanges += report.VoteChanges
		failedCount += report.FailedCount
		for name, count := range report.Reasons {
			reasons[name] += count
		}
		for name, latency := range map[string]time.Duration{
			"echo p99": report.EchoP99, "echo p99.9": report.EchoP999,
			"write p50": report.WriteP50, "write p99": report.WriteP99, "write p99.9": report.WriteP999,
			"write p99, fault": report.FaultWriteP99, "write p99.9, fault": report.FaultWriteP999,
		} {
			latencies[name] = append(latencies[name], latency)
		}
	}
	fmt.Printf("per second and %d nodes: %.1f elections, %.1f takeovers, %.2f vote changes\n",
		referenceNodeCount, rateFactor*float64(total.Elections), rateFactor*float64(total.Takeovers), rateFactor*float64(total.VoteChanges))
	for _, name := range slices.Sorted(maps.Keys(reasons)) {
		fmt.Printf("  %s: %.2f\n", name, rateFactor*float64(reasons[name]))
	}
	fmt.Printf("failed calls: %d; the median seed and the worst, in ms:\n", failedCount)
	for _, name := range slices.Sorted(maps.Keys(latencies)) {
		sorted := slices.Sorted(slices.Values(latencies[name]))
		fmt.Printf("  %s: %d, %d\n", name, sorted[len(sorted)/2].Milliseconds(), sorted[len(sorted)-1].Milliseconds())
	}
}
