package server

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/engine"
)

func (s *server) GetShardDigests(ctx context.Context, request *connect.Request[wqkvv1.GetShardDigestsRequest]) (*connect.Response[wqkvv1.GetShardDigestsResponse], error) {
	if !s.isLocal(request.Msg.Node) {
		return forwardRequest(ctx, s, request.Msg.Node, wqkvv1connect.AdminClient.GetShardDigests, request)
	}
	status, err := s.node.GetStatus(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	response := &wqkvv1.GetShardDigestsResponse{}
	for _, shard := range status.Shards {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		appliedIndex, view, err := s.node.OpenView(ctx, shard.Shard)
		if errors.Is(err, engine.ErrNoReplica) {
			continue
		} else if err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
		response.Digests = append(response.Digests, &wqkvv1.ShardDigest{Shard: uint32(shard.Shard), AppliedIndex: appliedIndex, Digest: view.Digest()})
		view.Release()
	}
	return connect.NewResponse(response), nil
}
