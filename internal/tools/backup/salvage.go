package backup

import (
	"context"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
)

const salvageStatusTimeout = 10 * time.Second

// PrepareSalvage makes Create copy each shard from the replica that has applied the most, which needs no quorum.
// A leader applies a write before it acknowledges it, so only a node that did not answer can have acknowledged more.
func (s *Source) PrepareSalvage(ctx context.Context) (silentNames []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, salvageStatusTimeout)
	defer cancel()
	clusterMap := s.Router.GetMap()
	reports := make([]*connect.Response[wqkvv1.NodeStatus], len(clusterMap.Nodes))
	var group sync.WaitGroup
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; node.State != placement.Removed {
			admin := wqkvv1connect.NewAdminClient(s.BuildClient(identity.NewTarget(clusterMap, node)))
			group.Go(func() {
				reports[index], _ = admin.GetNodeStatus(ctx, connect.NewRequest(&wqkvv1.GetNodeStatusRequest{}))
			})
		}
	}
	group.Wait()
	nodes, appliedIndexes := make([]*placement.Node, len(clusterMap.Shards)), make([]uint64, len(clusterMap.Shards))
	for index, report := range reports {
		node := &clusterMap.Nodes[index]
		if report == nil {
			if node.State != placement.Removed {
				silentNames = append(silentNames, node.Name)
			}
			continue
		}
		for _, replica := range report.Msg.Shards {
			if int(replica.Shard) < len(nodes) && replica.AppliedIndex > appliedIndexes[replica.Shard] {
				nodes[replica.Shard], appliedIndexes[replica.Shard] = node, replica.AppliedIndex
			}
		}
	}
	for shard := 1; shard < len(nodes); shard++ {
		if nodes[shard] == nil {
			return nil, fmt.Errorf("no node that answered has a replica of shard %d; the nodes %q did not answer", shard, silentNames)
		}
	}
	s.NoSnapshot, s.salvageNodes = true, nodes
	return silentNames, nil
}
