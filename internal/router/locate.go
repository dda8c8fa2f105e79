package router

import (
	"context"
	"fmt"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router/core"
)

// Location says where a shard was served a moment ago, for calls that do not use the framed protocol.
type Location struct {
	// Reader is a responsive replica that reached a read quorum.
	Reader *placement.Node
	// Leader is the leader that Reader named, or else Reader.
	Leader *placement.Node
}

// LocateShard finds the replicas of shard by routing a read to it. The error is an *Error.
func (r *Router) LocateShard(ctx context.Context, shard quorum.ShardID) (Location, error) {
	if _, err := r.LoadMap(ctx); err != nil {
		return Location{}, err
	}
	var responder quorum.NodeID
	result, err := r.do(ctx, shard, command.BuildProbe(), core.Options{Responder: &responder})
	if err != nil {
		return Location{}, err
	}
	clusterMap := r.GetMap()
	location := Location{Reader: clusterMap.FindNode(responder), Leader: clusterMap.FindNode(result.Leader)}
	if location.Reader == nil {
		return Location{}, &Error{Status: command.StatusUnavailable, Message: fmt.Sprintf("node %d left the cluster map", responder)}
	}
	if location.Leader == nil {
		location.Leader = location.Reader
	}
	return location, nil
}
