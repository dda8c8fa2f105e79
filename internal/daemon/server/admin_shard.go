package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/node"
)

const reweightTimeout = 8 * time.Second

type shardResponse = connect.Response[wqkvv1.ShardStatus]

// shardTarget is a request that selects a shard by key or by ID.
type shardTarget interface {
	GetKey() string
	GetShard() uint32
}

func (s *server) resolveShard(target shardTarget, isSet, isKey bool) (quorum.ShardID, error) {
	if !isSet {
		return 0, newError(connect.CodeInvalidArgument, "one of key and shard is required")
	}
	if !isKey {
		return s.validateShard(target.GetShard())
	}
	read := command.Command{Kind: command.Get, Key: []byte(target.GetKey())}
	if err := read.Validate(0); err != nil {
		return 0, connect.NewError(connect.CodeInvalidArgument, err)
	}
	clusterMap, err := s.getMap()
	if err != nil {
		return 0, err
	}
	return clusterMap.FindShard(command.HashKey(read.Key)), nil
}

func (s *server) validateShard(shard uint32) (quorum.ShardID, error) {
	clusterMap, err := s.getMap()
	if err != nil {
		return 0, err
	}
	if int(shard) >= len(clusterMap.Shards) {
		return 0, newError(connect.CodeInvalidArgument, "shard is %d, expected 0 to %d", shard, clusterMap.CountDataShards())
	}
	return quorum.ShardID(shard), nil
}

func (s *server) convertShardStatus(status engine.ShardStatus) *wqkvv1.ShardStatus {
	converted := &wqkvv1.ShardStatus{
		Shard: uint32(status.Shard), Epoch: status.Table.Epoch, Leader: s.getNodeName(status.Leader),
		ReadThreshold: uint32(status.Table.ReadThreshold), WriteThreshold: uint32(status.Table.WriteThreshold),
		Reason: status.Reason, Manual: status.Manual, Changing: status.Changing, Serving: status.Serving && !status.Store.IsRestoring,
		Term: status.Term, CommitIndex: status.CommitIndex, AppliedIndex: status.AppliedIndex,
		LastTerm: status.Last.Term, LastIndex: status.Last.Index, Halted: status.HaltReason != "",
		KeyCount: uint64(status.Store.KeyCount), Recovering: status.Recovering, LostState: status.LostState,
		Members: s.convertMembers(status.Table), PreviousMembers: s.convertMembers(status.PreviousTable),
		Restoring: status.Store.IsRestoring, LeadsQuorum: status.Serving, PreviousWriteThreshold: uint32(status.PreviousTable.WriteThreshold),
		Archive: convertArchiveStatus(&status.Archive), LacksArchiveCopies: status.Archive.LacksCopies, ResourceLimit: status.ResourceLimit,
		SettingsPending: status.HasPendingSettings, ArchiveTaskFailing: status.Archive.HasFailingTask,
		IncompleteMembers: s.convertIncompleteMembers(status.Archive.IncompleteMembers), ListingArchive: status.Archive.IsListing,
		HasWorkingArchiveCopies: status.Archive.HasWorkingCopies,
	}
	for _, id := range status.Archive.NeededNodes {
		converted.NeededFormerMembers = append(converted.NeededFormerMembers, s.getNodeName(id))
	}
	if stats := status.Store.Payments; stats != (kv.PaymentStats{}) {
		converted.Payments = &wqkvv1.PaymentStatus{
			HoldCount: stats.HoldCount, HeldAmount: stats.HeldAmount, DeferredRefundCount: stats.DeferredRefundCount,
			TransitCount: stats.TransitCount, TransitAmount: stats.TransitAmount, StalledCount: int64(status.StalledTransferCount),
			StoppedLinkCount:       stats.StoppedLinkCount,
			IdempotencyRecordCount: stats.IdempotencyCount,
		}
	}
	for _, id := range listReadyMembers(status.Ready, status.Archive.IncompleteMembers) {
		converted.Ready = append(converted.Ready, s.getNodeName(id))
	}
	return converted
}

// listReadyMembers omits the members that are fetching the archive. The `status --check` of commit ef65440 knows no other
// field for that, and a node cannot refuse it, since it sends no version.
func listReadyMembers(caughtUp []quorum.NodeID, incomplete []filesync.IncompleteMember) []quorum.NodeID {
	return slices.DeleteFunc(slices.Clone(caughtUp), func(id quorum.NodeID) bool {
		return slices.ContainsFunc(incomplete, func(member filesync.IncompleteMember) bool { return member.Node == id && member.IsFetching })
	})
}

