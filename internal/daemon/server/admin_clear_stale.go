package server

// A replica whose loss is accepted votes for any log. Only a voter with a newer log then stops a stale
// candidate, and the candidate asks only the voters of its own table, which may be obsolete.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

const (
	// replicasCheckedHeader marks the calls of clearAllLostState, which has checked the replicas of all nodes.
	replicasCheckedHeader = "Wqkv-Replicas-Checked"
	salvageRemedy         = "save the newest data with `wqkv backup --salvage`"
)

// acceptLocalDamage clears this node. Its empty replicas vote only if all nodes answer, since a silent one may be stale.
func (s *server) acceptLocalDamage(ctx context.Context, isChecked bool) error {
	var silence error
	if !isChecked {
		clusterMap, err := s.getCurrentMap(ctx)
		if err != nil {
			return err
		}
		var statuses []*wqkvv1.NodeStatus
		statuses, silence = s.fetchClearableStatuses(ctx, clusterMap, true)
		if err := checkNoStaleCandidate(clusterMap, statuses); err != nil {
			return annotateError(err, "no node was cleared")
		}
	}
	acceptance := node.AcceptMissingReplicas
	if silence != nil {
		acceptance = node.AcceptDamagedLog
	}
	if err := s.node.ClearLostState(ctx, acceptance); errors.Is(err, node.ErrMissingReplicas) {
		return newError(connect.CodeFailedPrecondition, "node %s: %w; repeat the command when all nodes answer, or %s: %v", s.config.Name, err, salvageRemedy, silence)
	} else if err != nil {
		return connect.NewError(connect.CodeUnknown, err)
	}
	return nil
}

// replicasByNode contains the replicas of one shard.
type replicasByNode map[string]*wqkvv1.ShardStatus

// checkNoStaleCandidate returns an error if a replica can be elected although another one has a newer log.
func checkNoStaleCandidate(clusterMap *placement.Map, statuses []*wqkvv1.NodeStatus) error {
	shards := map[uint32]replicasByNode{}
	for _, status := range statuses {
		// Such a node reports a removed voter under the name of its successor, whom it would not ask.
		if status != nil && status.Info.MapVersion < clusterMap.Version && hasReusedName(clusterMap) {
			return newError(connect.CodeUnavailable, "node %s has an older cluster map, in which a name may mean a removed node; repeat the command", status.Info.Name)
		}
		for _, replica := range status.GetShards() {
			if shards[replica.Shard] == nil {
				shards[replica.Shard] = replicasByNode{}
			}
			shards[replica.Shard][status.Info.Name] = replica
		}
	}
	for _, status := range statuses {
		for _, replica := range status.GetShards() {
			if newer := shards[replica.Shard].findIgnoredNode(status.Info.Name); newer != "" {
				return newError(connect.CodeFailedPrecondition, "node %s has an old log of shard %d, and could be elected without node %s, which has a newer one; "+
					"copy the directories again, or %s", status.Info.Name, replica.Shard, newer, salvageRemedy)
			}
		}
	}
	return nil
}

func hasReusedName(clusterMap *placement.Map) bool {
	return slices.ContainsFunc(clusterMap.Nodes, func(member placement.Node) bool { return hasSuccessor(clusterMap, &member) })
}

// findIgnoredNode returns the node with the newest log if that is ahead of candidate's, and none of candidate's voters is.
func (r replicasByNode) findIgnoredNode(candidate string) string {
	own, newest := r[candidate], candidate
	for name, replica := range r {
		if compareLogs(replica, r[newest]) > 0 {
			newest = name
		}
	}
	// The statuses of a running shard are of different moments.
	isCurrent := !own.Recovering && slices.ContainsFunc(r[newest].Members, func(member *wqkvv1.Member) bool { return member.Node == candidate })
	isAhead := func(name string) bool { return compareLogs(r[name], own) > 0 }
	if newest == candidate || isCurrent || clusterstatus.SumVotes(slices.Concat(own.Members, own.PreviousMembers), isAhead) > 0 {
		return ""
	}
	return newest
}

// compareLogs orders replicas by their last entry. nil is an empty log.
func compareLogs(a, b *wqkvv1.ShardStatus) int {
	return cmp.Or(cmp.Compare(a.GetLastTerm(), b.GetLastTerm()), cmp.Compare(a.GetLastIndex(), b.GetLastIndex()))
}
