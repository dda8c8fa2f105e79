package clusterstatus

import (
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
)

func TestCountShardsByTrust(t *testing.T) {
	own := []*wqkvv1.Member{{Node: "a", Votes: 1}, {Node: "b", Votes: 1}, {Node: "c", Votes: 1}}
	other := []*wqkvv1.Member{{Node: "a", Votes: 1}, {Node: "c", Votes: 1}, {Node: "d", Votes: 1}}
	var reports []Report
	for _, name := range []string{"a", "b", "c"} {
		reports = append(reports, Report{Status: &wqkvv1.NodeStatus{Info: &wqkvv1.NodeInfo{Name: name}, Shards: []*wqkvv1.ShardStatus{
			{Shard: 0, Members: own, WriteThreshold: 2, LeadsQuorum: name == "c"},
			{Shard: 1, Members: own, WriteThreshold: 2},
			{Shard: 2, Members: own, WriteThreshold: 2, LostState: name == "b"},
			{Shard: 3, Members: own, WriteThreshold: 2, PreviousMembers: other, PreviousWriteThreshold: 2},
		}}})
	}
	// No node reports shard 4.
	view := Merge(&placement.Map{Shards: make([]placement.Shard, 5)}, reports)
	releasedCount, waitingCount := view.CountShardsByTrust([]string{"a", "b"})
	if releasedCount != 1 || waitingCount != 3 {
		t.Errorf("%d shards are released and %d wait, expected 1 and 3", releasedCount, waitingCount)
	}
}
