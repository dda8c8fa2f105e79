// Command overload simulates each load pattern at a multiple of saturation, and prints what the clients saw and the nodes did.
// With the first argument "limit", the cases have many clients and shards, idempotency keys and history.
package main

import (
	"fmt"
	"os"
	"runtime/debug"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/testsupport/sim"
)

func main() {
	config := sim.LimitConfig{OverloadConfig: sim.NewOverloadConfig(sim.Spread, 2.5)}
	defaultPatterns := sim.Patterns
	// The first argument selects the defaults of the flags.
	isLimitCase := len(os.Args) > 1 && os.Args[1] == "limit"
	if isLimitCase {
		config, defaultPatterns = sim.NewLimitConfig(sim.Spread, 2.5), sim.LimitPatterns
		pflag.StringVar((*string)(&config.Fault), "fault", "", "pause, kill or delay one node for --duration, at a constant --multiple")
	}
	pflag.IntVar(&config.ClientCount, "clients", config.ClientCount, "clients that share the load")
	pflag.DurationVar(&config.Timeout, "timeout", config.Timeout, "timeout of an operation")
	pflag.Uint64Var(&config.Seed, "seed", config.Seed, "random seed")
	pflag.Float64Var(&config.Multiple, "multiple", config.Multiple, "offered multiple of saturation")
	pflag.Float64Var(&config.Saturation, "saturation", 0, "operations per second at saturation; 0: measure it")
	pflag.DurationVar(&config.Duration, "duration", config.Duration, "length of the overload")
	pflag.Float64Var(&config.CostScale, "cost-scale", config.CostScale, "real operations that a simulated one stands for")
	pflag.IntVar(&config.SharedCPUCount, "cpus", config.SharedCPUCount, "CPUs that the nodes share; 0: one for each")
	pflag.IntVar(&config.ShardCount, "shards", config.ShardCount, "data shards")
	pflag.BoolVar(&config.Options.Mechanisms.MoveLeaders, "move-leaders", true, "permit takeovers and handovers")
	var patterns []string
	for _, pattern := range defaultPatterns {
		patterns = append(patterns, string(pattern))
	}
	pflag.StringSliceVar(&patterns, "patterns", patterns, "load patterns, which run in parallel")
	pflag.Parse()
	debug.SetGCPercent(400)
	var group errgroup.Group
	for _, pattern := range patterns {
		config := config
		config.Pattern = sim.Pattern(pattern)
		group.Go(func() error {
			report, err := runCase(config, isLimitCase)
			if err != nil {
				return fmt.Errorf("%s: %w", pattern, err)
			}
			fmt.Println(report)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runCase(config sim.LimitConfig, isLimitCase bool) (fmt.Stringer, error) {
	if isLimitCase {
		report, err := sim.RunLimit(config)
		return &report, err
	}
	report, err := sim.RunOverload(config.OverloadConfig)
	return &report, err
}
