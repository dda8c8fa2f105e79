package clusterstatus

import (
	"strings"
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
	releasedCount, waitingCount := view.CountShardsByTrust([]string{"a", "b"}, nil)
	if releasedCount != 1 || waitingCount != 3 {
		t.Errorf("%d shards are released and %d wait, expected 1 and 3", releasedCount, waitingCount)
	}
}

func TestCountShardsByTrustNeedsWitnesses(t *testing.T) {
	var members []*wqkvv1.Member
	for _, name := range strings.Split("abcde", "") {
		members = append(members, &wqkvv1.Member{Node: name, Votes: 1})
	}
	var reports []Report
	for _, member := range members {
		shards := []*wqkvv1.ShardStatus{{Members: members, WriteThreshold: 3}}
		reports = append(reports, Report{Status: &wqkvv1.NodeStatus{Info: &wqkvv1.NodeInfo{Name: member.Node}, Shards: shards}})
	}
	view := Merge(&placement.Map{Shards: make([]placement.Shard, 1)}, reports)
	allLimited := map[string]string{"a": "bc", "b": "ac", "c": "ab"}
	for _, test := range []struct {
		trusted       string
		witnesses     map[string]string
		expectedCount int
	}{
		{"abc", allLimited, 1},
		{"acd", allLimited, 0},
		{"cde", allLimited, 0},
		{"acde", allLimited, 0},
		{"acd", map[string]string{"c": "ab"}, 1},
		{"acd", map[string]string{"c": "az"}, 0},
		{"bcde", map[string]string{"c": "az"}, 1},
	} {
		limits := map[string][]*wqkvv1.TrustLimit{}
		for name, witnesses := range test.witnesses {
			limits[name] = []*wqkvv1.TrustLimit{{Witnesses: strings.Split(witnesses, "")}}
		}
		if releasedCount, _ := view.CountShardsByTrust(strings.Split(test.trusted, ""), limits); releasedCount != test.expectedCount {
			t.Errorf("the trust of %s with the witnesses %v releases %d shards, expected %d", test.trusted, test.witnesses, releasedCount, test.expectedCount)
		}
	}
}
