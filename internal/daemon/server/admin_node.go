package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/network/nodedeadline"
)

func (s *server) GetNodeInfo(context.Context, *connect.Request[wqkvv1.GetNodeInfoRequest]) (*connect.Response[wqkvv1.NodeInfo], error) {
	return connect.NewResponse(s.buildNodeInfo(s.node.ClusterMap())), nil
}

// buildProcessInfo returns the fields that need no open node.
func (c *Config) buildProcessInfo(bootID uint64, maxVersion protocol.Version) *wqkvv1.NodeInfo {
	return &wqkvv1.NodeInfo{
		Name: c.Name, Zone: c.Zone, Machine: c.Machine, Capacity: uint32(c.Capacity),
		BootId: bootID, ClusterName: c.ClusterName, CpuCount: uint32(runtime.NumCPU()), AdvertiseAddress: c.AdvertiseAddress,
		BinaryVersion: c.BinaryVersion, MaxProtocolVersion: uint32(maxVersion), UnixMs: time.Now().UnixMilli(),
		UptimeNs: nodedeadline.ReadUptimeNs(),
	}
}

func (s *server) buildNodeInfo(clusterMap *placement.Map) *wqkvv1.NodeInfo {
	info := s.config.buildProcessInfo(s.node.BootID(), s.getMaxVersion())
	info.LogDamaged = s.node.HasLogDamage()
	if clusterMap != nil {
		info.Initialized, info.ClusterId = true, clusterMap.ClusterID
		info.NodeId = uint64(s.node.GetID())
		info.MapVersion, info.ShardCount = clusterMap.Version, uint32(clusterMap.CountDataShards())
	}
	return info
}

