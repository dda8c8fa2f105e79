package engine

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

func (h *replicaHost) FindMajorityLoss(id quorum.ShardID) (since time.Duration, isLost bool) {
	members, downCount := h.clusterMap.Shards[id].Members, 0
	for _, member := range members {
		if member != h.self && h.GetHealth(member).Down {
			since, downCount = max(since, h.monitor.GetVerdict(member).Since), downCount+1
		}
	}
	return since, 2*downCount >= len(members)
}
