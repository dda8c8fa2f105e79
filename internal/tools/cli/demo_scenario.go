package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/daemon/fault"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/loadgen"
)

const (
	demoKey          = "account/00000001"
	demoDelay        = 800 * time.Millisecond
	demoFaultSecond  = 5
	demoSteadySecond = 8
	demoStallSecond  = 11
	demoStallPercent = 30
	demoEndSecond    = 19
	// canDemoStall follows package fault, which stalls a process only on Linux.
	canDemoStall = runtime.GOOS == "linux"
)

// demoRun slows the leader of demoKey's shard during a wallet run, and later stalls another node.
type demoRun struct {
	command *cobra.Command
	// output is stdout, or stderr under --json.
	output                 io.Writer
	config                 loadgen.Config
	connection             *clientFlags
	slowNode, stallingNode string
	latestStatus           atomic.Pointer[wqkvv1.ClusterStatus]
	// updateCount and failureCount are the totals of the rows printed so far.
	updateCount, failureCount int64
}

func newDemoRun(command *cobra.Command, rate float64) *demoRun {
	d := &demoRun{command: command, output: command.OutOrStdout(), config: loadgen.DefaultConfig()}
	if isJSONOutput(command) {
		d.output = command.ErrOrStderr()
	}
	d.config.KeyCount, d.config.Rate = 10_000, rate
	d.config.WarmUp, d.config.Duration, d.config.ReportDelay = time.Second, demoEndSecond*time.Second, time.Second
	return d
}

func (d *demoRun) runScenario(cluster *devcluster.Cluster) error {
	ctx := d.command.Context()
	d.connection = &clientFlags{endpoints: cluster.ListEndpoints(), timeout: defaultClientTimeout, httpClient: &http.Client{Transport: &http.Transport{}}}
	before, err := d.showShard(ctx)
	if err != nil {
		return err
	}
	d.slowNode = before.GetLeader()
	for _, node := range cluster.Describe().Nodes {
		if node.ID != d.slowNode {
			d.stallingNode = node.ID
		}
	}
	fmt.Fprintf(d.output, "Wallet workload: %d accounts, %.0f operations/s, 20%% of them balance updates.\n", d.config.KeyCount, d.config.Rate)
	d.printVoteTable("before", before)

	result, err := d.generateLoad(ctx)
	if err != nil {
		return err
	}
	d.printLateFailures(result)
	after, err := d.showShard(ctx)
	if err != nil {
		return err
	}
	d.printVoteTable("after", after)
	report, err := loadgen.Merge(ctx, []*loadgen.Result{result}, loadgen.MergeOptions{Windows: []loadgen.Window{
		{Name: "healthy", FromSecond: 0, ToSecond: demoFaultSecond},
		{Name: "fault onset", FromSecond: demoFaultSecond, ToSecond: demoSteadySecond},
		{Name: d.slowNode + " still slow", FromSecond: demoSteadySecond, ToSecond: demoStallSecond},
		{Name: d.stallingNode + " stalling too", FromSecond: demoStallSecond, ToSecond: demoEndSecond},
	}})
	if err != nil {
		return err
	}
	if err := printBenchReport(d.command, &report); err != nil {
		return err
	}
	return checkBenchVerified(&report)
}

