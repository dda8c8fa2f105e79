package planner

import (
	"maps"
	"slices"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// ZoneExposure describes the shards of a map that, with all members healthy, would stop after the loss of one zone.
type ZoneExposure struct {
	ShardCount int
	// CriticalZones are sorted.
	CriticalZones []string
	// HasEnoughZones is true if the active nodes span enough zones for some layout to survive the loss of any one.
	HasEnoughZones bool
}

// ComputeZoneExposure judges the intended placement of clusterMap, including that of the system shard.
func ComputeZoneExposure(clusterMap *placement.Map) (exposure ZoneExposure) {
	criticalZones := map[string]bool{}
	for shard := range clusterMap.Shards {
		zones := listCriticalZones(BuildInitialTable(clusterMap, quorum.ShardID(shard)), clusterMap)
		exposure.ShardCount += countIf(len(zones) > 0)
		for _, zone := range zones {
			criticalZones[zone] = true
		}
	}
	exposure.CriticalZones = slices.Sorted(maps.Keys(criticalZones))
	activeZones := map[string]bool{}
	for _, node := range clusterMap.Nodes {
		if node.State == placement.Active {
			activeZones[node.Zone] = true
		}
	}
	exposure.HasEnoughZones = len(activeZones) >= minZoneCount
	return exposure
}

// survivesZoneLoss reports that W votes remain without any one zone, however few zones there are.
func survivesZoneLoss(table quorum.Table, clusterMap *placement.Map) bool {
	return len(listCriticalZones(table, clusterMap)) == 0
}

// listCriticalZones returns the zones without which table has fewer than W votes.
func listCriticalZones(table quorum.Table, clusterMap *placement.Map) (zones []string) {
	votesByZone := map[string]int{}
	for _, entry := range table.Members {
		zone := (&member{node: clusterMap.FindNode(entry.Node)}).getZone()
		votesByZone[zone] += entry.Votes
		if votesByZone[zone] > table.SumVotes()-table.WriteThreshold && !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	return zones
}
