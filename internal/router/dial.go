package router

import (
	"context"
	"fmt"
	"net"
	"net/http"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/poll"
	"bunting.example/wqkv/internal/network/transport"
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
	dialer := r.config.Dialer
	dialer.Wrap = func(socket net.Conn) net.Conn {
		socket = poll.WrapConn(socket)
		if r.config.Dialer.Wrap != nil {
			return r.config.Dialer.Wrap(socket)
		}
		return socket
	}
	return identity.NewTarget(r.GetMap(), node).DialSession(ctx, dialer, http.Header{})
}

// CountAnswers returns how many attempts the nodes have answered with a result or with their overload.
func (r *Router) CountAnswers() uint64 { return r.core.CountAnswers() }
