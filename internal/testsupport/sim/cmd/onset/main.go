// Command onset runs the cases of package onset in the simulator, and prints the median and the worst of their seeds.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path"
	"runtime"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/testsupport/onset"
	"bunting.example/wqkv/internal/testsupport/sim"
)

func main() {
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "onset:", err)
		os.Exit(1)
	}
}

func runCommand() error {
	config := sim.NewOnsetConfig(onset.Case{}, 1)
	pflag.Uint64Var(&config.Seed, "first", config.Seed, "first seed")
	pflag.IntVar(&config.Seconds, "seconds", config.Seconds, "load after the onset")
	pflag.IntVar(&config.ShardsPerNode, "shards-per-node", config.ShardsPerNode, "data shards per node")
	pflag.Float64Var(&config.RatePerNode, "rate-per-node", config.RatePerNode, "operations per second and node")
	pflag.DurationVar(&config.Spread, "spread", config.Spread, "time within which the nodes turn slow")
	pflag.DurationVar(&config.Noise, "noise", 0, "longest of the random pauses of every node")
	pflag.Float64Var(&config.StallRate, "stall-rate", 0, "pauses of 50 to 800 ms per second in the whole cluster")
	earlierFault := pflag.String("earlier-fault", "", "that of one more node: pause, which ends before the onset, or delay, of 25 ms")
	nodeCount := pflag.Int("nodes", 0, "size of the cluster in onset-0-of-9; 0: nine")
	pflag.BoolVar(&config.HasArchive, "archive", false, "use idempotency keys, in tiny files that are copied slowly")
	pflag.BoolVar(&config.HasFixedVotes, "equal-votes", false, "turn reweighting off")
	version := pflag.Uint8("protocol-version", 0, "that of the cluster; 0: the latest")
	seedCount := pflag.Int("count", 5, "seeds of each case")
	workerCount := pflag.Int("workers", runtime.GOMAXPROCS(0), "seeds that run at once")
	isTracing := pflag.Bool("trace", false, "run only the first seed, and print its events from the onset")
	pflag.Parse()
	config.ProtocolVersion = protocol.Version(*version)
	config.EarlierFault = sim.EarlierFault(*earlierFault)
	if !slices.Contains([]sim.EarlierFault{"", sim.EarlierPause, sim.EarlierMildDelay}, config.EarlierFault) {
		return fmt.Errorf("--earlier-fault is %q, expected pause or delay", *earlierFault)
	}
	if min(*seedCount, *workerCount, config.Seconds, config.ShardsPerNode) < 1 || config.RatePerNode <= 0 || min(config.Spread, config.Noise) < 0 {
		return errors.New("--count, --workers, --seconds, --shards-per-node and --rate-per-node must be positive, and --spread and --noise not negative")
	}
	selected, err := selectCases(pflag.Args())
	if err != nil {
		return err
	}
	output := bufio.NewWriter(os.Stdout)
	defer output.Flush()
	if *isTracing {
		config.Trace = output
		*seedCount = 1
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "CASE\tBLOCKED\tMOVE\tWRITE P99.9, SECOND 1\tLONGEST CALL\tHEALTHY FROM SECOND\tFAILED\tELECTIONS\tVOTE CHANGES\tHEALTHY P99\tP99\tP99.9\tFLOOR")
	for _, config.Case = range selected {
		if config.SlowCount == 0 {
			config.NodeCount = max(config.NodeCount, *nodeCount)
		}
		reports, err := runSeeds(config, *seedCount, *workerCount)
		if err != nil {
			return err
		}
		fmt.Fprintln(table, formatRow(config.Name, reports))
	}
	return nil
}

func selectCases(patterns []string) (selected []onset.Case, err error) {
	var names []string
	for _, candidate := range onset.ListCases() {
		names = append(names, candidate.Name)
		for _, pattern := range patterns {
			if isMatch, _ := path.Match(pattern, candidate.Name); isMatch {
				selected = append(selected, candidate)
				break
			}
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("expected patterns that match some of %v", names)
	}
	return selected, nil
}

func runSeeds(config sim.OnsetConfig, seedCount, workerCount int) ([]sim.OnsetReport, error) {
	reports := make([]sim.OnsetReport, seedCount)
	var group errgroup.Group
	group.SetLimit(workerCount)
	for index := range reports {
		seeded := config
		seeded.Seed += uint64(index)
		group.Go(func() (err error) {
			if reports[index], err = sim.RunOnset(seeded); err != nil {
				return fmt.Errorf("%s, seed %d: %w", seeded.Name, seeded.Seed, err)
			}
			return nil
		})
	}
	return reports, group.Wait()
}

// formatRow gives latencies in milliseconds, and the failed calls of all seeds.
func formatRow(name string, reports []sim.OnsetReport) string {
	formatCount := func(getCount func(*sim.OnsetReport) int) string {
		var counts []int
		for index := range reports {
			counts = append(counts, getCount(&reports[index]))
		}
		slices.Sort(counts)
		return fmt.Sprintf("%d, %d", counts[len(counts)/2], counts[len(counts)-1])
	}
	formatLatency := func(getLatency func(*sim.OnsetReport) time.Duration) string {
		return formatCount(func(report *sim.OnsetReport) int { return int(getLatency(report).Milliseconds()) })
	}
	failedCount := 0
	for _, report := range reports {
		failedCount += report.FailedCount
	}
	exposure := reports[0].Exposure
	return fmt.Sprintf("%s\t%.1f%%\t%.1f%%\t%s\t%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\t%d", name, 100*exposure.BlockedShare, 100*exposure.MoveShare,
		formatLatency(func(r *sim.OnsetReport) time.Duration { return r.WriteP999BySecond[0] }),
		formatLatency(func(r *sim.OnsetReport) time.Duration { return r.LongestCall }),
		formatCount(func(r *sim.OnsetReport) int { return r.HealthySecond }),
		failedCount,
		formatCount(func(r *sim.OnsetReport) int { return r.Faulty.Elections }),
		formatCount(func(r *sim.OnsetReport) int { return r.Faulty.VoteChanges }),
		formatLatency(func(r *sim.OnsetReport) time.Duration { return r.HealthyWriteP99 }),
		formatLatency(func(r *sim.OnsetReport) time.Duration { return r.WriteP99 }),
		formatLatency(func(r *sim.OnsetReport) time.Duration { return r.WriteP999 }),
		exposure.ComputeFloor().Milliseconds())
}
