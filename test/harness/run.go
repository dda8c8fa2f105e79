package harness

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/devcluster"
	"bunting.example/wqkv/internal/placement"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/test/history"
	"bunting.example/wqkv/test/workload"
)

const checkTimeout = 5 * time.Minute

// RunConfig describes a recorded run.
type RunConfig struct {
	// Workload needs no Endpoints or TLS.
	Workload workload.Config
	// ReweightInterval is the mean time between forced vote changes; 0 forces none.
	ReweightInterval time.Duration
	// OutputDirectory receives the history, and the visualization of a violation.
	OutputDirectory string
	Logf            func(format string, arguments ...any)
}

// Run is a workload in progress.
type Run struct {
	RunConfig
	clients    *workload.Workload
	clusterMap *placement.Map
}

// Report is the result of a run.
type Report struct {
	history.Summary
	ReweightCount int
}

// RecordRun runs scenario under load. It then checks the history and the replicas' digests, for which the cluster must be healed.
func (r *Remote) RecordRun(ctx context.Context, config RunConfig, scenario func(*Run) error) (report Report, err error) {
	config.Workload.Endpoints, config.Workload.TLS = r.Endpoints, r.TLS
	run := &Run{RunConfig: config}
	if run.clusterMap, err = r.FetchMap(ctx); err != nil {
		return report, err
	}
	if run.clients, err = workload.Start(ctx, config.Workload); err != nil {
		return report, err
	}
	defer run.clients.Close()
	reweightContext, stopReweights := context.WithCancel(ctx)
	defer stopReweights()
	reweightCounts := make(chan int, 1)
	if config.ReweightInterval > 0 {
		go func() {
			reweightCounts <- r.ForceReweights(reweightContext, run.clusterMap, config.Workload.Seed, config.ReweightInterval)
		}()
	} else {
		reweightCounts <- 0
	}
	scenarioErr := scenario(run)
	stopReweights()
	report.ReweightCount = <-reweightCounts

	finishContext, cancel := context.WithTimeout(ctx, ProgressTimeout)
	defer cancel()
	recorded, err := run.clients.Finish(finishContext)
	report.Summary = recorded.Summarize()
	config.Logf("%d forced reweights, %v", report.ReweightCount, report.Summary)
	if err = errors.Join(err, saveHistory(recorded, config.OutputDirectory)); err != nil {
		return report, errors.Join(scenarioErr, err)
	}
	// A stall must not hide a wrong answer, so the history is checked after a failed scenario too.
	if config.ReweightInterval > 0 && report.ReweightCount == 0 {
		err = errors.New("no forced reweight was committed")
	}
	return report, errors.Join(scenarioErr, err, recorded.Check(checkTimeout, config.OutputDirectory), r.CompareDigests(ctx))
}

func saveHistory(recorded history.History, outputDirectory string) error {
	file, err := os.Create(filepath.Join(outputDirectory, "history.jsonl"))
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	return errors.Join(recorded.WriteJSONLines(writer), writer.Flush(), file.Close())
}

// WaitForProgress requires new answers from every data shard and through every interface within ProgressTimeout.
func (r *Run) WaitForProgress(ctx context.Context) error {
	_, err := r.waitForUnblockedShards(ctx, func(context.Context) []quorum.ShardID { return nil })
	return err
}

func (r *Run) waitForUnblockedShards(ctx context.Context, listBlockedShards func(context.Context) []quorum.ShardID) (skipped []quorum.ShardID, err error) {
	ctx, cancel := context.WithTimeout(ctx, ProgressTimeout)
	defer cancel()
	return r.clients.WaitForProgress(ctx, r.clusterMap, listBlockedShards)
}

// InjectFaults injects each of kinds once, in a seeded order, and repeats that until minDuration has passed.
// A fault of one node is joined by random faults of others, up to a minority of the replicas.
func (l *Local) InjectFaults(ctx context.Context, run *Run, kinds []FaultKind, minDuration time.Duration) error {
	random, deadline := rand.New(rand.NewPCG(run.Workload.Seed, 1<<32)), time.Now().Add(minDuration)
	for isFirstCycle := true; ; isFirstCycle = false {
		for _, index := range random.Perm(len(kinds)) {
			if !isFirstCycle && time.Now().After(deadline) {
				return nil
			}
			if err := l.runFaultRound(ctx, run, kinds[index], random); err != nil {
				return err
			}
		}
	}
}

