package node

import (
	"context"
	"net/http"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
)

const (
	maxRelayedRequests = 4096
	// relayTimeout is below a client's default timeout, so that it gets a classified result.
	relayTimeout = 2 * time.Second
)

var relayLimitResult = &command.Result{Status: command.StatusExhausted, Refusal: command.RefusalOverload, Message: "node is overloaded: too many relayed requests are in flight"}

func (n *Node) newRouter() *router.Router {
	return router.New(router.Config{GetMap: n.ClusterMap, Dial: n.dialSession})
}

// dialSession opens a session for the embedded router. Faults apply to every path but the local one.
func (n *Node) dialSession(ctx context.Context, target *placement.Node) (*transport.Conn, error) {
	if target.ID == n.id {
		if n.ctx.Err() != nil {
			return nil, ErrClosed
		}
		client, server := transport.Pipe()
		// The router sends only valid frames, so the session's error is always the close.
		n.startTask(func() { _ = n.serveSession(server, AccessAdmin) })
		return client, nil
	}
	return identity.NewTarget(n.ClusterMap(), target).DialSession(ctx, n.getDialer(target.ID), http.Header{callerHeader: {n.config.Name}})
}

// relayRequest passes a checked request to the embedded router, whose result covers all
// of its attempts. It returns a result only if the request is refused.
func (s *session) relayRequest(shard quorum.ShardID, request *command.Command, target replyTarget) *command.Result {
	n := s.node
	if n.relayCount.Add(1) > maxRelayedRequests {
		n.relayCount.Add(-1)
		n.traffic.overloadRefusals.Add(1)
		return relayLimitResult
	}
	n.traffic.relayedRequests.Add(1)
	n.router.SubmitRelayed(shard, request, time.Now().Add(relayTimeout), func(result *command.Result) {
		n.relayCount.Add(-1)
		s.sendFrame(s.appendResponse(nil, target, result))
	})
	return nil
}
