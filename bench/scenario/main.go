// Command scenario runs named fault cases on a new cluster of real processes, and prints
// each target with the measured figure. Run it from bench/: go run ./scenario --list.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/bench/internal/affinity"
	"bunting.example/wqkv/internal/tools/devcluster"
)

type options struct {
	settings      wqkvv1.ClusterSettings
	mechanisms    string
	clientHedging bool
	// rate is in operations per second; 0 selects the case's fraction of the measured saturation.
	rate float64
	// replicaCounts and rates are run in every combination, which sets settings.ReplicaCount and rate.
	replicaCounts                 []uint
	rates                         []float64
	nodeCount, repeatCount        int
	isShort, hasEqualVotes        bool
	keyCount                      int
	seconds, archiveSeconds       int
	flapPeriod                    time.Duration
	serverCPUs                    string
	serverCPUCount, suiteCPUCount int
	// proxyCPUs are the proxyCPUCount after those of the nodes.
	proxyCPUs     string
	proxyCPUCount int
	overloadOptions

	basePort                        int
	directory, binaryPath, plotPath string
	profilePath                     string
	printsTimeline                  bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "scenario:", err)
		os.Exit(1)
	}
}

func parseOptions() *options {
	o := &options{}
	pflag.UintSliceVar(&o.replicaCounts, "replicas", []uint{6}, "replicas per shard; each case runs with each")
	pflag.IntVar(&o.nodeCount, "nodes", 0, "number of nodes; 0: the case's own")
	pflag.IntVar(&o.repeatCount, "repeat", 1, "runs of each case")
	pflag.BoolVar(&o.isShort, "short", false, "shorten the cases in the group tail to about 15 s of load")
	pflag.BoolVar(&o.hasEqualVotes, "equal-votes", false, "keep votes equal and fixed, and the other mechanisms on")
	pflag.Uint32Var(&o.settings.MinWriteCopies, "min-write-copies", 0, "vote policy; 0: the default")
	pflag.Uint32Var(&o.settings.FailureMargin, "failure-margin", 0, "vote policy; 0: the default")
	pflag.StringVar(&o.mechanisms, "mechanisms", "votes,leaders,replicas,hedging", "the servers' --mechanisms")
	pflag.BoolVar(&o.clientHedging, "client-hedging", true, "hedge the client's reads")
	pflag.Float64SliceVar(&o.rates, "rate", []float64{0}, "operations per second; each case runs at each; 0: the case's own rate or fraction of saturation")
	pflag.IntVar(&o.keyCount, "keys", 100_000, "number of accounts")
	pflag.IntVar(&o.seconds, "seconds", 0, "length of the healthy and flapping cases, and of an overload; 0: 600, 300 and 6")
	pflag.IntVar(&o.archiveSeconds, "archive-seconds", 0, "saturate the cluster with idempotency keys for this long before an onset, whose writes then have keys too")
	pflag.DurationVar(&o.flapPeriod, "flap-period", 10*time.Second, "length of each slow and each healthy phase of the flapping case")
	pflag.StringVar(&o.serverCPUs, "server-cpus", "", "CPU `list` for taskset, shared by all nodes; the clients get the other CPUs; empty: no pinning")
	pflag.IntVar(&o.serverCPUCount, "server-cpu-count", 0, "select this many of the allowed CPUs as --server-cpus")
	pflag.IntVar(&o.proxyCPUCount, "proxy-cpu-count", 0, "with --server-cpu-count, CPUs for the proxy alone; 0: it shares those of the clients")
	pflag.IntVar(&o.suiteCPUCount, "cpus-per-case", 8, "limits: CPUs of each of the cases that run side by side")
	pflag.Uint32Var(&o.settings.ShardCount, "shards", 0, "number of data shards; 0: the default")
	o.addOverloadFlags()
	pflag.IntVar(&o.basePort, "base-port", 0, "first loopback port, one per node; 0: a free range")
	pflag.StringVar(&o.directory, "data-dir", "", "parent of the data directories (default: the temporary directory)")
	pflag.StringVar(&o.binaryPath, "binary", "", "wqkv binary of the nodes and the load generators (default: built from the parent directory)")
	pflag.StringVar(&o.plotPath, "plot", "", "SVG `file` for latency and votes over time")
	pflag.StringVar(&o.profilePath, "cpu-profile", "", "`file` for a CPU profile of this process, which has an overload's clients")
	pflag.BoolVar(&o.printsTimeline, "timeline", false, "print each second")
	isList := pflag.Bool("list", false, "list the cases")
	pflag.Parse()
	if *isList {
		for _, listed := range listScenarios() {
			fmt.Printf("%-20s %s\n", listed.name, listed.description)
		}
		os.Exit(0)
	}
	if o.hasEqualVotes {
		o.mechanisms = "leaders,replicas,hedging"
	}
	return o
}

