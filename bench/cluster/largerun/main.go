// Command largerun measures a cluster of many machines, unattended. Every machine runs it with the
// same plan and its own index: a storage machine runs nodes and injects their faults, a generator
// runs the load, and one machine can be both. They agree on each step's start through keys in the
// cluster itself, so a slow start delays a step instead of ruining it. Each saves its results after
// every phase, and `largerun report` merges and verifies them.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"github.com/spf13/pflag"
)

func main() {
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	commands := map[string]func(arguments []string) error{"run": runMachine, "report": printReport}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: largerun run FLAGS | largerun report FLAGS DIRECTORY...")
		os.Exit(2)
	}
	if err := commands[os.Args[1]](os.Args[2:]); errors.Is(err, errInconclusive) {
		log.Print(err)
		os.Exit(inconclusiveExitCode)
	} else if err != nil {
		log.Fatal(err)
	}
}

func runMachine(arguments []string) (err error) {
	m, flags := &machine{}, pflag.NewFlagSet("largerun run", pflag.ExitOnError)
	planPath := flags.String("plan", "", "TOML file of the steps")
	flags.StringVar(&m.binary, "wqkv", "wqkv", "the wqkv binary")
	flags.IntVar(&m.index, "index", 0, "this machine: the storage machines come first, then the generators, then the two observers")
	flags.IntVar(&m.storageCount, "storage-machines", 7, "number of storage machines")
	flags.IntVar(&m.generatorCount, "generators", 0, "number of generator machines; 0: every storage machine is one too")
	flags.StringVar(&m.hostFormat, "host-format", "127.0.0.1", "host name of a machine, in which {} stands for its index")
	flags.IntVar(&m.basePort, "base-port", 7400, "first port; machines that share a host get consecutive ranges")
	flags.StringVar(&m.zone, "zone", "", "zone of this machine's nodes")
	flags.StringVar(&m.certificateDirectory, "certificates", "", "directory of `wqkv certs` with the nodes n0, n1, ... and the client admin; empty: no TLS")
	flags.StringVar(&m.dataDirectory, "data", "", "directory for the nodes' data and logs")
	flags.StringVar(&m.outputDirectory, "output", "", "directory for the results")
	flags.StringVar(&m.reweightScript, "reweight-script", "bench/cluster/force_reweights.py", "the script for phases with reweight_rate")
	_ = flags.Parse(arguments) // exits on an error
	if m.plan, err = readPlan(*planPath); err != nil {
		return err
	}
	if err := m.prepare(); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if m.getObserverIndex() >= 0 {
		return m.runObserver(ctx)
	}
	var roles sync.WaitGroup
	var storageErr, generatorErr error
	if m.index < m.storageCount {
		roles.Go(func() { storageErr = m.runStorage(ctx) })
	}
	if m.getGeneratorIndex() >= 0 {
		generatorErr = m.runGenerator(ctx)
	}
	roles.Wait()
	return errors.Join(storageErr, generatorErr)
}
