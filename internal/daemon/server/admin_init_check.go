package server

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
)

// creationIndex is the log position of a replica that init has just created.
const creationIndex = 1

// unstartedShard is a shard in which no replica that answered has committed an entry.
type unstartedShard struct {
	id quorum.ShardID
	// replicaNodes have a replica. silentMembers did not answer, or have no cluster map yet.
	replicaNodes, silentMembers []quorum.NodeID
}

// listUnstartedShards asks every node of clusterMap, which must have the initial placement.
func (s *server) listUnstartedShards(ctx context.Context, clusterMap *placement.Map) (unstarted []unstartedShard) {
	replicaNodes, hasStarted, hasAnswered := map[uint32][]quorum.NodeID{}, map[uint32]bool{}, map[quorum.NodeID]bool{}
	for _, report := range s.gatherReports(ctx, clusterMap, clusterMap.Nodes, statusQuery{}) {
		hasAnswered[report.Node.ID] = report.Error == nil
		for _, replica := range report.Status.GetShards() {
			replicaNodes[replica.Shard] = append(replicaNodes[replica.Shard], report.Node.ID)
			hasStarted[replica.Shard] = hasStarted[replica.Shard] || replica.CommitIndex > creationIndex
		}
	}
	for shard, intended := range clusterMap.Shards {
		if !hasStarted[uint32(shard)] {
			silentMembers := slices.DeleteFunc(slices.Clone(intended.Members), func(id quorum.NodeID) bool { return hasAnswered[id] })
			unstarted = append(unstarted, unstartedShard{quorum.ShardID(shard), replicaNodes[uint32(shard)], silentMembers})
		}
	}
	return unstarted
}

// checkInitialPlacementCanEnd returns an error while a shard may need a member that has yet to get its first map.
// That member would create no shard from a map with another placement, so the shard would never start.
func (s *server) checkInitialPlacementCanEnd(ctx context.Context, clusterMap *placement.Map) error {
	for _, shard := range s.listUnstartedShards(ctx, clusterMap) {
		if len(shard.silentMembers) > 0 {
			return newError(connect.CodeUnavailable, "shard %d has not started, or no replica that shows its start answers, and the first membership change would keep it from starting: "+
				"start or reconnect its %d silent members, such as %s, and repeat the command. If their disks are destroyed, restore a backup into a new cluster",
				shard.id, len(shard.silentMembers), s.getNodeName(shard.silentMembers[0]))
		}
	}
	return nil
}

// checkShardsCanStart returns an error if a shard has committed nothing and never will: members with W votes restarted
// before they had created it. They look like nodes that have lost their disks, so they must not create it now.
func (s *server) checkShardsCanStart(ctx context.Context, clusterMap *placement.Map) error {
	for _, shard := range s.listUnstartedShards(ctx, clusterMap) {
		table := planner.BuildInitialTable(clusterMap, shard.id)
		missingVotes := table.SumVotes()
		// A silent member may have created the shard.
		for _, replicaNode := range slices.Concat(shard.replicaNodes, shard.silentMembers) {
			missingVotes -= table.GetVotes(replicaNode)
		}
		if missingVotes >= table.WriteThreshold {
			return newError(connect.CodeFailedPrecondition, "init cannot be resumed: only %d of the %d members of shard %d have created it, and the others restarted "+
				"before they could, or lost their disks. If the cluster has never stored data, stop all nodes, empty their data directories, start them and run `wqkv init` again. "+
				"Otherwise delete nothing, and restore a backup into a new cluster", len(shard.replicaNodes), len(table.Members), shard.id)
		}
	}
	return nil
}
