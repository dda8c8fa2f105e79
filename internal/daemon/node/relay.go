package node

import (
	"context"
	"net/http"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/grant"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

// relayTimeout is below a client's default timeout, so that it gets a classified result.
const relayTimeout = 2 * time.Second

// turnRelayTimeout exceeds the time for which a leader queues a Turn.
const turnRelayTimeout = 6 * time.Second

func (n *Node) newRouter() *router.Router {
	// Beside its callers' requests, the router carries a credit for each pending transfer of this node's shards.
	return router.New(router.Config{GetMap: n.ClusterMap, Dial: n.dialSession, MaxInFlight: 2 * n.config.Engine.MaxPendingRequests})
}

// dialSession opens a session for the embedded router. Faults apply to every path but the local one.
func (n *Node) dialSession(ctx context.Context, target *placement.Node) (*transport.Conn, error) {
	if target.ID == n.id {
		if n.ctx.Err() != nil {
			return nil, ErrClosed
		}
		client, server := transport.Pipe()
		// The router sends only valid frames, so the session's error is always the close.
		n.startTask(func() { _ = n.serveSession(server, AccessAdmin, grant.Permit{}, nil) })
		return client, nil
	}
	return identity.NewTarget(n.ClusterMap(), n.ApplyAddressHint(target)).DialSession(ctx, n.getDialer(target.ID), http.Header{callerHeader: {n.config.Name}})
}

// relayRequest passes a checked request to the embedded router, whose result covers all of its attempts.
// timeout is the time that the caller has left, or 0.
func (s *session) relayRequest(shard quorum.ShardID, request *command.Command, target replyTarget, timeout time.Duration) {
	n := s.node
	maxTimeout := relayTimeout
	if request.Kind == command.Turn {
		maxTimeout = turnRelayTimeout
	}
	if timeout == 0 || timeout > maxTimeout {
		timeout = maxTimeout
	}
	n.traffic.relayedRequests.Add(1)
	n.router.SubmitRelayed(s.caller, shard, request, time.Now().Add(timeout), func(result *command.Result) {
		s.sendFrame(s.appendResponse(nil, target, result))
	})
}
