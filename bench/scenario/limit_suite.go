package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"text/tabwriter"

	"bunting.example/wqkv/bench/internal/affinity"
	"bunting.example/wqkv/internal/tools/devcluster"
)

const (
	limitSuiteName = "limits"
	// portsPerCase separates the cases that run side by side, if --base-port is set.
	portsPerCase = 100
)

// suiteCase is a limit case with its flags.
type suiteCase struct {
	name                    string
	multiple                float64
	clientCount, shardCount int
	timeout, interfaceName  string
}

// limitSuite has each value of each flag, and each workload and fault, at least once.
var limitSuite = []suiteCase{
	{"transfers", 2.5, 64, 128, "2s", "go"},
	{"transfers", 10, 256, 128, "150ms", "go"},
	{"transfers", 10, 16, 2400, "10s", "go"},
	{"wallet", 2.5, 256, 2400, "1s", "go"},
	{"wallet", 10, 2, 128, "150ms", "go"},
	{"holds", 10, 64, 128, "1s", "go"},
	{"payments", 2.5, 256, 128, "10s", "go"},
	{"updates", 10, 256, 128, "500ms", "go"},
	{"transfers", 2.5, 16, 128, "1s", "stream"},
	{"transfers", 10, 16, 128, "1s", "proxy"},
	{"wallet", 2.5, 16, 128, "1s", "grpc"},
	{"holds", 2.5, 4, 128, "150ms", "stream"},
	{"transfers-pause", faultMultiple, 128, 128, "2s", "go"},
	{"payments-kill", faultMultiple, 64, 128, "2s", "go"},
	{"transfers-delay", faultMultiple, 64, 2400, "2s", "go"},
	{"wallet-delay", faultMultiple, 256, 128, "2s", "go"},
}

// needsCPUPerNode selects a CPU for each node. On shared ones, the timers of many shards take a third
// of the time, and a transfer takes most of the shortest timeout at any load.
func (c suiteCase) needsCPUPerNode() bool {
	return c.shardCount > manyShardsCount || c.timeout == "150ms"
}

// needsMoreClientCPUs reports that the clients would fill five CPUs before they overload the nodes or the proxy.
func (c suiteCase) needsMoreClientCPUs() bool {
	return c.interfaceName == "grpc" || c.interfaceName == "proxy"
}

func (c suiteCase) formatLabel() string {
	return fmt.Sprintf("%s %s %dc %dsh %s", c.name, c.interfaceName, c.clientCount, c.shardCount, c.timeout)
}

// runLimitSuite runs the cases with the given numbers, or all, each in a process with its own CPUs.
func runLimitSuite(ctx context.Context, o *options, numbers []string) error {
	var small, large []int
	for index, listed := range limitSuite {
		switch {
		case len(numbers) > 0 && !slices.Contains(numbers, strconv.Itoa(index+1)):
		case listed.needsCPUPerNode() || listed.needsMoreClientCPUs():
			large = append(large, index)
		default:
			small = append(small, index)
		}
	}
	if len(small)+len(large) < len(numbers) || o.suiteCPUCount < 2 {
		return fmt.Errorf("expected distinct case numbers from 1 to %d and --cpus-per-case of at least 2, got %v and %d", len(limitSuite), numbers, o.suiteCPUCount)
	}
	cpus, err := affinity.ListAllowedCPUs(os.Getpid())
	if err != nil {
		return err
	}
	if o.directory, err = os.MkdirTemp(o.directory, "wqkv-scenario-"); err != nil {
		return err
	}
	defer os.RemoveAll(o.directory)
	if err := o.buildDefaultBinary(ctx); err != nil {
		return err
	}
	rows, caseErrors := make([][]string, len(limitSuite)), make([]error, len(limitSuite))
	runCases := func(indexes []int, cpusPerCase int) {
		pending := make(chan int)
		var workers sync.WaitGroup
		for worker := range len(cpus) / cpusPerCase {
			workers.Go(func() {
				for index := range pending {
					rows[index], caseErrors[index] = runSuiteCase(ctx, o, limitSuite[index], worker, cpus[worker*cpusPerCase:][:cpusPerCase])
				}
			})
		}
		for _, index := range indexes {
			pending <- index
		}
		close(pending)
		workers.Wait()
	}
	runCases(small, min(o.suiteCPUCount, len(cpus)))
	runCases(large, min(2*o.suiteCPUCount, len(cpus)))
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	fmt.Fprintf(table, "\n#\tcase\t%s\n", limitRowHeader)
	for index, caseRows := range rows {
		for _, row := range caseRows {
			fmt.Fprintf(table, "%d\t%s\t%s\n", index+1, limitSuite[index].formatLabel(), row)
		}
	}
	return errors.Join(table.Flush(), errors.Join(caseErrors...))
}

// runSuiteCase prints the output of a case, and returns a row of the table for each of --repeat.
func runSuiteCase(ctx context.Context, o *options, selected suiteCase, worker int, cpus []string) (rows []string, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	basePort := 0
	if o.basePort != 0 {
		basePort = o.basePort + worker*portsPerCase
	}
	// The clients of an overload need more CPUs than the nodes.
	serverCPUCount := max(min(len(cpus), o.suiteCPUCount)*3/7, 1)
	if selected.needsCPUPerNode() {
		serverCPUCount = min((len(cpus)+1)/2, devcluster.DefaultNodeCount)
	}
	child := exec.CommandContext(ctx, "taskset", "--cpu-list", strings.Join(cpus, ","), executable, "limit-"+selected.name,
		fmt.Sprint("--multiples=", selected.multiple), fmt.Sprint("--clients=", selected.clientCount), fmt.Sprint("--shards=", selected.shardCount),
		"--timeout="+selected.timeout, "--interface="+selected.interfaceName, "--binary="+o.binaryPath, "--data-dir="+o.directory,
		fmt.Sprint("--server-cpu-count=", cmp.Or(o.serverCPUCount, serverCPUCount)), fmt.Sprint("--base-port=", basePort),
		fmt.Sprint("--proxy-cpu-count=", cmp.Or(o.proxyCPUCount, len(cpus)/5)),
		fmt.Sprint("--keys=", o.keyCount), fmt.Sprint("--nodes=", o.nodeCount), fmt.Sprint("--seconds=", o.seconds),
		fmt.Sprint("--repeat=", o.repeatCount), fmt.Sprint("--timeline=", o.printsTimeline))
	// The case must end its nodes.
	child.Cancel = func() error { return child.Process.Signal(syscall.SIGTERM) }
	output, err := child.CombinedOutput()
	fmt.Printf("==== %s\n%s", selected.formatLabel(), output)
	for line := range strings.Lines(string(output)) {
		if row, ok := strings.CutPrefix(line, limitRowPrefix); ok {
			rows = append(rows, strings.TrimSpace(row))
		}
	}
	if err != nil {
		return append(rows, strings.Repeat("\t", strings.Count(limitRowHeader, "\t"))+"FAILED"), fmt.Errorf("%s: %w", selected.formatLabel(), err)
	}
	return rows, nil
}