func listScenarios() []scenario {
	return slices.Concat(scenarios, listLimitScenarios(), listOnsetScenarios(), tailScenarios)
}

// selectScenarios returns the cases that match a name or a pattern such as "stall-*". The name "tail" is a group.
func selectScenarios(patterns []string) (selected []scenario, err error) {
	for _, pattern := range patterns {
		count := len(selected)
		if pattern == "tail" {
			selected = append(selected, tailScenarios...)
		}
		for _, candidate := range listScenarios() {
			if isMatch, _ := path.Match(pattern, candidate.name); isMatch {
				selected = append(selected, candidate)
			}
		}
		if len(selected) == count {
			return nil, fmt.Errorf("no case matches %q; see --list", pattern)
		}
	}
	return selected, nil
}

func runCommand(ctx context.Context) (err error) {
	o := parseOptions()
	if pflag.Arg(0) == limitSuiteName {
		return runLimitSuite(ctx, o, pflag.Args()[1:])
	}
	selected, err := selectScenarios(pflag.Args())
	switch {
	case err != nil:
		return err
	case len(selected) == 0:
		return errors.New("expected at least one case; see --list")
	case o.flapPeriod <= 0 || min(o.seconds, o.archiveSeconds) < 0:
		return errors.New("--flap-period must be positive, and --seconds and --archive-seconds not negative")
	case o.seconds != 0 && o.seconds <= 2*settleSeconds && slices.ContainsFunc(selected, func(s scenario) bool { return s.pattern == nil }):
		return fmt.Errorf("--seconds must be 0 or above %d, except for an overload", 2*settleSeconds)
	}
	if err := o.validateOverloadFlags(); err != nil {
		return err
	}
	if o.serverCPUCount > 0 {
		cpus, err := affinity.ListAllowedCPUs(os.Getpid())
		if err != nil {
			return err
		}
		if o.proxyCPUCount < 0 || o.serverCPUCount+o.proxyCPUCount > len(cpus) {
			return fmt.Errorf("--server-cpu-count %d and --proxy-cpu-count %d must divide at most the %d allowed CPUs", o.serverCPUCount, o.proxyCPUCount, len(cpus))
		}
		o.serverCPUs = strings.Join(cpus[:o.serverCPUCount], ",")
		o.proxyCPUs = strings.Join(cpus[o.serverCPUCount:][:o.proxyCPUCount], ",")
	}
	if o.directory, err = os.MkdirTemp(o.directory, "wqkv-scenario-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.directory)
	if err := o.buildDefaultBinary(ctx); err != nil {
		return err
	}
	if o.profilePath != "" {
		profile, err := os.Create(o.profilePath)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	// A missed target is a result. Only a failure to measure, or an unverified answer, is an error.
	defer results.printTable()
	for _, next := range selected {
		for _, replicaCount := range o.replicaCounts {
			for _, o.rate = range o.rates {
				o.settings.ReplicaCount = uint32(replicaCount)
				if next.pattern != nil {
					err = errors.Join(err, runSeries(ctx, o, next))
				} else {
					o.selectedInterface = clientInterfaces["go"]
					err = errors.Join(err, repeatScenario(ctx, o, next))
				}
			}
		}
	}
	return err
}

// buildDefaultBinary builds wqkv into o.directory, unless --binary is set.
func (o *options) buildDefaultBinary(ctx context.Context) (err error) {
	if o.binaryPath == "" {
		o.binaryPath, err = devcluster.BuildBinary(ctx, "..", o.directory)
	}
	return err
}

func repeatScenario(ctx context.Context, o *options, selected scenario) (err error) {
	for run := 0; run < o.repeatCount && ctx.Err() == nil; run++ {
		if caseErr := runScenario(ctx, o, selected); caseErr != nil {
			err = errors.Join(err, fmt.Errorf("%s with %d replicas: %w", selected.name, o.settings.ReplicaCount, caseErr))
		}
	}
	return err
}
