package clusterstatus

import (
	"slices"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestSettingsAreConfirmedOnlyByLeadersThatCommittedThem(t *testing.T) {
	for name, test := range map[string]struct {
		change             func(reports []*wqkvv1.NodeStatus)
		expectedShardCount int
		expectedNames      []string
	}{
		"a follower is silent":     {func(reports []*wqkvv1.NodeStatus) { reports[4] = nil }, 0, nil},
		"the leader is silent":     {func(reports []*wqkvv1.NodeStatus) { reports[0] = nil }, 2, []string{"n1"}},
		"the leader lacks the map": {func(reports []*wqkvv1.NodeStatus) { reports[0].Info.MapVersion = 0 }, 2, []string{"n1"}},
		"only a minority answers":  {func(reports []*wqkvv1.NodeStatus) { clear(reports[2:]) }, 2, []string{"n3", "n4", "n5"}},
		"the leader has no quorum": {func(reports []*wqkvv1.NodeStatus) {
			reports[0].Shards[1].Serving = false
			clear(reports[3:])
		}, 1, []string{"n4", "n5"}},
		"the entry is uncommitted": {
			func(reports []*wqkvv1.NodeStatus) { reports[0].Shards[1].SettingsPending = true }, 1, []string{"n1", "n2", "n3", "n4", "n5"},
		},
	} {
		clusterMap, reports := buildReports(t)
		test.change(reports)
		shardCount, names := mergeStatuses(clusterMap, reports).FindUnconfirmedSettings()
		if shardCount != test.expectedShardCount || !slices.Equal(names, test.expectedNames) {
			t.Errorf("%s: %d shards wait for %v, expected %d for %v", name, shardCount, names, test.expectedShardCount, test.expectedNames)
		}
	}
}