func (s *server) GetNodeStatus(ctx context.Context, request *connect.Request[wqkvv1.GetNodeStatusRequest]) (*connect.Response[wqkvv1.NodeStatus], error) {
	if !s.isLocal(request.Msg.Node) {
		response, err := forwardRequest(ctx, s, request.Msg.Node, wqkvv1connect.AdminClient.GetNodeStatus, request)
		if err == nil {
			response.Msg.HotKeys = filterHotKeys(ctx, response.Msg.HotKeys) // that node saw this one's certificate
		}
		return response, err
	}
	// The map is read first, so the engine's status is at least as new as the reported map version.
	clusterMap := s.node.ClusterMap()
	status, err := s.node.GetStatus(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	response := &wqkvv1.NodeStatus{
		Info:            s.buildNodeInfo(clusterMap),
		ReplicaCount:    uint32(len(status.Shards)),
		PendingRequests: uint32(status.PendingRequests),
		LogBytes:        uint64(status.LogBytes),
		DiskError:       status.DiskError,
		AwaitsWitnesses: status.AwaitsWitnesses,
		ResourceLimit:   status.ResourceLimit,
		Counters:        convertCounters(status.Counters),
	}
	maps.Copy(response.Counters, status.ReasonCounters)
	maps.Copy(response.Counters, convertLookupCounters(status.Lookups.Counters))
	for _, shard := range status.Shards {
		if shard.Recovering {
			response.RecoveringCount++
		}
		if shard.LostState {
			response.LostStateCount++
		}
		if shard.HaltReason != "" {
			response.HaltedCount++
			response.HaltReason = fmt.Sprintf("shard %d: %s", shard.Shard, shard.HaltReason)
		}
		for _, voter := range shard.AwaitedVoters {
			if name := s.getNodeName(voter); !slices.Contains(response.AwaitedVoters, name) {
				response.AwaitedVoters = append(response.AwaitedVoters, name)
			}
		}
		if shard.IsLeader || !request.Msg.LeadersOnly {
			response.Shards = append(response.Shards, s.convertShardStatus(shard))
		}
	}
	for _, peer := range status.Peers {
		if peer.Verdict.IsSettling() { // its frames arrive, so to an operator it is not down
			peer.Verdict.State = health.Slow
		}
		response.Peers = append(response.Peers, &wqkvv1.PeerHealth{
			Node: s.getNodeName(peer.Node), Health: peer.Verdict.State.String(), Cause: peer.Verdict.Cause, Probation: peer.Verdict.Probation,
			RoundTripMs: 1000 * peer.Verdict.RoundTrip.Seconds(), FlushMs: 1000 * peer.Verdict.Flush.Seconds(), FaultySeconds: peer.FaultDuration.Seconds(),
			ProbationSeconds: peer.RemainingProbation.Seconds(),
		})
	}
	for _, suppression := range status.Suppressions {
		response.Suppressions = append(response.Suppressions, &wqkvv1.Suppression{
			Change: suppression.Change, Node: s.getNodeName(suppression.Node), Shards: []uint32{uint32(suppression.Shard)}, Seconds: suppression.Remaining.Seconds(),
		})
	}
	for _, blocked := range status.BlockedMoves {
		response.BlockedMoves = append(response.BlockedMoves, &wqkvv1.BlockedMove{Node: s.getNodeName(blocked.Node), Reason: blocked.Reason, Shards: []uint32{uint32(blocked.Shard)}})
	}
	if err := s.addArchiveStatus(ctx, response, status.Shards); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	if err := s.addActivity(ctx, response, int(request.Msg.EventLimit)); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	if request.Msg.IncludeHotKeys {
		if err := s.addHotKeys(ctx, response); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
	}
	return connect.NewResponse(response), nil
}

func convertCounters(counters engine.Counters) map[string]uint64 {
	return map[string]uint64{
		"reads": counters.Reads, "writes": counters.Writes, "refusals": counters.Refusals,
		"frames_sent": counters.FramesSent, "frames_received": counters.FramesReceived,
		"flushes": counters.Flushes, "flushed_bytes": counters.FlushedBytes, "checkpoints": counters.Checkpoints,
		"elections": counters.Elections, "transfers": counters.Handovers, "reweights": counters.Reweights,
		"probes": counters.Probes, "stalls": counters.Stalls, "takeover_polls": counters.TakeoverPolls, "takeovers": counters.Takeovers,
		"read_rounds": counters.ReadRounds, "hedges": counters.Hedges,
		"snapshots_sent": counters.StateCopiesSent, "snapshots_installed": counters.StateCopiesInstalled,
	}
}

func (s *server) ClearLostState(ctx context.Context, request *connect.Request[wqkvv1.ClearLostStateRequest]) (*connect.Response[wqkvv1.ClearLostStateResponse], error) {
	ctx, cancel, err := nodedeadline.ApplyDeadline(ctx, request, s.node.BootID())
	if err != nil {
		return nil, err
	}
	defer cancel()
	switch name := request.Msg.Node; {
	case request.Msg.AllNodes && name != "":
		return nil, newError(connect.CodeInvalidArgument, "node and all_nodes are mutually exclusive")
	case request.Msg.AllNodes:
		return s.clearAllLostState(ctx, request.Msg.AcceptDamage)
	case !s.isLocal(name):
		return forwardDeclaration(ctx, s, name, wqkvv1connect.AdminClient.ClearLostState, request)
	}
	if !request.Msg.AcceptDamage && request.Header().Get(replicasCheckedHeader) == "" {
		awaitWitnesses(ctx, func() bool {
			status, err := s.node.GetStatus(ctx)
			return err == nil && status.AwaitsWitnesses && slices.ContainsFunc(status.Shards, func(shard engine.ShardStatus) bool { return shard.LostState })
		})
		if err := s.checkOwnArchives(ctx); err != nil {
			return nil, err
		}
	}
	if request.Msg.AcceptDamage {
		if err := s.acceptLocalDamage(ctx, request.Header().Get(replicasCheckedHeader) != ""); err != nil {
			return nil, err
		}
	} else if err := s.node.ClearLostState(ctx, node.AcceptNoLoss); errors.Is(err, node.ErrDamagedLog) {
		return nil, newError(connect.CodeFailedPrecondition,
			"node %s: %w; let it recover from intact peers, or copy the directory again, or pass --accept-damage to accept the loss", s.config.Name, err)
	} else if err != nil {
		return nil, connect.NewError(connect.CodeUnknown, err)
	}
	s.config.Logger.Warn("lost-state marks cleared by an operator")
	return connect.NewResponse(&wqkvv1.ClearLostStateResponse{Nodes: []string{s.config.Name}}), nil
}

func (s *server) clearAllLostState(ctx context.Context, acceptsDamage bool) (*connect.Response[wqkvv1.ClearLostStateResponse], error) {
	clusterMap, err := s.getCurrentMap(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.checkAllCanClear(ctx, clusterMap, acceptsDamage); err != nil {
		return nil, annotateError(err, "no node was cleared")
	}
	names, callErrors := callEach(ctx, listCurrentNodes(clusterMap), actionTimeout, func(ctx context.Context, target placement.Node) (string, error) {
		request := connect.NewRequest(&wqkvv1.ClearLostStateRequest{Node: target.Name, AcceptDamage: acceptsDamage})
		request.Header().Set(replicasCheckedHeader, "true")
		_, err := s.ClearLostState(ctx, request)
		return target.Name, err
	})
	if err := joinErrors(callErrors); err != nil {
		return nil, err
	}
	return connect.NewResponse(&wqkvv1.ClearLostStateResponse{Nodes: names}), nil
}
