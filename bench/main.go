// Command bench compares wqkv with etcd: five replicas each, on the same CPUs,
// with the same operations, in alternating runs. Run it from its own directory.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"go.etcd.io/etcd/server/v3/etcdmain"

	"bunting.example/wqkv/bench/internal/affinity"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/loadgen"
)

const (
	replicaCount = 5
	// compareAndSetValueSize adds no padding but makes every write a compare-and-set: etcd has no Add.
	compareAndSetValueSize = 13
)

var systems = map[string]startFunc{
	"etcd": startEtcd, "wqkv": startWqkvWithClient,
	"wqkv-grpc": buildHTTPStarter("grpc"), "wqkv-stream": buildHTTPStarter("stream"), "wqkv-json": buildHTTPStarter("json"),
}

type settings struct {
	config      loadgen.Config
	systemNames []string
	roundCount  int
	basePort    int
	directory   string
	binaryPath  string
	isJSON      bool
	cpus        cpuAssignment
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == etcdMemberArgument {
		os.Args = os.Args[1:]
		etcdmain.Main(os.Args)
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	settings, err := parseSettings()
	if err == nil {
		err = compareSystems(ctx, settings)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func parseSettings() (s *settings, err error) {
	s = &settings{config: loadgen.DefaultConfig()}
	pflag.StringSliceVar(&s.systemNames, "systems", []string{"etcd", "wqkv", "wqkv-grpc", "wqkv-stream"}, "systems to run; ratios are to the first")
	pflag.IntVar(&s.roundCount, "rounds", 3, "runs of each system")
	pflag.IntVar(&s.config.KeyCount, "keys", s.config.KeyCount, "number of accounts")
	pflag.Float64Var(&s.config.Rate, "rate", 0, "operations per second; 0: closed loop")
	pflag.IntVar(&s.config.Concurrency, "concurrency", 2048, "operations in flight in a closed loop")
	pflag.IntVar(&s.config.ValueSize, "value-size", compareAndSetValueSize, "bytes per value")
	pflag.DurationVar(&s.config.WarmUp, "warm-up", 3*time.Second, "unmeasured load before each run")
	pflag.DurationVar(&s.config.Duration, "duration", 15*time.Second, "measured length of each run, in whole seconds")
	pflag.IntVar(&s.basePort, "base-port", 7600, "first of ten loopback ports")
	pflag.StringVar(&s.directory, "data-dir", "", "parent of the data directories (default: the temporary directory)")
	pflag.StringVar(&s.binaryPath, "binary", "", "wqkv binary (default: built from the parent directory)")
	pflag.BoolVar(&s.isJSON, "json", false, "print every run's report as JSON")
	cpusPerServer := pflag.Int("cpus-per-server", runtime.NumCPU()/2/replicaCount, "CPUs reserved for each server process; 0: no pinning")
	pflag.Parse()
	for _, name := range s.systemNames {
		if systems[name] == nil {
			return nil, fmt.Errorf("--systems names %q, expected etcd, wqkv, wqkv-grpc, wqkv-stream or wqkv-json", name)
		}
	}
	if s.roundCount < 1 || s.config.ValueSize == 0 || s.config.Duration < 2*time.Second || s.config.Duration%time.Second != 0 {
		return nil, errors.New("--rounds and --value-size must be positive, and --duration a whole number of seconds, at least 2")
	}
	s.cpus, err = assignCPUs(*cpusPerServer)
	return s, errors.Join(err, s.config.Validate())
}

func compareSystems(ctx context.Context, s *settings) (err error) {
	if s.directory, err = os.MkdirTemp(s.directory, "wqkv-compare-"); err != nil {
		return err
	}
	defer os.RemoveAll(s.directory)
	if s.binaryPath == "" {
		if s.binaryPath, err = devcluster.BuildBinary(ctx, "..", s.directory); err != nil {
			return err
		}
	}
	if err := affinity.PinProcess(os.Getpid(), strings.Join(s.cpus.generator, ",")); err != nil {
		return err
	}
	var measurements []measurement
	var verificationErr error
	for round := 1; round <= s.roundCount; round++ {
		for _, name := range s.systemNames {
			result, err := measureSystem(ctx, s, systems[name])
			if err != nil {
				return fmt.Errorf("%s, round %d: %w", name, round, err)
			}
			result.System, result.Round = name, round
			measurements = append(measurements, result)
			fmt.Fprintf(os.Stderr, "round %d %-11s %s  causes %v\n", round, name, result.Summary, result.FailureCounts)
			if !result.Verified {
				verificationErr = fmt.Errorf("%s, round %d, was not verified: %s %q", name, round, result.Inconclusive, result.Violations)
			}
		}
	}
	if s.isJSON {
		return errors.Join(json.NewEncoder(os.Stdout).Encode(measurements), verificationErr)
	}
	return errors.Join(printComparison(os.Stdout, s.systemNames, measurements), verificationErr)
}
