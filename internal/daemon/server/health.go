package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/core/engine"
)

// checkStartup returns nil once a rolling restart may move on to the next node. Readiness includes it.
func (s *server) checkStartup(ctx context.Context) error {
	clusterMap, err := s.getMap()
	if err != nil {
		return err
	}
	if s.isRemoved(clusterMap) {
		return errors.New("node was removed from the cluster")
	}
	if err := s.getAddressError(); err != nil {
		return err
	}
	status, err := s.node.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.DiskError != "" {
		return errors.New("the log cannot be flushed")
	}
	if slices.ContainsFunc(status.Shards, func(shard engine.ShardStatus) bool { return shard.Store.IsRestoring }) {
		return errors.New("a restore has not finished")
	}
	// Replicas that join later also recover, which must not take the node out of a load balancer.
	if !s.recovered.Load() && status.AwaitedReplicas > 0 {
		return fmt.Errorf("%d replicas have not arrived", status.AwaitedReplicas)
	}
	if !s.recovered.Load() && slices.ContainsFunc(status.Shards, func(shard engine.ShardStatus) bool { return shard.Recovering }) {
		return errors.New("replicas are recovering")
	}
	if len(status.Shards) > 0 {
		s.recovered.Store(true)
	}
	return nil
}
