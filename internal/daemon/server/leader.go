package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/router"
)

const (
	leaderSearchTimeout = 4 * time.Second
	// leaderSearchInterval separates attempts, which overlap, so that a leader that has just paused delays only its own.
	leaderSearchInterval = 100 * time.Millisecond
)

// findLeader returns the status of the replica that reports itself a leader with a write quorum.
func (s *server) findLeader(ctx context.Context, shard quorum.ShardID) (*wqkvv1.ShardStatus, error) {
	if status, err := s.getLocalShard(ctx, shard); err == nil && clusterstatus.LeadsQuorum(status) {
		return status, nil
	}
	ctx, cancel := shortenDeadline(ctx, leaderSearchTimeout)
	defer cancel()
	found := make(chan *wqkvv1.ShardStatus, 1)
	// A restoring shard refuses the router's read, so only the nodes' reports show its leader.
	findReporter := sync.OnceValue(func() *placement.Node {
		clusterMap := s.node.ClusterMap()
		return clusterMap.FindNodeByName(s.collectStatus(ctx, clusterMap, statusQuery{}).Summarize(true).Shards[shard].ReportedBy)
	})
	for {
		go func() {
			location, err := s.node.Router().LocateShard(ctx, shard)
			if failure, isFailure := errors.AsType[*router.Error](err); isFailure && failure.Refusal == command.RefusalRestoring {
				location.Leader = findReporter()
			}
			if location.Leader != nil {
				s.askPresumedLeader(ctx, shard, location.Leader, found)
			}
		}()
		select {
		case status := <-found:
			return status, nil
		case <-time.After(leaderSearchInterval):
		case <-ctx.Done():
			return nil, newError(connect.CodeUnavailable, "node %s finds no leader of shard %d that reaches a write quorum", s.config.Name, shard)
		}
	}
}

// askPresumedLeader offers found the status of leader, if that node leads a write quorum.
func (s *server) askPresumedLeader(ctx context.Context, shard quorum.ShardID, leader *placement.Node, found chan<- *wqkvv1.ShardStatus) {
	// Canceling the call when the search ends would close its connection.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaderSearchTimeout)
	defer cancel()
	message := &wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Shard{Shard: uint32(shard)}, Local: true}
	response, err := s.buildClient(identity.NewTarget(s.node.ClusterMap(), leader)).ShowShard(ctx, connect.NewRequest(message))
	if err == nil && clusterstatus.LeadsQuorum(response.Msg) {
		select {
		case found <- response.Msg:
		default:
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
