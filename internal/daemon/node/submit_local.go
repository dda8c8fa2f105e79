package node

import (
	"bytes"
	"context"
	"slices"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// resultChannel is the responder of SubmitLocal.
type resultChannel chan command.Result

func (c resultChannel) deliverResult(_ *eventLoop, _ replyTarget, result *command.Result) {
	owned := *result
	owned.Value, owned.Members = bytes.Clone(result.Value), slices.Clone(result.Members)
	c <- owned
}

// SubmitLocal runs cmd on this node's replica with admin access and no routing or retry.
// A refusal or redirect is a result; after an error, a write may still take effect.
func (n *Node) SubmitLocal(ctx context.Context, shard quorum.ShardID, cmd *command.Command) (command.Result, error) {
	request := command.SessionRequest{Shard: shard, Body: cmd.AppendTo(nil)}
	var decoded command.Command
	checked, refusal := checkRequest(&request, &decoded, AccessAdmin, n.ClusterMap())
	if refusal != nil {
		return *refusal, nil
	}
	results := make(resultChannel, 1)
	checked.responder = results
	if !n.inbox.pushRequests([]clientRequest{checked}, request.Body) {
		return *overloadResult, nil
	}
	select {
	case result := <-results:
		return result, nil
	case <-n.loop.stopped:
		return command.Result{}, ErrClosed
	case <-ctx.Done():
		return command.Result{}, ctx.Err()
	}
}
