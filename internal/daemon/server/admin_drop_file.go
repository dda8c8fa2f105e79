package server

import (
	"context"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/frontend/dataapi"
)

// fileCheckTimeout lets a node read a merged file, and leaves the rest of a command's default timeout for the drop.
const fileCheckTimeout = 5 * time.Second

func parseFileName(text string) (archive.Name, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(archive.Name{}) {
		return archive.Name{}, newError(connect.CodeInvalidArgument, "name is %.128q, expected the 64 hexadecimal digits that `wqkv status` shows", text)
	}
	return archive.Name(decoded), nil
}

func (s *server) CheckArchiveFile(ctx context.Context, request *connect.Request[wqkvv1.CheckArchiveFileRequest]) (*connect.Response[wqkvv1.ArchiveFileCopy], error) {
	if !s.isLocal(request.Msg.Node) {
		return forwardRequest(ctx, s, request.Msg.Node, wqkvv1connect.AdminClient.CheckArchiveFile, request)
	}
	name, err := parseFileName(request.Msg.Name)
	if err != nil {
		return nil, err
	}
	found, err := s.node.SearchArchiveFile(ctx, name)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	response := &wqkvv1.ArchiveFileCopy{Intact: found.IsIntact}
	if found.Descriptor != nil {
		response.Listed = true
		response.Shard = uint32(found.Shard)
		response.RecordCount = uint64(found.Dropped.RecordCount)
		response.SentBefore = timestamppb.New(time.Unix(int64(found.Dropped.MaxTime)+1, 0))
		response.IsHistory = found.Descriptor.Kind == archive.HistoryKind
	}
	return connect.NewResponse(response), nil
}

func (s *server) DropArchiveFile(ctx context.Context, request *connect.Request[wqkvv1.DropArchiveFileRequest]) (*connect.Response[wqkvv1.DropArchiveFileResponse], error) {
	name, err := parseFileName(request.Msg.Name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := shortenDeadline(ctx, actionTimeout)
	defer cancel()
	file, err := s.findLostFile(ctx, name)
	if err != nil {
		return nil, err
	}
	response := &wqkvv1.DropArchiveFileResponse{Shard: file.Shard, RecordCount: file.RecordCount, SentBefore: file.SentBefore, IsHistory: file.IsHistory}
	if !request.Msg.Confirm {
		return connect.NewResponse(response), nil
	}
	now, err := s.node.WaitForTimeBounds(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	if !file.IsHistory {
		// The horizon must cover the present, and never falls.
		if err := now.CheckAgreement(); err != nil {
			return nil, newError(connect.CodeFailedPrecondition, "%v; the shard would refuse writes until the latest of them, so correct the clocks first", err)
		}
		_, err = s.changeSettings(ctx, func(current *placement.Map) (*placement.Map, error) { return current.RequireFirstSend(), nil })
		if err != nil {
			return nil, annotateError(err, "set require_first_sent_at")
		}
	}
	drop := command.DropFileArguments{Name: name, UnixMs: now.LatestMs}.BuildCommand()
	// A rejection means that the catalog no longer lists the file, as after a resend of this entry.
	if _, err := s.node.Router().DoOnShard(ctx, quorum.ShardID(file.Shard), &drop); err != nil {
		return nil, annotateError(dataapi.ConvertRouterError(err), "drop the file")
	}
	s.config.Logger.Warn("an operator dropped an archive file", "shard", file.Shard, "name", name.String(), "records", file.RecordCount)
	response.Dropped = true
	return connect.NewResponse(response), nil
}

// findLostFile describes the file called name. It fails unless every node has shown that it has no good copy,
// or is silent and being removed.
func (s *server) findLostFile(ctx context.Context, name archive.Name) (*wqkvv1.ArchiveFileCopy, error) {
	clusterMap, err := s.getCommittedMap(ctx)
	if err != nil {
		return nil, err
	}
	nodes := listCurrentNodes(clusterMap)
	copies, callErrors := callEach(ctx, nodes, fileCheckTimeout, func(ctx context.Context, target placement.Node) (*wqkvv1.ArchiveFileCopy, error) {
		response, err := s.CheckArchiveFile(ctx, connect.NewRequest(&wqkvv1.CheckArchiveFileRequest{Node: target.Name, Name: name.String()}))
		if err != nil {
			return nil, err
		}
		return response.Msg, nil
	})
	if index := slices.IndexFunc(copies, (*wqkvv1.ArchiveFileCopy).GetIntact); index >= 0 {
		return nil, newError(connect.CodeFailedPrecondition, "node %s has a good copy of the file, which the other replicas fetch", nodes[index].Name)
	}
	index := slices.IndexFunc(copies, (*wqkvv1.ArchiveFileCopy).GetListed)
	if index < 0 {
		return nil, newError(connect.CodeFailedPrecondition, "no node that answered lists the file: it was dropped or merged, or its name is wrong")
	}
	// A replica that is down for long is rebuilt on any other node, so neither the map nor the vote table says who had the file.
	var silentNames []string
	for index, target := range nodes {
		// The removal of a node ends only once its shards have all files, so it cannot precede the drop.
		if callErrors[index] != nil && target.State != placement.Draining {
			silentNames = append(silentNames, target.Name)
		}
	}
	if len(silentNames) > 0 {
		return nil, newError(connect.CodeFailedPrecondition, "%s may have a good copy of the file, and did not check it (%v); "+
			"start these nodes, or if their disks are lost, run `wqkv node remove` or `wqkv node replace` with --no-wait for each", strings.Join(silentNames, ", "), joinErrors(callErrors))
	}
	return copies[index], nil
}
