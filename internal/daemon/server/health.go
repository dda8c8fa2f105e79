package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/frontend/port"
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
	catchUpError := s.checkCatchUp(ctx, clusterMap, status)
	if catchUpError == nil {
		return nil
	}
	// A replica cannot catch up without its shard's quorum.
	isPartialOutage, err := s.node.IsInPartialOutage(ctx)
	if err == nil && isPartialOutage {
		return fmt.Errorf("%w; %w", catchUpError, port.ErrPartialOutage)
	}
	return catchUpError
}

// checkArchives also covers the replicas that have joined or lost files since checkStartup passed. Only /startupz includes it,
// because their fetches take hours, and must not take the node out of a load balancer.
func (s *server) checkArchives(ctx context.Context) error {
	status, err := s.node.GetStatus(ctx)
	if err != nil {
		return err
	}
	return checkLocalArchives(status, func(quorum.ShardID) bool { return true })
}
