package router

import (
	"context"
	"fmt"

	"bunting.example/wqkv/internal/placement"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/transport"
	"bunting.example/wqkv/internal/wire"
)

// dialNode opens a framed connection to the node id, at its address in the current map.
func (r *Router) dialNode(id quorum.NodeID) (*transport.Conn, error) {
	node := r.GetMap().FindNode(id)
	if node == nil {
		r.requestMapRefresh(urgentRefreshInterval)
		return nil, fmt.Errorf("node %d is not in the cluster map", id)
	}
	if node.State == placement.Removed {
		return nil, fmt.Errorf("node %s was removed from the cluster", node.Name)
	}
	ctx, cancel := context.WithTimeout(r.ctx, dialTimeout)
	defer cancel()
	if r.config.Dial != nil {
		return r.config.Dial(ctx, node)
	}
	stream, header, err := r.config.Dialer.Dial(ctx, node.Address, wire.SessionPath, nil)
	if err != nil {
		return nil, fmt.Errorf("connect to node %s: %w", node.Name, err)
	}
	if name := header.Get(wire.NodeHeader); name != node.Name {
		stream.Close()
		return nil, fmt.Errorf("address %s belongs to node %q; expected %q", node.Address, name, node.Name)
	}
	return stream, nil
}
