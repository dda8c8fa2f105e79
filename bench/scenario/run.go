package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/bench/internal/affinity"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/loadgen"
)

// largeClusterBasePort is the default for more nodes than devcluster reserves ports for.
const largeClusterBasePort = 7600

// run is one case on its own cluster.
type run struct {
	*options
	selected scenario
	// proxy is nil unless the interface has one.
	proxy        *exec.Cmd
	proxyAddress string
	ctx          context.Context
	cluster      *devcluster.Cluster
	clusterMap   *placement.Map
	admins       map[string]wqkvv1connect.AdminClient
	observer     *observer
	// openStores are those of heavyClients.
	heavyClients []heavyClient
	openStores   []loadgen.Store

	// origin is second 0. tasks are the load generators and the scheduled faults.
	origin time.Time
	tasks  errgroup.Group
}

func runScenario(ctx context.Context, o *options, selected scenario) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	directory := filepath.Join(o.directory, "cluster")
	defer os.RemoveAll(directory)
	startContext, cancelStart := context.WithTimeout(ctx, time.Minute)
	defer cancelStart()
	nodeCount, basePort := cmp.Or(o.nodeCount, selected.nodeCount, devcluster.DefaultNodeCount), o.basePort
	if selected.hasOneSpare && o.nodeCount == 0 {
		nodeCount = int(o.settings.ReplicaCount) + 1
	}
	if basePort == 0 && nodeCount <= devcluster.ReservedPortCount {
		basePort = devcluster.AnyBasePort
	}
	cluster, err := devcluster.Start(startContext, devcluster.Config{
		BinaryPath: o.binaryPath, DataDirectory: directory, BasePort: cmp.Or(basePort, largeClusterBasePort), Settings: &o.settings, WaitForEqualVotes: o.hasEqualVotes,
		NodeCount: nodeCount, ZoneCount: selected.zoneCount, ServerArguments: []string{"--mechanisms=" + o.mechanisms},
	})
	if err != nil {
		return err
	}
	r := &run{options: o, selected: selected, ctx: ctx, cluster: cluster, admins: map[string]wqkvv1connect.AdminClient{}}
	defer r.killCluster()
	for _, node := range cluster.Describe().Nodes {
		r.admins[node.ID] = wqkvv1connect.NewAdminClient(&http.Client{Transport: &http.Transport{}}, node.APIURL)
		if err := affinity.PinProcess(node.PID, o.serverCPUs); err != nil {
			return err
		}
	}
	if err := affinity.AvoidProcess(cluster.Describe().Nodes[0].PID); err != nil {
		return err
	}
	mapSource := router.New(router.Config{Endpoints: cluster.ListEndpoints()})
	r.clusterMap, err = mapSource.LoadMap(startContext)
	mapSource.Close()
	if err != nil {
		return err
	}
	if err := r.startProxy(); err != nil {
		return err
	}
	r.observer = startObserver(ctx, r.admins)
	results.currentCase = fmt.Sprintf("%s, %d replicas", selected.name, o.settings.ReplicaCount)
	if o.rate > 0 {
		results.currentCase += fmt.Sprintf(", %.0f/s", o.rate)
	}
	fmt.Printf("== %s, load average %.0f\n", results.currentCase, readLoadAverage())
	return selected.measure(r)
}

// killCluster skips the graceful shutdown, which a paused node or a stalled disk would delay. The data is discarded.
func (r *run) killCluster() {
	for node := range r.admins {
		_ = r.cluster.SignalNode(node, syscall.SIGKILL)
	}
	for _, store := range r.openStores {
		_ = store.Close()
	}
	_ = r.cluster.Stop()
	if r.proxy != nil {
		_ = r.proxy.Process.Kill()
		_ = r.proxy.Wait()
	}
}

// readLoadAverage returns zero where /proc is missing.
func readLoadAverage() float64 {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if average, err := proc.LoadAvg(); err == nil {
			return average.Load1
		}
	}
	return 0
}

// getTime returns the time of a second of the run.
func (r *run) getTime(second float64) time.Time {
	return r.origin.Add(time.Duration(second * float64(time.Second)))
}

func (r *run) sleepUntil(second float64) error {
	select {
	case <-time.After(time.Until(r.getTime(second))):
	case <-r.ctx.Done():
	}
	return r.ctx.Err()
}

// scheduleAction runs action at a second of the run.
func (r *run) scheduleAction(second float64, action func() error) {
	r.tasks.Go(func() error {
		if err := r.sleepUntil(second); err != nil {
			return err
		}
		return action()
	})
}

// finishRun waits for all tasks, verifies each load's answers and reports the timeline of the first.
func (r *run) finishRun(loads ...*load) error {
	err := r.tasks.Wait()
	for index := 0; err == nil && index < len(loads); index++ {
		err = loads[index].verifyAnswers(r.ctx)
	}
	if err != nil {
		return cmp.Or(r.ctx.Err(), err)
	}
	if r.printsTimeline {
		r.printTimeline(loads[0])
	}
	if r.plotPath != "" {
		return r.drawPlot(loads[0])
	}
	return nil
}

func (r *run) printTimeline(measured *load) {
	for _, second := range measured.report.Timeline {
		from, to := float64(second.Second), float64(second.Second+1)
		state, changes := r.observer.findState(r.getTime(to)), r.countChanges(from, to)
		fmt.Printf("%3d %7.0f/s  read %s  write %s", second.Second, second.OpsPerSecond, formatPercentiles(second.Read), formatPercentiles(second.Write))
		if second.Hot != nil {
			fmt.Printf("  hot %s", formatPercentiles(*second.Hot))
		}
		fmt.Printf("  send p99 %4.1f  failed %d  %s votes %d leaders %d  reweights %d elections %d\n", second.SendDelay.P99Ms,
			second.Failed, victim, state.sumVotes(victim), state.countLeaders(victim), changes.reweights, changes.elections)
	}
}
