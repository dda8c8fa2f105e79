package clusterstatus

import (
	"slices"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// CountShardsByTrust divides the shards without a working leader into those in which the replicas
// on trustedNodes are a write quorum, and the rest. A replica with lost state does not count.
func (v *View) CountShardsByTrust(trustedNodes []string) (releasedCount, waitingCount int) {
	trustedByShard := map[uint32][]string{}
	for _, report := range v.reports {
		name := report.Status.GetInfo().GetName()
		if !slices.Contains(trustedNodes, name) {
			continue
		}
		for _, replica := range report.Status.GetShards() {
			if !replica.LostState {
				trustedByShard[replica.Shard] = append(trustedByShard[replica.Shard], name)
			}
		}
	}
	for index, shard := range v.shards {
		switch {
		case LeadsQuorum(shard.status):
		case shard.status != nil && isWriteQuorum(shard.status, trustedByShard[uint32(index)]):
			releasedCount++
		default:
			waitingCount++
		}
	}
	return releasedCount, waitingCount
}

func isWriteQuorum(status *wqkvv1.ShardStatus, nodes []string) bool {
	isCounted := func(name string) bool { return slices.Contains(nodes, name) }
	return len(nodes) > 0 && SumVotes(status.Members, isCounted) >= status.WriteThreshold &&
		SumVotes(status.PreviousMembers, isCounted) >= status.PreviousWriteThreshold
}
