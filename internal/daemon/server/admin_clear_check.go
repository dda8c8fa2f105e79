package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

const (
	damageRemedy = "copy the directories again, or clear the intact nodes by name, or pass --accept-damage to accept the loss"
	// witnessTimeout covers the first connections of nodes that start together, and is below the timeout of a command.
	witnessTimeout      = 3 * time.Second
	witnessPollInterval = 100 * time.Millisecond
)

// awaitWitnesses repeats pollAwaiting while that returns true, since a cleared node ignores its witnesses. A silent one delays it by witnessTimeout.
func awaitWitnesses(ctx context.Context, pollAwaiting func() bool) {
	for deadline := time.Now().Add(witnessTimeout); pollAwaiting() && time.Now().Before(deadline); {
		if !timeutil.Sleep(ctx, witnessPollInterval) {
			return
		}
	}
}

// checkAllCanClear keeps a call from starting only some shards, whose writes a second copy of the directories would lose.
func (s *server) checkAllCanClear(ctx context.Context, clusterMap *placement.Map, acceptsDamage bool) error {
	var statuses []*wqkvv1.NodeStatus
	var err error
	awaitWitnesses(ctx, func() bool {
		statuses, err = s.fetchClearableStatuses(ctx, clusterMap, acceptsDamage)
		return err == nil && !acceptsDamage && slices.ContainsFunc(statuses, func(status *wqkvv1.NodeStatus) bool {
			return status.AwaitsWitnesses || slices.ContainsFunc(status.Shards, (*wqkvv1.ShardStatus).GetListingArchive)
		})
	})
	if err != nil {
		return err
	}
	if err := checkReplicasExist(len(clusterMap.Shards), statuses, acceptsDamage); err != nil {
		return err
	} else if acceptsDamage {
		return checkNoStaleCandidate(clusterMap, statuses)
	}
	if err := checkArchivesExist(statuses, func(uint32) bool { return true }); err != nil {
		return err
	}
	return checkWitnessesAnswered(statuses)
}

// checkOwnArchives precedes the clearing of this node alone. It asks the other nodes only if a marked replica lacks files.
func (s *server) checkOwnArchives(ctx context.Context) error {
	status, err := s.node.GetStatus(ctx)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, err)
	}
	isIncomplete := map[uint32]bool{}
	for _, replica := range status.Shards {
		if replica.LostState && replica.Archive.MissingCount > 0 {
			isIncomplete[uint32(replica.Shard)] = true
		}
	}
	if len(isIncomplete) == 0 {
		return nil
	}
	clusterMap, err := s.getMap()
	if err != nil {
		return err
	}
	var statuses []*wqkvv1.NodeStatus
	for _, report := range s.gatherReports(ctx, clusterMap, listCurrentNodes(clusterMap), statusQuery{}) {
		statuses = append(statuses, report.Status)
	}
	return checkArchivesExist(statuses, func(shard uint32) bool { return isIncomplete[shard] })
}

