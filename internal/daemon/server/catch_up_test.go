package server

import (
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/monitoring/clusterstatus"
	"bunting.example/wqkv/internal/network/identity"
)

func TestWipedDrainingNodeStartsUpOnlyWithItsReplicas(t *testing.T) {
	nodes := startNodes(t, 6)
	request := buildInitRequest(nodes)
	request.Settings.ShardCount = 256
	clusterID := mustCall(t, nodes[0].admin.Init, request).ClusterId
	waitForStatus(t, nodes[0], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
	mustCall(t, nodes[0].admin.DrainNode, &wqkvv1.DrainNodeRequest{Node: "n6"})
	config := nodes[5].config
	nodes[5].stop()
	config.DataDirectory = t.TempDir()
	config.RejoinClusterID = identity.ClusterID(clusterID)
	wiped := startNode(t, config, nil)
	waitUntil(t, "/startupz passes", func() bool {
		statusCode, _ := wiped.sendHTTP(t, "/startupz", "", nil)
		return statusCode == http.StatusOK
	})
	replicas := mustCall(t, wiped.admin.GetNodeStatus, &wqkvv1.GetNodeStatusRequest{}).Shards
	for _, shard := range mustCall(t, nodes[0].admin.GetClusterStatus, &wqkvv1.GetClusterStatusRequest{IncludeShards: true}).Shards {
		isRecovered := slices.ContainsFunc(replicas, func(local *wqkvv1.ShardStatus) bool { return local.Shard == shard.Shard && !local.Recovering })
		if shard.Serving && clusterstatus.HasMember(shard, "n6") && !isRecovered {
			t.Fatalf("/startupz passed while the replica of shard %d was missing or recovering", shard.Shard)
		}
	}
}

// buildReport returns the report of node name, which has shard 0 with these members and the leader "leader".
func buildReport(name string, epoch uint64, members ...string) clusterstatus.Report {
	replica := &wqkvv1.ShardStatus{Epoch: epoch, Leader: "leader", Serving: name == "leader"}
	for _, member := range members {
		replica.Members = append(replica.Members, &wqkvv1.Member{Node: member})
	}
	return clusterstatus.Report{Node: placement.Node{Name: name}, Status: &wqkvv1.NodeStatus{Shards: []*wqkvv1.ShardStatus{replica}}}
}

func TestOnlyReplicasOfVoteTablesAreAwaited(t *testing.T) {
	type reports = []clusterstatus.Report
	member, other, silent := buildReport("leader", 2, "self"), buildReport("leader", 2), clusterstatus.Report{}
	for name, test := range map[string]struct {
		surveys             []reports
		isIntended, isWiped bool
		expectedCount       int
	}{
		"a member that is to leave":          {surveys: []reports{{member}}, expectedCount: 1},
		"a move that has not begun":          {surveys: []reports{{other}}, isIntended: true},
		"a move that begins after the start": {surveys: []reports{{other}, {buildReport("leader", 3, "self")}}, isIntended: true},
		"an outdated table has the node":     {surveys: []reports{{buildReport("follower", 1, "self"), other}}},
		"an outdated table lacks the node":   {surveys: []reports{{member, buildReport("follower", 1)}}, expectedCount: 1},
		"only a follower answered at first":  {surveys: []reports{{buildReport("follower", 1), silent}, {member}}, expectedCount: 1},
		"no table of an intended shard":      {surveys: []reports{{silent}}, isIntended: true, expectedCount: 1},
		"no table after a wipe":              {surveys: []reports{{silent}}, isWiped: true, expectedCount: 1},
		"no table of an unrelated shard":     {surveys: []reports{{silent}}},
		"a dead node beside a wiped one":     {surveys: []reports{{silent, other}}, isWiped: true},
	} {
		state := newCatchUpState("self", test.isWiped)
		var status engine.Status
		if test.isIntended {
			status.AwaitedReplicas = []quorum.ShardID{0}
		}
		for _, survey := range test.surveys {
			<-state.getSurvey(0, func() reports { return survey }, func(*tableSurvey) {}).done
		}
		if count := state.countMissingReplicas(1, status, state.survey, func(quorum.ShardID) bool { return test.isWiped }); count != test.expectedCount {
			t.Errorf("%s: %d replicas are missing, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestCheckThatTimesOutStillCompletesTheStartup(t *testing.T) {
	nodes := initCluster(t, startNodes(t, 5))
	nodes[4].stop()
	silentPeer, err := net.Listen("tcp", nodes[4].address)
	requireNoError(t, err)
	defer silentPeer.Close()
	// Each check is shorter than a survey, and the next one comes after that survey is outdated.
	checker := &http.Client{Timeout: gatherInterval, Transport: nodes[0].httpClient.Transport}
	waitUntil(t, "/startupz passes", func() bool {
		response, err := checker.Get(nodes[0].url + "/startupz")
		if err != nil {
			time.Sleep(queryTimeout + 2*surveyInterval)
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	})
}
