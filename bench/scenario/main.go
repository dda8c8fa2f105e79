// Command scenario runs named fault cases on a new cluster of real processes, and prints
// each target with the measured figure. Run it from bench/: go run ./scenario --list.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/devcluster"
)

type options struct {
	settings      wqkvv1.ClusterSettings
	mechanisms    string
	clientHedging bool
	// rate is in operations per second; 0 selects the case's fraction of the measured saturation.
	rate       float64
	keyCount   int
	seconds    int
	flapPeriod time.Duration
	serverCPUs string

	basePort                        int
	directory, binaryPath, plotPath string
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
	pflag.Uint32Var(&o.settings.ReplicaCount, "replicas", 6, "replicas per shard")
	pflag.Uint32Var(&o.settings.MinWriteCopies, "min-write-copies", 0, "vote policy; 0: the default")
	pflag.Uint32Var(&o.settings.FailureMargin, "failure-margin", 0, "vote policy; 0: the default")
	pflag.StringVar(&o.mechanisms, "mechanisms", "votes,leaders,replicas,hedging", "the servers' --mechanisms")
	pflag.BoolVar(&o.clientHedging, "client-hedging", true, "hedge the client's reads")
	pflag.Float64Var(&o.rate, "rate", 0, "operations per second; 0: the case's fraction of the measured saturation")
	pflag.IntVar(&o.keyCount, "keys", 100_000, "number of accounts")
	pflag.IntVar(&o.seconds, "seconds", 0, "length of the healthy and flapping cases; 0: 600 and 300")
	pflag.DurationVar(&o.flapPeriod, "flap-period", 10*time.Second, "length of each slow and each healthy phase of the flapping case")
	pflag.StringVar(&o.serverCPUs, "server-cpus", "", "CPU `list` for taskset, shared by all nodes; empty: no pinning")
	pflag.IntVar(&o.basePort, "base-port", 7600, "first loopback port; one per node")
	pflag.StringVar(&o.directory, "data-dir", "", "parent of the data directories (default: the temporary directory)")
	pflag.StringVar(&o.binaryPath, "binary", "", "wqkv binary (default: built from the parent directory)")
	pflag.StringVar(&o.plotPath, "plot", "", "SVG `file` for latency and votes over time")
	pflag.BoolVar(&o.printsTimeline, "timeline", false, "print each second")
	isList := pflag.Bool("list", false, "list the cases")
	pflag.Parse()
	if *isList {
		for _, listed := range scenarios {
			fmt.Printf("%-16s %s\n", listed.name, listed.description)
		}
		os.Exit(0)
	}
	return o
}

func runCommand(ctx context.Context) (err error) {
	o := parseOptions()
	var selected []scenario
	for _, name := range pflag.Args() {
		index := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })
		if index < 0 {
			return fmt.Errorf("case %q does not exist; see --list", name)
		}
		selected = append(selected, scenarios[index])
	}
	switch {
	case len(selected) == 0:
		return errors.New("expected at least one case; see --list")
	case o.flapPeriod <= 0 || o.seconds != 0 && o.seconds <= 2*settleSeconds:
		return fmt.Errorf("--flap-period must be positive, and --seconds 0 or above %d", 2*settleSeconds)
	}
	if o.directory, err = os.MkdirTemp(o.directory, "wqkv-scenario-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.directory)
	if o.binaryPath == "" {
		if o.binaryPath, err = devcluster.BuildBinary(ctx, "..", o.directory); err != nil {
			return err
		}
	}
	// A missed target is a result. Only a failure to measure, or an unverified answer, is an error.
	for _, next := range selected {
		if caseErr := runScenario(ctx, o, next); caseErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", next.name, caseErr))
		}
	}
	return err
}
