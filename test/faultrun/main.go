// Command faultrun records client histories under faults and checks them. docs/guarantees.md describes it.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/test/harness"
)

type options struct {
	run      harness.RunConfig
	duration time.Duration

	cluster                  devcluster.Config
	replicaCount, shardCount uint
	faultKinds               []harness.FaultKind

	endpoints string
	tlsFiles  security.Files
	maxStall  time.Duration
}

func parseOptions() *options {
	knownKinds := slices.Concat(harness.AllFaultKinds, harness.CompoundFaultKinds)
	o := &options{faultKinds: knownKinds}
	o.run.Logf = log.Printf
	flag.Uint64Var(&o.run.Workload.Seed, "seed", 1, "seed of the fault schedule and the operations; timing is not reproduced")
	flag.DurationVar(&o.duration, "duration", time.Minute, "length of the load; a local run injects every fault at least once")
	flag.IntVar(&o.run.Workload.ClientCount, "clients", 12, "concurrent clients, spread over the Go client, gRPC, JSON and the gRPC stream")
	flag.IntVar(&o.run.Workload.Rate, "rate", 2000, "maximum steps per second of all clients; a step is one to five operations")
	flag.DurationVar(&o.run.Workload.Timeout, "timeout", 2*time.Second, "timeout of an attempt")
	flag.DurationVar(&o.run.ReweightInterval, "reweight-interval", 0, "mean time between forced vote changes; 0 forces none (default: 50ms locally, 0 with -endpoints)")
	flag.StringVar(&o.run.OutputDirectory, "output", "", "`directory` for the history and a local cluster's files (default: a temporary one, kept after a failure)")

	flag.StringVar(&o.cluster.BinaryPath, "binary", "", "local: `path` of wqkv (default: built from the current module)")
	flag.IntVar(&o.cluster.NodeCount, "nodes", 7, "local: node count")
	flag.IntVar(&o.cluster.ZoneCount, "zones", 1, "local: zone count")
	flag.IntVar(&o.cluster.BasePort, "base-port", 0, "local: port of the first node (default: a free range)")
	flag.UintVar(&o.replicaCount, "replicas", 6, "local: replicas per shard")
	flag.UintVar(&o.shardCount, "shards", 8, "local: data shard count")
	flag.Func("faults", fmt.Sprintf("local: comma-separated `list` out of %v (default: all)", knownKinds), func(list string) error {
		o.faultKinds = nil
		for name := range strings.SplitSeq(list, ",") {
			if !slices.Contains(knownKinds, harness.FaultKind(name)) {
				return fmt.Errorf("unknown fault %q", name)
			}
			o.faultKinds = append(o.faultKinds, harness.FaultKind(name))
		}
		return nil
	})

	flag.StringVar(&o.endpoints, "endpoints", "", "comma-separated `URLs` of a running cluster, whose faults are applied from outside")
	flag.DurationVar(&o.maxStall, "max-stall", 30*time.Second, "with -endpoints: fail if no write is answered for this long")
	flag.StringVar(&o.tlsFiles.CA, "tls-ca", "", "with -endpoints: `file` of the CA certificate")
	flag.StringVar(&o.tlsFiles.Certificate, "tls-cert", "", "with -endpoints: `file` of an admin certificate")
	flag.StringVar(&o.tlsFiles.Key, "tls-key", "", "with -endpoints: `file` of its private key")
	flag.Parse()

	isIntervalSet := false
	flag.Visit(func(set *flag.Flag) { isIntervalSet = isIntervalSet || set.Name == "reweight-interval" })
	if o.endpoints == "" && !isIntervalSet {
		o.run.ReweightInterval = 50 * time.Millisecond
	}
	if flag.NArg() > 0 || o.run.Workload.ClientCount < 4 || o.run.Workload.Rate < 1 || o.run.Workload.Timeout < 10*time.Millisecond {
		log.Fatal("expected no arguments, -clients of at least 4, a positive -rate and a -timeout of at least 10ms")
	}
	return o
}

func main() {
	log.SetFlags(0)
	o := parseOptions()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := o.runInDirectory(ctx)
	stop()
	if err != nil {
		log.Fatalf("FAIL with seed %d, files in %s:\n%v", o.run.Workload.Seed, o.run.OutputDirectory, err)
	}
	log.Print("PASS")
}

func (o *options) runInDirectory(ctx context.Context) (err error) {
	isTemporary := o.run.OutputDirectory == ""
	if isTemporary {
		o.run.OutputDirectory, err = os.MkdirTemp("", "wqkv-faultrun-")
	} else {
		err = os.MkdirAll(o.run.OutputDirectory, 0o700)
	}
	if err == nil && o.endpoints == "" {
		err = o.runLocal(ctx)
	} else if err == nil {
		err = o.runRemote(ctx)
	}
	if err == nil && isTemporary {
		return os.RemoveAll(o.run.OutputDirectory)
	}
	return err
}

func (o *options) runLocal(ctx context.Context) (err error) {
	// Faults destroy data directories, so the cluster must be a new one.
	o.cluster.DataDirectory = filepath.Join(o.run.OutputDirectory, "cluster")
	if err := os.Mkdir(o.cluster.DataDirectory, 0o700); err != nil {
		return err
	}
	if o.cluster.BinaryPath == "" {
		if o.cluster.BinaryPath, err = devcluster.BuildBinary(context.Background(), ".", o.run.OutputDirectory); err != nil {
			return err
		}
	}
	o.cluster.BasePort = cmp.Or(o.cluster.BasePort, devcluster.AnyBasePort)
	o.cluster.Settings = &wqkvv1.ClusterSettings{ReplicaCount: uint32(o.replicaCount), ShardCount: uint32(o.shardCount)}
	o.cluster.ServerArguments = harness.ServerArguments
	local, err := harness.StartLocal(ctx, o.cluster)
	if err != nil {
		return err
	}
	_, err = local.RecordRun(ctx, o.run, func(run *harness.Run) error { return local.InjectFaults(ctx, run, o.faultKinds, o.duration) })
	return errors.Join(err, local.Close())
}

func (o *options) runRemote(ctx context.Context) error {
	tlsConfig, err := security.LoadClientConfig(o.tlsFiles)
	if err != nil {
		return err
	}
	report, err := harness.NewRemote(strings.Split(o.endpoints, ","), tlsConfig).RecordRun(ctx, o.run, func(run *harness.Run) error {
		log.Printf("recording for %v; heal all faults by then", o.duration)
		timeutil.Sleep(ctx, o.duration)
		return run.WaitForProgress(ctx)
	})
	if report.LongestStall > o.maxStall {
		err = errors.Join(err, fmt.Errorf("no write was answered for %v, above -max-stall %v", report.LongestStall, o.maxStall))
	}
	return err
}
