package server

import (
	"context"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/node"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
	"bunting.example/wqkv/internal/monitoring/metrics"
	"bunting.example/wqkv/internal/monitoring/statuspage"
)

// readMetricsState contacts no other node, so a scrape costs the same at any cluster size.
func (s *server) readMetricsState(ctx context.Context) (state *metrics.NodeState, err error) {
	state = &metrics.NodeState{
		Self: s.node.GetID(), ClusterName: s.config.ClusterName, Zone: s.config.Zone,
		GetNodeName: s.getNodeName, Traffic: s.node.GetTraffic(),
		IsReady: s.health.CheckReadiness(ctx) == nil, Buffers: s.port.GetBufferStats(), DroppedLogLineCount: s.config.LogQueue.GetDroppedCount(),
		BinaryVersion: s.config.BinaryVersion, MaxProtocolVersion: s.getMaxVersion(),
	}
	if state.Status, err = s.node.GetStatus(ctx); err != nil {
		return nil, err
	}
	if state.Measurements, err = s.node.GetMeasurements(ctx); err != nil {
		return nil, err
	}
	state.FreeDiskBytes, state.HasFlushMarker = s.node.GetFreeDiskBytes(), s.node.HasFlushMarker()
	state.MemoryLimitBytes, state.MinFreeDiskBytes = s.node.GetResourceLimits()
	state.ArchiveRepairCount = s.node.CountArchiveRepairs()
	state.FailedArchiveJobCount = s.node.CountFailedArchiveJobs()
	if state.Forecast, err = s.node.GetDiskForecast(ctx); err != nil {
		return nil, err
	}
	if clusterMap := s.node.ClusterMap(); clusterMap != nil {
		state.MapVersion, state.ShardCount = clusterMap.Version, len(clusterMap.Shards)
		state.ProtocolVersion = clusterMap.ProtocolVersion
		state.BelowMarginCount = s.countLedShardsBelowMargin(&state.Status, clusterMap.Settings)
		state.CriticalZoneCounts = s.countLedShardsByCriticalZone(&state.Status, clusterMap)
	}
	if s.credential != nil {
		state.CertificateNotAfter = s.credential.GetExpiry()
		state.Grants = s.grants.GetStats()
		state.Connections = new(s.connections.GetStats())
	}
	return state, nil
}

// countLedShardsBelowMargin uses this node's own verdicts, as its planner does.
func (s *server) countLedShardsBelowMargin(status *engine.Status, settings placement.Settings) int {
	isHealthy := map[string]bool{}
	for _, peer := range status.Peers {
		isHealthy[s.getNodeName(peer.Node)] = peer.Verdict.State == health.Healthy
	}
	count := 0
	for _, shard := range status.Shards {
		if shard.IsLeader && clusterstatus.IsBelowMargin(s.convertShardStatus(shard), settings, func(name string) bool { return isHealthy[name] }) {
			count++
		}
	}
	return count
}

// countLedShardsByCriticalZone also uses this node's own verdicts.
func (s *server) countLedShardsByCriticalZone(status *engine.Status, clusterMap *placement.Map) map[string]int {
	counts := map[string]int{}
	zones := map[string]string{}
	isUp := map[string]bool{}
	for _, peer := range status.Peers {
		if member := clusterMap.FindNode(peer.Node); member != nil {
			counts[member.Zone] = 0
			zones[member.Name] = member.Zone
			isUp[member.Name] = peer.Verdict.State != health.Down
		}
	}
	for _, shard := range status.Shards {
		if !shard.IsLeader || !shard.Serving {
			continue
		}
		for _, zone := range clusterstatus.ListCriticalZones(s.convertShardStatus(shard), func(name string) (string, bool) { return zones[name], isUp[name] }) {
			counts[zone]++
		}
	}
	return counts
}

func (s *server) getStatusWithShards(ctx context.Context) (*wqkvv1.ClusterStatus, statuspage.ShardFinder, error) {
	clusterMap := s.node.ClusterMap()
	if clusterMap == nil {
		return nil, nil, node.ErrNotInitialized
	}
	return s.summarizeCluster(ctx, clusterMap, &wqkvv1.GetClusterStatusRequest{IncludeShards: true, IncludeEvents: true, IncludeHotKeys: true}), s.findShardOfKey, nil
}

func (s *server) findShardOfKey(key string) (uint32, error) {
	shard, err := s.resolveShard(&wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Key{Key: key}}, true, true)
	return uint32(shard), err
}