func (l *Local) runFaultRound(ctx context.Context, run *Run, kind FaultKind, random *rand.Rand) error {
	round := l.newFaultRound(random, time.Duration(100+random.IntN(1200))*time.Millisecond)
	victimCount := 1
	if slices.Contains(nodeFaultKinds, kind) {
		victimCount += random.IntN((run.clusterMap.ReplicaCount - 1) / 2)
	}
	startTime := time.Now()
	var names []string
	var err error
	for _, index := range random.Perm(len(l.Nodes))[:victimCount] {
		names = append(names, fmt.Sprint(kind, " ", l.Nodes[index].ID))
		err = errors.Join(err, round.injectFault(ctx, kind, l.Nodes[index]))
		kind = nodeFaultKinds[random.IntN(len(nodeFaultKinds))]
	}
	err = errors.Join(err, round.applySettings(ctx))
	injectedTime, result := time.Now(), "progress"
	if err == nil {
		var skipped []quorum.ShardID
		if skipped, err = run.waitForUnblockedShards(ctx, round.listBlockedShards); err != nil {
			round.logReplicas(ctx, run)
		} else if len(skipped) > 0 {
			result = fmt.Sprint("no quorum in shards ", skipped)
		}
	}
	progressDelay := time.Since(injectedTime)
	workload.Sleep(ctx, round.holdTime)
	err = errors.Join(err, round.healFaults(ctx))
	healedTime := time.Now()
	if err = errors.Join(err, l.WaitForRecovery(ctx)); err != nil {
		return fmt.Errorf("%s %q: %w", startTime.Format("15:04:05.000"), names, err)
	}
	run.Logf("%s %q: %s after %v, recovered in %v", startTime.Format("15:04:05.000"), names, result,
		progressDelay.Round(time.Millisecond), time.Since(healedTime).Round(time.Millisecond))
	return nil
}

// listReplicas returns the replicas of each node that answers.
func (r *faultRound) listReplicas(ctx context.Context, nodes []devcluster.Node) map[string][]*wqkvv1.ShardStatus {
	replicas := map[string][]*wqkvv1.ShardStatus{}
	for _, node := range nodes {
		ctx, cancel := context.WithTimeout(ctx, adminTimeout)
		if response, err := r.ConnectAdmin(node.APIURL).GetNodeStatus(ctx, connect.NewRequest(&wqkvv1.GetNodeStatusRequest{})); err == nil {
			replicas[node.ID] = response.Msg.Shards
		}
		cancel()
	}
	return replicas
}

func (r *faultRound) logReplicas(ctx context.Context, run *Run) {
	for name, replicas := range r.listReplicas(ctx, r.Nodes) {
		for _, replica := range replicas {
			run.Logf("node %s: %v", name, replica)
		}
	}
}

// listBlockedShards returns the data shards whose progress is not promised: forced or automatic
// changes can leave a table that tolerates only one failure.
func (r *faultRound) listBlockedShards(ctx context.Context) []quorum.ShardID {
	return r.findBlockedShards(slices.Concat(slices.Collect(maps.Values(r.listReplicas(ctx, r.ListOtherNodes(r.victims...))))...))
}

// findBlockedShards ignores the older table of a lagging or removed replica.
func (r *faultRound) findBlockedShards(replicas []*wqkvv1.ShardStatus) (blocked []quorum.ShardID) {
	if len(r.victims) < 2 {
		return nil
	}
	newestEpochs := map[uint32]uint64{}
	for _, replica := range replicas {
		newestEpochs[replica.Shard] = max(newestEpochs[replica.Shard], replica.Epoch)
	}
	for _, replica := range replicas {
		shard := quorum.ShardID(replica.Shard)
		lacksVotes := r.sumSurvivingVotes(replica.Members) < replica.WriteThreshold || r.sumSurvivingVotes(replica.PreviousMembers) < replica.PreviousWriteThreshold
		if lacksVotes && shard != quorum.SystemShard && replica.Epoch == newestEpochs[replica.Shard] && !slices.Contains(blocked, shard) {
			blocked = append(blocked, shard)
		}
	}
	return blocked
}

func (r *faultRound) sumSurvivingVotes(members []*wqkvv1.Member) (votes uint32) {
	for _, member := range members {
		if !slices.Contains(ListNames(r.victims), member.Node) {
			votes += member.Votes
		}
	}
	return votes
}
