package server

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/identity"
	"bunting.example/wqkv/internal/placement"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/timeutil"
)

const leaderSearchTimeout = 4 * time.Second

// findLeader returns the status of the first replica that reports itself a serving leader.
// Each candidate is polled on its own, so a dead or slow one delays nothing. The members
// that a replica names become candidates, because replicas can be outside the map's placement.
func (s *server) findLeader(ctx context.Context, shard quorum.ShardID) (*wqkvv1.ShardStatus, error) {
	if status, err := s.getLocalShard(ctx, shard); err == nil && status.Serving {
		return status, nil
	}
	ctx, cancel := shortenDeadline(ctx, leaderSearchTimeout)
	defer cancel()

	clusterMap := s.node.ClusterMap()
	reports, polled := make(chan *wqkvv1.ShardStatus), map[quorum.NodeID]bool{}
	addCandidate := func(candidate *placement.Node) {
		if candidate != nil && candidate.State != placement.Removed && !polled[candidate.ID] {
			polled[candidate.ID] = true
			go s.pollReplica(ctx, identity.NewTarget(clusterMap, candidate), shard, reports)
		}
	}
	addCandidate(clusterMap.FindNodeByName(s.config.Name))
	for _, id := range slices.Concat(clusterMap.Shards[shard].Members, clusterMap.Shards[shard].Previous) {
		addCandidate(clusterMap.FindNode(id))
	}
	for {
		select {
		case status := <-reports:
			if status.Serving {
				return status, nil
			}
			for _, member := range status.Members {
				addCandidate(clusterMap.FindNodeByName(member.Node))
			}
		case <-ctx.Done():
			return nil, newError(connect.CodeUnavailable, "shard %d has no leader that reaches a write quorum; asked %d nodes", shard, len(polled))
		}
	}
}

// pollReplica does not cancel a call when the search ends, because that would close its connection.
func (s *server) pollReplica(ctx context.Context, target identity.Target, shard quorum.ShardID, reports chan<- *wqkvv1.ShardStatus) {
	client := s.buildClient(target)
	message := &wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Shard{Shard: uint32(shard)}, Local: true}
	for polling := true; polling; polling = timeutil.Sleep(ctx, retryInterval) {
		callContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaderSearchTimeout)
		response, err := client.ShowShard(callContext, connect.NewRequest(message))
		cancel()
		if err == nil {
			select {
			case reports <- response.Msg:
			case <-ctx.Done():
			}
		}
	}
}

func (s *server) connectToLeader(ctx context.Context, shard quorum.ShardID) (wqkvv1connect.AdminClient, error) {
	status, err := s.findLeader(ctx, shard)
	if err != nil {
		return nil, err
	}
	leader := s.node.ClusterMap().FindNodeByName(status.Leader)
	if leader == nil {
		return nil, newError(connect.CodeUnavailable, "leader %q of shard %d is not in this node's cluster map", status.Leader, shard)
	}
	return s.buildClient(identity.NewTarget(s.node.ClusterMap(), leader)), nil
}
