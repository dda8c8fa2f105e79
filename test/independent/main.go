// Command independent checks the promises of docs/guarantees.md from outside: it runs clusters of real processes under
// faults, records every call, and judges the record. It shares no code with internal/ or the other tests.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"bunting.example/independent/cluster"
	"bunting.example/independent/record"
)

const (
	repositoryRoot = "../.."
	releasedCommit = "cc1d362a" // The release with protocol version 5.
)

type options struct {
	binary, releasedBinary, outputDirectory string
	seed                                    uint64
	phasePattern, skippedPattern            *regexp.Regexp
	shardCount, nodeCount                   int
	basePort                                int
	killsDuringRaise, hasMachines           bool
}

func (o *options) includesPhase(name string) bool {
	return o.phasePattern.MatchString(name) && !o.skippedPattern.MatchString(name)
}

func main() {
	log.SetFlags(log.Ltime)
	if err := runMain(); err != nil {
		log.Fatal(err)
	}
}

func runMain() (err error) {
	var o options
	flag.StringVar(&o.binary, "binary", "", "the wqkv binary (default: built from this checkout)")
	flag.StringVar(&o.outputDirectory, "output", "", "new directory for the records, logs and report (default: a temporary one)")
	flag.Uint64Var(&o.seed, "seed", rand.Uint64N(1e6), "selects the failing nodes; it does not fix the timing")
	flag.IntVar(&o.shardCount, "shards", 12, "data shards of each cluster")
	flag.IntVar(&o.nodeCount, "nodes", 0, "nodes of the main cluster, up to 190 (default: one more than the replicas)")
	flag.BoolVar(&o.killsDuringRaise, "kill-during-raise", false, "kill and restart nodes while the upgrade raises the protocol version")
	flag.BoolVar(&o.hasMachines, "machines", false, "run power losses instead of the other faults, which needs root, /dev/fuse, loop devices and gcc; implies SKIP for a promise without evidence")
	flag.IntVar(&o.basePort, "base-port", 17400, "first of the 400 ports that each run uses on its own loopback address")
	replicaCounts := flag.String("replicas", "5,6,7", "replica counts, each of which gets its own cluster")
	phasePattern := flag.String("phases", "", "regular expression for the phases to run; a promise without evidence then fails")
	skippedPattern := flag.String("skip", "^$", "regular expression for the phases to omit; a promise without evidence is then reported as SKIP")
	recordPath := flag.String("judge", "", "only judge this saved record")
	flag.Parse()
	needsEvidence := *skippedPattern == "^$" && !o.hasMachines
	if *recordPath != "" {
		saved, err := record.Load(*recordPath)
		if err != nil {
			return err
		}
		return writeReport(os.Stdout, []*record.Record{saved}, needsEvidence)
	}
	if o.phasePattern, err = regexp.Compile(*phasePattern); err != nil {
		return err
	}
	if o.skippedPattern, err = regexp.Compile(*skippedPattern); err != nil {
		return err
	}
	var records []*record.Record
	for text := range strings.SplitSeq(*replicaCounts, ",") {
		replicaCount, err := strconv.Atoi(text)
		if err != nil {
			return fmt.Errorf("-replicas: %w", err)
		}
		records = append(records, &record.Record{ReplicaCount: replicaCount, Seed: o.seed, Counts: map[string]int{}})
	}
	if err := o.prepareFiles(); err != nil {
		return err
	}
	log.Printf("seed %d, output in %s", o.seed, o.outputDirectory)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var group sync.WaitGroup
	for _, r := range records {
		group.Go(func() { executeRun(ctx, o, r) })
	}
	group.Wait()
	var report strings.Builder
	err = writeReport(&report, records, needsEvidence)
	fmt.Print(report.String())
	return errors.Join(err, os.WriteFile(filepath.Join(o.outputDirectory, "report.txt"), []byte(report.String()), 0o644))
}

func (o *options) prepareFiles() (err error) {
	if o.outputDirectory == "" {
		o.outputDirectory, err = os.MkdirTemp("", "wqkv-independent-")
	} else {
		err = os.Mkdir(o.outputDirectory, 0o755)
	}
	if err != nil {
		return err
	}
	if o.outputDirectory, err = filepath.Abs(o.outputDirectory); err != nil {
		return err
	}
	if o.binary == "" {
		if o.binary, err = cluster.BuildCheckout(repositoryRoot, o.outputDirectory); err != nil {
			return err
		}
	}
	if o.includesPhase("upgrade") {
		o.releasedBinary, err = cluster.BuildRelease(repositoryRoot, releasedCommit, o.outputDirectory)
	}
	return err
}
