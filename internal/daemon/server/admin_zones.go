package server

import (
	"context"
	"fmt"
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
)

const allowCriticalZonesHint = "or accept it with --allow-critical-zones (allow_critical_zones)"

func describeExposure(exposure planner.ZoneExposure, clusterMap *placement.Map) string {
	return fmt.Sprintf("%d of %d shards would not survive the loss of one zone (critical zones: %q)", exposure.ShardCount, len(clusterMap.Shards), exposure.CriticalZones)
}

// checkInitialZones accepts one or two zones, from which nobody can expect to survive the loss of any one.
func checkInitialZones(clusterMap *placement.Map) error {
	exposure := planner.ComputeZoneExposure(clusterMap)
	if !exposure.HasEnoughZones || exposure.ShardCount == 0 {
		return nil
	}
	return fmt.Errorf("with %d replicas, %s: add nodes to the smaller zones, %s", clusterMap.ReplicaCount, describeExposure(exposure, clusterMap), allowCriticalZonesHint)
}

// describeAddedExposure returns a warning if more shards depend on one zone in next than in current, and otherwise "".
func describeAddedExposure(current, next *placement.Map) string {
	exposure := planner.ComputeZoneExposure(next)
	if exposure.ShardCount == 0 || exposure.ShardCount <= planner.ComputeZoneExposure(current).ShardCount {
		return ""
	}
	return "after this change, " + describeExposure(exposure, next)
}

// checkDepartureZones refuses next if it makes more shards depend on one zone. It only warns if isPermitted.
func checkDepartureZones(current, next *placement.Map, departingName string, isPermitted func() bool) (warning string, err error) {
	warning = describeAddedExposure(current, next)
	if warning == "" || isPermitted() {
		return warning, nil
	}
	return "", fmt.Errorf("%s: first add a node to zone %q, %s", warning, current.FindNodeByName(departingName).Zone, allowCriticalZonesHint)
}

// isNodeFaulty also covers a node that has just failed, and that its peers have yet to judge.
func (s *server) isNodeFaulty(ctx context.Context, clusterMap *placement.Map, name string) bool {
	return slices.ContainsFunc(s.collectStatus(ctx, clusterMap, statusQuery{}).Summarize(false).Nodes, func(node *wqkvv1.NodeSummary) bool {
		hasOwnFault := node.StatusError != "" || node.DiskError != "" || node.ResourceLimit != "" || node.HaltedCount > 0
		return node.Name == name && (node.Health != clusterstatus.Healthy || hasOwnFault)
	})
}
