package clusterstatus

import (
	"fmt"
	"strings"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func TestCheckMaintenance(t *testing.T) {
	type reportList = []*wqkvv1.NodeStatus
	addSubstitute := func(_ reportList, shard *wqkvv1.ShardStatus) {
		shard.IncompleteMembers = []*wqkvv1.IncompleteMember{{Node: "n5", Keeper: "n6"}}
	}
	for name, test := range map[string]struct {
		modify        func(reports reportList, shard *wqkvv1.ShardStatus)
		stopped       []string
		expectedError string
	}{
		"healthy":          {modify: func(reportList, *wqkvv1.ShardStatus) {}},
		"one silent node":  {modify: func(reports reportList, _ *wqkvv1.ShardStatus) { reports[4] = nil }},
		"two silent nodes": {modify: func(reports reportList, _ *wqkvv1.ShardStatus) { clear(reports[3:]) }, expectedError: "one more node: 2 [0 1]\nnodes unknown: n4, n5"},
		"two silent nodes, of which one is to be wiped": {modify: func(reports reportList, _ *wqkvv1.ShardStatus) { clear(reports[3:]) }, stopped: []string{"n4"}},
		"a majority is to be stopped":                   {modify: func(reportList, *wqkvv1.ShardStatus) {}, stopped: []string{"n1", "n2", "n3"}, expectedError: "loss of n1, n2, n3"},
		"no leader":                                     {modify: func(_ reportList, shard *wqkvv1.ShardStatus) { shard.Serving = false }, expectedError: "not serving: 1 [1]"},
		"two members lag":                               {modify: func(_ reportList, shard *wqkvv1.ShardStatus) { shard.Ready = shard.Ready[:3] }, expectedError: "1 [1]"},
		"a node recovers":                               {modify: func(reports reportList, _ *wqkvv1.ShardStatus) { reports[2].RecoveringCount = 1 }, expectedError: "n3 (1 replicas recovering)"},
		"the node to wipe recovers":                     {modify: func(reports reportList, _ *wqkvv1.ShardStatus) { reports[2].RecoveringCount = 1 }, stopped: []string{"n3"}},
		"a wipe that the leader has not noticed":        {modify: func(reports reportList, _ *wqkvv1.ShardStatus) { reports[2].ReplicaCount = 0 }, expectedError: "n3 (2 replicas missing)"},
		"the node that was asked has an old map":        {modify: func(reports reportList, _ *wqkvv1.ShardStatus) { reports[2].Info.MapVersion = 2 }, expectedError: "newer cluster map"},
		"a member lacks archive files": {
			modify:        func(_ reportList, shard *wqkvv1.ShardStatus) { shard.LacksArchiveCopies = true },
			expectedError: "too few copies of an archive file: 1 [1]",
		},
		"a substitute has a keeper":              {modify: addSubstitute, stopped: []string{"n1", "n2"}},
		"a substitute's keeper is to be stopped": {modify: addSubstitute, stopped: []string{"n1", "n2", "n6"}, expectedError: "loss of n1, n2, n6: 1 [1]"},
		"a member without files is no copy": {
			modify: func(_ reportList, shard *wqkvv1.ShardStatus) {
				shard.IncompleteMembers = []*wqkvv1.IncompleteMember{{Node: "n5"}}
			},
			stopped: []string{"n1", "n2"}, expectedError: "loss of n1, n2: 1 [1]",
		},
		"a failed disk and a silent node": {
			modify:        func(reports reportList, _ *wqkvv1.ShardStatus) { reports[2].DiskError, reports[3] = "EIO", nil },
			expectedError: "2 [0 1]",
		},
		"one member is in every write quorum": {
			modify:        func(_ reportList, shard *wqkvv1.ShardStatus) { shard.Members[0].Votes, shard.WriteThreshold = 4, 5 },
			expectedError: "1 [1]",
		},
		"the previous table of a change has no margin": {
			modify: func(_ reportList, shard *wqkvv1.ShardStatus) {
				shard.PreviousMembers, shard.PreviousWriteThreshold = shard.Members[:3], 3
			},
			expectedError: "1 [1]",
		},
	} {
		clusterMap, reports := buildReports(t)
		test.modify(reports, reports[0].Shards[1])
		status := mergeStatuses(clusterMap, reports).Summarize(true)
		status.Settings = &wqkvv1.ClusterSettings{ReplicaCount: 5}
		if err := CheckMaintenance(status, test.stopped); (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expectedError)
		}
	}
}