func (s *server) convertMembers(table quorum.Table) (members []*wqkvv1.Member) {
	for _, member := range table.Members {
		members = append(members, &wqkvv1.Member{Node: s.getNodeName(member.Node), Votes: uint32(member.Votes)})
	}
	return members
}

func (s *server) ShowShard(ctx context.Context, request *connect.Request[wqkvv1.ShowShardRequest]) (*shardResponse, error) {
	_, isKey := request.Msg.Target.(*wqkvv1.ShowShardRequest_Key)
	shard, err := s.resolveShard(request.Msg, request.Msg.Target != nil, isKey)
	if err != nil {
		return nil, err
	}
	getStatus := s.findLeader
	if request.Msg.Local {
		getStatus = s.getLocalShard
	}
	status, err := getStatus(ctx, shard)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(status), nil
}

func (s *server) getLocalShard(ctx context.Context, shard quorum.ShardID) (*wqkvv1.ShardStatus, error) {
	status, err := s.node.GetShardStatus(ctx, shard)
	if err != nil {
		return nil, newError(connect.CodeUnavailable, "shard %d: %v", shard, err)
	}
	return s.convertShardStatus(status), nil
}

func (s *server) Reweight(ctx context.Context, request *connect.Request[wqkvv1.ReweightRequest]) (*shardResponse, error) {
	_, isKey := request.Msg.Target.(*wqkvv1.ReweightRequest_Key)
	shard, err := s.resolveShard(request.Msg, request.Msg.Target != nil, isKey)
	if err != nil {
		return nil, err
	}
	members, err := s.parseMembers(request.Msg.Members)
	if err != nil {
		return nil, err
	}
	ctx, cancel := shortenDeadline(ctx, reweightTimeout)
	defer cancel()
	if request.Msg.Local {
		return s.reweightLocally(ctx, shard, members)
	}
	message := &wqkvv1.ReweightRequest{Target: &wqkvv1.ReweightRequest_Shard{Shard: uint32(shard)}, Members: request.Msg.Members, Local: true}
	var refusal error
	for trying := true; trying; trying = timeutil.Sleep(ctx, retryInterval) {
		leader, err := s.connectToLeader(ctx, shard)
		if err != nil && refusal == nil {
			return nil, err
		} else if err != nil {
			break
		}
		response, err := leader.Reweight(ctx, connect.NewRequest(message))
		switch {
		case err == nil:
			return connect.NewResponse(response.Msg), nil
		case connect.CodeOf(err) == connect.CodeInvalidArgument:
			return nil, connect.NewError(connect.CodeInvalidArgument, errors.Unwrap(err))
		case refusal == nil || ctx.Err() == nil:
			refusal = err
		}
	}
	return nil, newError(connect.CodeUnknown, "the change of shard %d was not confirmed; check `wqkv shard show`: %v", shard, refusal)
}

func (s *server) parseMembers(messages []*wqkvv1.Member) ([]quorum.Member, error) {
	if len(messages) == 0 || len(messages) > quorum.MaxMembers {
		return nil, newError(connect.CodeInvalidArgument, "members has %d entries, expected 1 to %d", len(messages), quorum.MaxMembers)
	}
	var members []quorum.Member
	for _, message := range messages {
		id, err := s.resolveNodeName(message.Node)
		if err != nil {
			return nil, err
		}
		members = append(members, quorum.Member{Node: id, Votes: int(message.Votes)})
	}
	return members, nil
}

// retryableReweightErrors are all the errors of node.Reweight that do not mean a forbidden table.
var retryableReweightErrors = []error{
	engine.ErrNoReplica, engine.ErrNotLeader, engine.ErrBusy, node.ErrClosed, context.Canceled, context.DeadlineExceeded,
}

func (s *server) reweightLocally(ctx context.Context, shard quorum.ShardID, members []quorum.Member) (*shardResponse, error) {
	if err := s.node.Reweight(ctx, shard, members); err != nil {
		if slices.ContainsFunc(retryableReweightErrors, func(target error) bool { return errors.Is(err, target) }) {
			return nil, newError(connect.CodeAborted, "%v", err)
		}
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	status, err := s.getLocalShard(ctx, shard)
	if err != nil {
		// The change removed this node's replica.
		if status, err = s.findLeader(ctx, shard); err != nil {
			return nil, err
		}
	}
	return connect.NewResponse(status), nil
}
