package harness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/tools/devcluster"
)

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
	timeutil.Sleep(ctx, round.faultDuration)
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
