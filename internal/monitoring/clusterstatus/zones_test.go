package clusterstatus

import (
	"slices"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestZoneLossIsDescribed(t *testing.T) {
	for name, test := range map[string]struct {
		zones    string
		modify   func(leader *wqkvv1.NodeStatus)
		expected string
	}{
		"one zone":     {zones: "aaaaa", expected: "All nodes are in one zone, whose loss stops every shard."},
		"two zones":    {zones: "aabbb", expected: `The loss of zone "b" stops 2 shards.`},
		"even zones":   {zones: "aabbc", expected: "Every shard survives the loss of any one zone."},
		"uneven zones": {zones: "aaabc", expected: `The loss of zone "a" stops 2 shards.`},
		"slow node": {"aabbc", func(leader *wqkvv1.NodeStatus) { leader.Peers = []*wqkvv1.PeerHealth{{Node: "n5", Health: Slow}} },
			"Every shard survives the loss of any one zone."},
		"dead node": {"aabbc", func(leader *wqkvv1.NodeStatus) { leader.Peers = []*wqkvv1.PeerHealth{{Node: "n5", Health: Down}} },
			`The loss of zone "a" stops 2 shards; that of zone "b" stops 2 shards.`},
		"previous table of a change": {"aabbc", func(leader *wqkvv1.NodeStatus) {
			leader.Shards[1].PreviousMembers = slices.Clone(leader.Shards[1].Members[:4])
			leader.Shards[1].PreviousMembers[3] = &wqkvv1.Member{Node: "n5", Votes: 1}
			leader.Shards[1].PreviousWriteThreshold = 3
		}, `The loss of zone "a" stops 1 shards.`},
		"stopped shard": {"aabbc", func(leader *wqkvv1.NodeStatus) { leader.Shards[1].Serving = false },
			"What a zone's loss does is unknown for the 1 shards that do not serve. Any others survive it."},
	} {
		clusterMap, reports := buildReports(t)
		for index, zone := range test.zones {
			clusterMap.Nodes[index].Zone = string(zone)
		}
		if test.modify != nil {
			test.modify(reports[0])
		}
		if actual := DescribeZoneLoss(mergeStatuses(clusterMap, reports).Summarize(false)); actual != test.expected {
			t.Errorf("%s: got %q, expected %q", name, actual, test.expected)
		}
	}
}
