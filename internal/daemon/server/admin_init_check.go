package server

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
)

// checkShardsCanStart returns an error if a shard has committed nothing and never will: members with W votes restarted
// before they had created it. They look like nodes that have lost their disks, so they must not create it now.
func (s *server) checkShardsCanStart(ctx context.Context, clusterMap *placement.Map) error {
	replicaNodes, hasStarted := map[uint32][]quorum.NodeID{}, map[uint32]bool{}
	var silentNodes []quorum.NodeID
	for _, report := range s.gatherReports(ctx, clusterMap, clusterMap.Nodes, statusQuery{}) {
		if report.Error != nil {
			silentNodes = append(silentNodes, report.Node.ID)
		}
		for _, replica := range report.Status.GetShards() {
			replicaNodes[replica.Shard] = append(replicaNodes[replica.Shard], report.Node.ID)
			// The creation is index 1.
			hasStarted[replica.Shard] = hasStarted[replica.Shard] || replica.CommitIndex > 1
		}
	}
	for shard := range uint32(len(clusterMap.Shards)) {
		if hasStarted[shard] {
			continue
		}
		table := planner.BuildInitialTable(clusterMap, quorum.ShardID(shard))
		missingVotes := table.SumVotes()
		// A silent member may have created the shard.
		for _, replicaNode := range slices.Concat(replicaNodes[shard], silentNodes) {
			missingVotes -= table.GetVotes(replicaNode)
		}
		if missingVotes >= table.WriteThreshold {
			return newError(connect.CodeFailedPrecondition, "init cannot be resumed: only %d of the %d members of shard %d have created it, and the others restarted "+
				"before they could, or lost their disks. If the cluster has never stored data, stop all nodes, empty their data directories, start them and run `wqkv init` again. "+
				"Otherwise delete nothing, and restore a backup into a new cluster", len(replicaNodes[shard]), len(table.Members), shard)
		}
	}
	return nil
}
