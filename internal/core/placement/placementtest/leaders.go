// Package placementtest edits cluster maps for tests.
package placementtest

import (
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// SpreadLeaders makes weak nodes preferred leaders too, in proportion to their capacity, as in the maps of protocol version 5.
func SpreadLeaders(clusterMap *placement.Map) {
	leaderCounts := map[quorum.NodeID]int{}
	computeCost := func(id quorum.NodeID) float64 {
		return float64(2*leaderCounts[id]+1) / float64(clusterMap.FindNode(id).Capacity)
	}
	for _, shard := range clusterMap.Shards {
		for index, id := range shard.Members {
			if computeCost(id) < computeCost(shard.Members[0]) {
				shard.Members[0], shard.Members[index] = id, shard.Members[0]
			}
		}
		leaderCounts[shard.Members[0]]++
	}
}