// generateLoad runs the workload, the fault and the status polling together.
func (d *demoRun) generateLoad(ctx context.Context) (*loadgen.Result, error) {
	store, err := loadgen.OpenClientStore(ctx, d.connection.buildClientConfig())
	if err != nil {
		return nil, err
	}
	defer store.Close()
	pollContext, stopPolling := context.WithCancel(ctx)
	defer stopPolling()
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		d.pollStatus(pollContext)
		return nil
	})
	fmt.Fprintln(d.output, "SECOND  BALANCES UPDATED  READ P99 MS  WRITE P99 MS  FAILED  NODE  HEALTH   VOTES  LEADERS")
	faults := map[int]*wqkvv1.SetFaultRequest{demoFaultSecond: {Node: d.slowNode, NetworkDelay: durationpb.New(demoDelay)}}
	if canDemoStall {
		faults[demoStallSecond] = &wqkvv1.SetFaultRequest{Node: d.stallingNode, StallPercent: demoStallPercent}
	}
	d.config.OnSecond = func(second loadgen.SecondReport) {
		d.printSecond(&second)
		// With ReportDelay, second N is reported at the start of second N+2.
		if request := faults[second.Second+2]; request != nil {
			group.Go(func() error {
				_, err := callAdmin(groupContext, d.connection, wqkvv1connect.AdminClient.SetFault, request)
				return err
			})
		}
	}
	result, err := loadgen.Generate(groupContext, d.config, store)
	stopPolling()
	return result, cmp.Or(group.Wait(), err)
}

func (d *demoRun) printSecond(second *loadgen.SecondReport) {
	if second.Second == demoFaultSecond {
		fmt.Fprintf(d.output, "------  all that %s sends is now delayed by %v\n", d.slowNode, demoDelay)
	} else if second.Second == demoStallSecond && canDemoStall {
		fmt.Fprintf(d.output, "------  %s now also stalls, for %v at a time and %d%% of the time\n", d.stallingNode, fault.DefaultDurationRange, demoStallPercent)
	}
	name, node := d.slowNode, &wqkvv1.NodeSummary{}
	if second.Second >= demoStallSecond {
		name = d.stallingNode
	}
	for _, candidate := range d.latestStatus.Load().GetNodes() {
		if candidate.GetName() == name {
			node = candidate
		}
	}
	d.updateCount += second.Write.Succeeded
	d.failureCount += second.Failed
	fmt.Fprintf(d.output, "%6d  %16d  %11s  %12s  %6d  %-4s  %-7s  %5d  %7d\n", second.Second, d.updateCount,
		formatP99(&second.Read), formatP99(&second.Write), second.Failed, name, node.GetHealth(), node.GetVotes(), node.GetLeaderCount())
}

// formatP99 returns "-" if no operation of the class has finished, since 0.00 would look like a latency.
func formatP99(class *loadgen.ClassSummary) string {
	if class.Succeeded+class.Failed == 0 {
		return "-"
	}
	return fmt.Sprintf("%.2f", class.P99Ms)
}

// printLateFailures completes the FAILED column: an operation can reach its timeout after the last row.
func (d *demoRun) printLateFailures(result *loadgen.Result) {
	lateCount := -d.failureCount
	for _, count := range result.FailureCounts {
		lateCount += count
	}
	if lateCount > 0 {
		fmt.Fprintf(d.output, "------  operations that failed after the last row: %d\n", lateCount)
	}
}

// pollStatus skips failed polls: the next one follows shortly.
func (d *demoRun) pollStatus(ctx context.Context) {
	ticker := time.NewTicker(500 * time.Millisecond)
	defer ticker.Stop()
	for {
		if status, err := d.connection.getClusterStatus(ctx); err == nil {
			d.latestStatus.Store(status)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (d *demoRun) showShard(ctx context.Context) (*wqkvv1.ShardStatus, error) {
	request := &wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Key{Key: demoKey}}
	return callAdmin(ctx, d.connection, wqkvv1connect.AdminClient.ShowShard, request)
}

func (d *demoRun) printVoteTable(label string, shard *wqkvv1.ShardStatus) {
	fmt.Fprintf(d.output, "\nShard of %s, %s: leader %s, votes %s, read threshold %d, write threshold %d\n",
		demoKey, label, shard.GetLeader(), formatVotes(shard.GetMembers()), shard.GetReadThreshold(), shard.GetWriteThreshold())
	fmt.Fprintf(d.output, "Epoch %d, reason: %s\n\n", shard.GetEpoch(), escapeText(cmp.Or(shard.GetReason(), "none")))
}