// checkArchivesExist requires that some node has the archive of each shard that isChecked, by a catalog that is not outdated.
// That node provides the files to the others. An element of statuses may be nil.
func checkArchivesExist(statuses []*wqkvv1.NodeStatus, isChecked func(shard uint32) bool) error {
	replicas := map[uint32][]*wqkvv1.ShardStatus{}
	for _, status := range statuses {
		for _, replica := range status.GetShards() {
			if !isChecked(replica.Shard) {
				continue
			}
			if replica.ListingArchive {
				return newError(connect.CodeUnavailable, "node %s is still listing its archive files; repeat the command", status.Info.Name)
			}
			replicas[replica.Shard] = append(replicas[replica.Shard], replica)
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(replicas)) {
		newest := slices.MaxFunc(replicas[shard], func(a, b *wqkvv1.ShardStatus) int { return cmp.Compare(a.AppliedIndex, b.AppliedIndex) })
		hasArchive := func(replica *wqkvv1.ShardStatus) bool {
			return replica.Archive.GetMissingCount() == 0 && replica.Archive.GetTailCount() >= newest.Archive.GetTailCount()
		}
		if !slices.ContainsFunc(replicas[shard], hasArchive) {
			return newError(connect.CodeFailedPrecondition, "no node has all archive files of shard %d: on its newest replica, %d of %d are missing, truncated or unreadable; "+
				"copy the directories again with their subdirectory archive, or pass --accept-damage to accept the loss",
				shard, newest.Archive.GetMissingCount(), newest.Archive.GetFileCount())
		}
	}
	return nil
}

// checkWitnessesAnswered fails while a peer can still show a copy to lack a flush.
func checkWitnessesAnswered(statuses []*wqkvv1.NodeStatus) error {
	var names []string
	for _, status := range statuses {
		if status.AwaitsWitnesses {
			names = append(names, status.Info.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return newError(connect.CodeUnavailable, "the nodes %v have not heard from all of their peers, which may know that they lack acknowledged writes; "+
		"repeat the command once the links between the nodes work", names)
}

// fetchClearableStatuses returns the status of each node. It is nil for a node that the error reports.
func (s *server) fetchClearableStatuses(ctx context.Context, clusterMap *placement.Map, acceptsDamage bool) ([]*wqkvv1.NodeStatus, error) {
	statuses, callErrors := callEach(ctx, listCurrentNodes(clusterMap), queryTimeout, func(ctx context.Context, target placement.Node) (*wqkvv1.NodeStatus, error) {
		status, err := s.GetNodeStatus(ctx, connect.NewRequest(&wqkvv1.GetNodeStatusRequest{Node: target.Name}))
		if err != nil {
			return nil, err
		} else if status.Msg.Info.GetLogDamaged() && !acceptsDamage {
			return nil, newError(connect.CodeFailedPrecondition, "node %s: %w; %s", target.Name, node.ErrDamagedLog, damageRemedy)
		} else if !status.Msg.Info.GetInitialized() {
			return nil, newError(connect.CodeUnavailable, "node %s has no cluster map yet, so its data directory is empty or incomplete", target.Name)
		} else if status.Msg.Info.MapVersion > clusterMap.Version && acceptsDamage {
			return nil, newError(connect.CodeUnavailable, "node %s has a newer cluster map than node %s, which may list more nodes; repeat the command", target.Name, s.config.Name)
		}
		return status.Msg, nil
	})
	return statuses, joinErrors(callErrors)
}

// checkReplicasExist also finds an empty directory, which its node cannot tell from a new disk.
func checkReplicasExist(shardCount int, statuses []*wqkvv1.NodeStatus, acceptsDamage bool) error {
	holders, newest := map[uint32][]string{}, map[uint32]*wqkvv1.ShardStatus{}
	for _, status := range statuses {
		for _, replica := range status.Shards {
			holders[replica.Shard] = append(holders[replica.Shard], status.Info.Name)
			if other := newest[replica.Shard]; other == nil || cmp.Or(cmp.Compare(replica.LastTerm, other.LastTerm), cmp.Compare(replica.Epoch, other.Epoch)) > 0 {
				newest[replica.Shard] = replica
			}
		}
	}
	for shard := range uint32(shardCount) {
		replica := newest[shard]
		if replica == nil {
			return newError(connect.CodeFailedPrecondition,
				"no node has data of shard %d; copy the directories again, or restore a backup, or clear the nodes by name to start only the other shards", shard)
		}
		lacksData := func(name string) bool { return !slices.Contains(holders[shard], name) }
		if !acceptsDamage && (clusterstatus.SumVotes(replica.Members, lacksData) >= replica.WriteThreshold ||
			len(replica.PreviousMembers) > 0 && clusterstatus.SumVotes(replica.PreviousMembers, lacksData) >= replica.PreviousWriteThreshold) {
			return newError(connect.CodeFailedPrecondition, "only the nodes %v have data of shard %d, and they can lack acknowledged writes; "+
				"copy the directories again, or pass --accept-damage to accept the loss", holders[shard], shard)
		}
	}
	return nil
}
