package cli

import (
	"fmt"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

// moveTracker follows the moves of one membership change. It ignores the moves that faults
// cause meanwhile, because the limit on a shard's changes can defer those for minutes.
type moveTracker struct {
	joiningAddresses []string
	finishedShards   map[uint32]bool
}

func newMoveTracker(joiningAddresses []string) *moveTracker {
	return &moveTracker{joiningAddresses: joiningAddresses, finishedShards: map[uint32]bool{}}
}

// describeRemaining returns "" once every shard has been seen with its joining nodes and no extra member. status must include the shards.
func (t *moveTracker) describeRemaining(status *wqkvv1.ClusterStatus, mapVersion uint64) string {
	if status.GetMapVersion() < mapVersion {
		return fmt.Sprintf("waiting for cluster map version %d", mapVersion)
	}
	var joiningNames []string
	var probationClauses string
	for _, node := range status.GetNodes() {
		if !slices.Contains(t.joiningAddresses, node.GetAddress()) {
			continue
		}
		if node.GetHealth() != health.Healthy.String() {
			return fmt.Sprintf("waiting for node %s, which is %s", node.GetName(), node.GetHealth())
		}
		if node.GetProbationSeconds() > 0 {
			probationClauses += fmt.Sprintf("; %s had a fault, and gets no replica while it is on probation", node.GetName())
		}
		joiningNames = append(joiningNames, node.GetName())
	}
	if !status.GetAllShardsServing() {
		return fmt.Sprintf("%d shards are not serving", len(status.GetShardsNotServing()))
	}
	// A node that advertises another address than the given one cannot be identified, so every intended member is awaited.
	hasUnidentifiedNode := len(joiningNames) < len(t.joiningAddresses)
	for _, shard := range status.GetShards() {
		isAwaited := func(name string) bool {
			return (hasUnidentifiedNode || slices.Contains(joiningNames, name)) && !clusterstatus.HasMember(shard, name)
		}
		if len(shard.GetMembers()) == len(shard.GetIntendedMembers()) && !slices.ContainsFunc(shard.GetIntendedMembers(), isAwaited) {
			t.finishedShards[shard.GetShard()] = true
		}
	}
	if movingCount := len(status.GetShards()) - len(t.finishedShards); movingCount > 0 {
		return fmt.Sprintf("%d shards are moving%s", movingCount, probationClauses)
	}
	return ""
}

// describeBlockers returns a clause for each faulty node that should take a replica from leavingName, or "". status must include the shards.
func describeBlockers(status *wqkvv1.ClusterStatus, leavingName string) (clauses string) {
	for _, node := range status.GetNodes() {
		isAwaited := func(shard *wqkvv1.ShardStatus) bool {
			return clusterstatus.HasMember(shard, leavingName) && slices.Contains(shard.GetIntendedMembers(), node.GetName()) && !clusterstatus.HasMember(shard, node.GetName())
		}
		if node.GetHealth() != clusterstatus.Healthy && slices.ContainsFunc(status.GetShards(), isAwaited) {
			clauses += fmt.Sprintf("; %[1]s should take replicas but is %[2]s: if this lasts, repair it or run 'wqkv node replace %[1]s ADDRESS'", node.GetName(), node.GetHealth())
		}
	}
	if count := len(status.GetShardsNotServing()); count > 0 {
		clauses += fmt.Sprintf("; %d shards are not serving and cannot move: see 'wqkv status'", count)
	}
	return clauses
}
