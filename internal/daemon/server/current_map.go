package server

// The local map can be old, and that of a removed node stays so; node/newest_map.go says why. A call that changes
// anything therefore decides from the committed map, through changeMap, or from getCurrentMap if it must work without a quorum.

import (
	"context"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
)

// checkOwnMembership fails if clusterMap has this node as removed.
func (s *server) checkOwnMembership(clusterMap *placement.Map) error {
	if isRemovedID(clusterMap, s.node.GetID()) {
		return newError(connect.CodeUnavailable, "node %s %s", s.config.Name, identity.RemovedNodeMessage)
	}
	return nil
}

// getCurrentMap adopts and returns the committed map or, if the peers answer sooner, the newest of theirs.
// It fails on a removed node.
func (s *server) getCurrentMap(ctx context.Context) (*placement.Map, error) {
	local, err := s.getMap()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan *placement.Map, 2)
	go func() { found <- s.node.FindNewestMap(ctx, local) }()
	go func() {
		if committed, _, err := s.readCommittedMap(ctx); err == nil {
			found <- committed
		}
	}()
	newest := <-found
	if err := ctx.Err(); err != nil {
		return nil, newError(connect.CodeUnavailable, "ask the peers for a newer cluster map: %w", err)
	}
	return s.adoptAsMember(newest)
}

// getCommittedMap is getCurrentMap for a call that must not miss any node, and so needs the system shard.
func (s *server) getCommittedMap(ctx context.Context) (*placement.Map, error) {
	committed, _, err := s.readCommittedMap(ctx)
	if err != nil {
		return nil, err
	}
	return s.adoptAsMember(committed)
}

// adoptAsMember returns the local map, once that is at least as new as next. Requests are forwarded by the local map.
func (s *server) adoptAsMember(next *placement.Map) (*placement.Map, error) {
	if err := s.checkOwnMembership(next); err != nil {
		return nil, err
	}
	if next.Version > s.node.ClusterMap().Version {
		if err := s.node.AdoptMap(next); err != nil {
			return nil, newError(connect.CodeUnavailable, "node %s cannot adopt cluster map %d, so ask another node: %w", s.config.Name, next.Version, err)
		}
	}
	return s.node.ClusterMap(), nil
}
