package server

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router"
)

type exportStream = connect.ServerStream[wqkvv1.ExportShardResponse]

func (s *server) ExportShard(ctx context.Context, request *connect.Request[wqkvv1.ExportShardRequest], stream *exportStream) error {
	shard, err := s.validateShard(request.Msg.Shard)
	if err != nil {
		return err
	}
	appliedIndex, snapshot, err := s.captureCurrentShard(ctx, shard)
	switch {
	case err == nil:
		defer snapshot.Release()
		return sendSnapshot(stream, appliedIndex, snapshot)
	case request.Msg.Local:
		return newError(connect.CodeUnavailable, "shard %d: %v", shard, err)
	}
	return s.relayExport(ctx, shard, stream)
}

// captureCurrentShard returns local state that holds every write acknowledged before the call.
// A Scan is the barrier: unlike a Get, it waits for the unapplied writes of every key.
func (s *server) captureCurrentShard(ctx context.Context, shard quorum.ShardID) (uint64, *kv.Snapshot, error) {
	ctx, cancel := shortenDeadline(ctx, s.config.RequestTimeout)
	defer cancel()
	result, err := s.node.SubmitLocal(ctx, shard, &command.Command{Kind: command.Scan, Limit: 1})
	if err != nil {
		return 0, nil, err
	}
	if !result.Status.IsDefinite() {
		return 0, nil, &router.Error{Status: result.Status, Message: result.Message}
	}
	return s.node.CaptureShard(ctx, shard)
}

// sendSnapshot serves the backup command of the first release, which would drop all but the keys.
func sendSnapshot(stream *exportStream, appliedIndex uint64, snapshot *kv.Snapshot) error {
	hasPayments := len(snapshot.GetLinks()) > 0
	for range snapshot.IterateRecords {
		hasPayments = true
		break
	}
	if hasPayments {
		return newError(connect.CodeFailedPrecondition, "the shard has transfers, holds or idempotency keys, which this call omits; make the backup with the current wqkv")
	}
	writer := newPartWriter(appliedIndex, snapshot, func(part *wqkvv1.ShardPart) error {
		return stream.Send(&wqkvv1.ExportShardResponse{AppliedIndex: part.AppliedIndex, Entries: part.Entries, MaxVersion: part.MaxVersion, RequestHorizonMs: part.RequestHorizonMs})
	})
	writer.writeEntries(nil)
	return writer.sendPart()
}

func (s *server) relayExport(ctx context.Context, shard quorum.ShardID, stream *exportStream) error {
	leader, err := s.connectToLeader(ctx, shard)
	if err != nil {
		return err
	}
	source, err := leader.ExportShard(ctx, connect.NewRequest(&wqkvv1.ExportShardRequest{Shard: uint32(shard), Local: true}))
	if err != nil {
		return annotateError(err, "export from the leader")
	}
	defer source.Close()
	for source.Receive() {
		if err := stream.Send(source.Msg()); err != nil {
			return err
		}
	}
	if err := source.Err(); err != nil {
		return annotateError(err, "export from the leader")
	}
	return nil
}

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
		appliedIndex, snapshot, err := s.node.CaptureShard(ctx, shard.Shard)
		if errors.Is(err, engine.ErrNoReplica) {
			continue
		} else if err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
		response.Digests = append(response.Digests, &wqkvv1.ShardDigest{Shard: uint32(shard.Shard), AppliedIndex: appliedIndex, Digest: snapshot.Digest()})
		snapshot.Release()
	}
	return connect.NewResponse(response), nil
}
