package server

import (
	"context"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
)

// checkShardsCanStart returns an error if a shard has committed nothing and never will: members with W votes restarted
// before they had created it. They look like nodes that have lost their disks, so they must not create it now.
func (s *server) checkShardsCanStart(ctx context.Context, clusterMap *placement.Map) error {
	reports, callErrors := callEach(ctx, clusterMap.Nodes, actionTimeout, func(ctx context.Context, target placement.Node) ([]*wqkvv1.ShardStatus, error) {
		response, err := s.GetNodeStatus(ctx, connect.NewRequest(&wqkvv1.GetNodeStatusRequest{Node: target.Name}))
		if err != nil {
			return nil, annotateError(err, "node "+target.Name)
		}
		return response.Msg.Shards, nil
	})
	if err := joinErrors(callErrors); err != nil {
		return err
	}
	replicaNodes, hasStarted := map[uint32][]quorum.NodeID{}, map[uint32]bool{}
	for index, replicas := range reports {
		for _, replica := range replicas {
			replicaNodes[replica.Shard] = append(replicaNodes[replica.Shard], clusterMap.Nodes[index].ID)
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
		for _, replicaNode := range replicaNodes[shard] {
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
