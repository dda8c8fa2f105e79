package server

import (
	"context"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/archive"
)

// ReadArchiveFile needs no replica: a node serves a file for as long as it is on its disk.
func (s *server) ReadArchiveFile(
	ctx context.Context, request *connect.Request[wqkvv1.ReadArchiveFileRequest], stream *connect.ServerStream[wqkvv1.ArchiveFilePart],
) error {
	shard, err := s.validateShard(request.Msg.Shard)
	if err != nil {
		return err
	}
	if len(request.Msg.Name) != len(archive.Name{}) {
		return newError(connect.CodeInvalidArgument, "name has %d bytes, expected a SHA-256", len(request.Msg.Name))
	}
	data := s.node.GetArchiveData(shard, archive.Name(request.Msg.Name))
	buffer := make([]byte, exportMessageBytes)
	for offset := int64(0); ; offset += exportMessageBytes {
		byteCount, readErr := data.ReadAt(buffer, offset)
		if _, ok := errors.AsType[*archive.DamageError](readErr); ok {
			return newError(connect.CodeNotFound, "shard %d: %v", shard, readErr)
		}
		if readErr != nil && !errors.Is(readErr, io.EOF) {
			// A shortage of descriptors or memory must not make a salvage omit an intact file.
			return newError(connect.CodeUnavailable, "shard %d: %v", shard, readErr)
		}
		s.node.WaitForExportBudget(ctx, time.Duration(byteCount)*fileByteCost)
		if err := stream.Send(&wqkvv1.ArchiveFilePart{Content: buffer[:byteCount]}); err != nil || readErr != nil {
			return err
		}
	}
}
