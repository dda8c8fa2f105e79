package clusterstatus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/placement"
)

// buildReports returns a map of five nodes and two shards, and reports in which n1 leads both.
func buildReports(t *testing.T) (*placement.Map, []*wqkvv1.NodeStatus) {
	var nodes []placement.Node
	var reports []*wqkvv1.NodeStatus
	for index := range 5 {
		name := fmt.Sprintf("n%d", index+1)
		nodes = append(nodes, placement.Node{Name: name, Address: name + ":1"})
		reports = append(reports, &wqkvv1.NodeStatus{Info: &wqkvv1.NodeInfo{Name: name, MapVersion: 1}, ReplicaCount: 2})
	}
	for shard := range uint32(2) {
		status := &wqkvv1.ShardStatus{Shard: shard, Epoch: 1, Term: 2, KeyCount: 10, Leader: "n1", Serving: true, WriteThreshold: 3}
		for _, node := range nodes {
			status.Members = append(status.Members, &wqkvv1.Member{Node: node.Name, Votes: 1})
			status.Ready = append(status.Ready, node.Name)
		}
		reports[0].Shards = append(reports[0].Shards, status)
	}
	clusterMap, err := placement.NewMap(placement.Config{ClusterID: 1, ClusterName: "test", ShardCount: 1, Settings: placement.Settings{ReplicaCount: 5}}, nodes)
	requireNoError(t, err)
	return clusterMap, reports
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// mergeStatuses takes a nil status for a node that did not answer.
func mergeStatuses(clusterMap *placement.Map, statuses []*wqkvv1.NodeStatus) *View {
	var reports []Report
	for index, status := range statuses {
		report := Report{Node: clusterMap.Nodes[index], Status: status}
		if status == nil {
			report.Error = errors.New("connection refused")
		}
		reports = append(reports, report)
	}
	return Merge(clusterMap, reports)
}

func TestSilenceIsReportedAsUnknown(t *testing.T) {
	for name, test := range map[string]struct {
		silentCount     int
		leaderHealth    string
		expectedUnknown []uint32
	}{
		"the leader is down and the others elect none": {1, Down, []uint32{0}},
		"the leader's peers still hear it":             {1, Healthy, []uint32{0, 1}},
		"a write quorum is silent":                     {3, Down, []uint32{0, 1}},
	} {
		clusterMap, reports := buildReports(t)
		follower := reports[0].Shards[1]
		follower.Serving, follower.Epoch, follower.Reason = false, 2, "n5 is slow"
		reports[4].Shards = []*wqkvv1.ShardStatus{follower}
		reports[4].Peers = []*wqkvv1.PeerHealth{{Node: "n1", Health: test.leaderHealth}}
		reports[3].Shards = []*wqkvv1.ShardStatus{{Shard: 1, Epoch: 1, Term: 9}}
		clear(reports[:test.silentCount])

		summary := mergeStatuses(clusterMap, reports).Summarize(true)
		if all := []uint32{0, 1}; !slices.Equal(summary.ShardsNotServing, all) || !slices.Equal(summary.ShardsUnknown, test.expectedUnknown) ||
			!slices.Equal(summary.ShardsWithoutReport, all[:1]) || !summary.KeyCountIsPartial || summary.KeyCount != 0 {
			t.Errorf("%s: the summary is {%v}", name, summary)
		}
		if shard := summary.Shards[1]; shard.Leader != "" || shard.ReportedBy != "n5" || shard.Reason != "n5 is slow" || len(summary.Shards[0].IntendedMembers) != 5 {
			t.Errorf("%s: the shards are %v", name, summary.Shards)
		}
		if node := summary.Nodes[0]; node.Health == Healthy || node.Votes != 1 || FormatLeaderCount(summary, node) != "?" {
			t.Errorf("%s: the silent leader is {%v}", name, node)
		}
		if caveats := strings.Join(ListCaveats(summary), " "); strings.Contains(caveats, "cut off") != (test.silentCount == 3) || !strings.Contains(caveats, "keys is unknown") {
			t.Errorf("%s: the caveats are %q", name, caveats)
		}
	}
}

func TestSummaryUsesMedianVerdictsAndNewestLeader(t *testing.T) {
	clusterMap, reports := buildReports(t)
	for index, report := range reports[:3] {
		verdictOnN2 := []string{"down", "healthy", "healthy"}[index]
		report.Peers = []*wqkvv1.PeerHealth{{Node: "n2", Health: verdictOnN2}, {Node: "n4", Health: "slow"}, {Node: "n5", Health: "down"}}
	}
	reports[1].Shards = []*wqkvv1.ShardStatus{{Shard: 0, Term: 1, Leader: "n2"}}
	reports[0].Shards[1].Members = []*wqkvv1.Member{{Node: "n1", Votes: 1}, {Node: "n2", Votes: 1}, {Node: "n3", Votes: 1}}
	reports[0].Shards[1].WriteThreshold, reports[0].Shards[1].Serving = 1, false

	summary := mergeStatuses(clusterMap, reports).Summarize(false)
	var verdicts []string
	for _, node := range summary.Nodes {
		verdicts = append(verdicts, node.Health)
	}
	if expected := []string{"healthy", "healthy", "healthy", "slow", "down"}; !slices.Equal(verdicts, expected) {
		t.Errorf("verdicts are %v, expected %v", verdicts, expected)
	}
	if summary.Nodes[0].LeaderCount != 1 || summary.AllShardsServing || !slices.Equal(summary.ShardsNotServing, []uint32{1}) ||
		!slices.Equal(summary.ShardsBelowMargin, []uint32{0}) || !slices.Equal(summary.ShardsMoving, []uint32{1}) {
		t.Errorf("summary is {%v}", summary)
	}
}

func TestSummaryNotesProbationAndOmitsStaleLatency(t *testing.T) {
	clusterMap, reports := buildReports(t)
	reports[0].Peers = []*wqkvv1.PeerHealth{{Node: "n2", Health: "healthy", Probation: true, RoundTripMs: 1}, {Node: "n3", Health: "down", RoundTripMs: 1}}
	nodes := mergeStatuses(clusterMap, reports).Summarize(false).Nodes
	if nodes[1].Cause != "on probation" || nodes[1].RoundTripMs != 1 || nodes[2].RoundTripMs != 0 {
		t.Errorf("n2 is {%v} and n3 is {%v}", nodes[1], nodes[2])
	}
}

func TestMoreWriteCopiesLowerTheRequiredMargin(t *testing.T) {
	clusterMap, reports := buildReports(t)
	clusterMap.MinWriteCopies = 4
	reports[0].Shards[0].WriteThreshold, reports[0].Shards[1].WriteThreshold = 4, 5
	if below := mergeStatuses(clusterMap, reports).Summarize(false).ShardsBelowMargin; !slices.Equal(below, []uint32{1}) {
		t.Errorf("the shards below margin are %v, expected only shard 1", below)
	}
}

func TestSubstituteForAnUnhealthyNodeIsNoMove(t *testing.T) {
	for _, test := range []struct {
		health        string
		state         placement.NodeState
		expectedCount int
	}{{"down", placement.Active, 0}, {"slow", placement.Active, 0}, {"healthy", placement.Active, 1}, {"down", placement.Draining, 1}} {
		clusterMap, reports := buildReports(t)
		intended := clusterMap.Shards
		clusterMap, err := clusterMap.AddNodes(placement.Node{Name: "spare", Address: "spare:1"})
		requireNoError(t, err)
		clusterMap.Shards, clusterMap.FindNodeByName("spare").State = intended, test.state
		reports[0].Shards[1].Members[4].Node = "spare"
		reports[0].Peers = []*wqkvv1.PeerHealth{{Node: "n5", Health: test.health}}
		if moving := mergeStatuses(clusterMap, append(reports, nil)).Summarize(false).ShardsMoving; len(moving) != test.expectedCount {
			t.Errorf("%+v: the moving shards are %v", test, moving)
		}
	}
}

func addFaultyMemberWithoutFiles(shard *wqkvv1.ShardStatus, predecessor string) {
	shard.LacksArchiveCopies = true
	shard.HasWorkingArchiveCopies = true
	shard.NeededFormerMembers = []string{predecessor}
}

func TestRemovalWaitsForEveryUncertainShard(t *testing.T) {
	for name, test := range map[string]struct {
		modify        func(leader *wqkvv1.NodeStatus)
		expectedCount int
	}{
		"absent from all tables": {func(*wqkvv1.NodeStatus) {}, 0},
		"member without votes":   {func(leader *wqkvv1.NodeStatus) { leader.Shards[0].Members[0] = &wqkvv1.Member{Node: "old"} }, 1},
		"joint table":            {func(leader *wqkvv1.NodeStatus) { leader.Shards[0].Changing = true }, 1},
		"leader without quorum":  {func(leader *wqkvv1.NodeStatus) { leader.Shards[0].Serving = false }, 1},
		"no leader":              {func(leader *wqkvv1.NodeStatus) { leader.Shards = nil }, 2},
		"leader with an old map": {func(leader *wqkvv1.NodeStatus) { leader.Info.MapVersion = 0 }, 2},
		"member that fetches":    {func(leader *wqkvv1.NodeStatus) { leader.Shards[0].LacksArchiveCopies = true }, 1},
		"faulty successor":       {func(leader *wqkvv1.NodeStatus) { addFaultyMemberWithoutFiles(leader.Shards[0], "old") }, 1},
		"other faulty member":    {func(leader *wqkvv1.NodeStatus) { addFaultyMemberWithoutFiles(leader.Shards[0], "other") }, 0},
	} {
		clusterMap, reports := buildReports(t)
		test.modify(reports[0])
		if count := mergeStatuses(clusterMap, reports).CountDependentShards("old"); count != test.expectedCount {
			t.Errorf("%s: %d dependent shards, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestSummarySaysWhatIsSuppressedAndUntilWhen(t *testing.T) {
	clusterMap, reports := buildReports(t)
	reports[0].Peers = []*wqkvv1.PeerHealth{{Node: "n2", Health: "healthy", Probation: true, ProbationSeconds: 3}}
	reports[1].Peers = []*wqkvv1.PeerHealth{{Node: "n2", Health: "healthy", Probation: true, ProbationSeconds: 11.2}}
	reports[0].Suppressions = []*wqkvv1.Suppression{{Change: "votes", Node: "n2", Shards: []uint32{0}, Seconds: 270}}
	reports[2].Suppressions = []*wqkvv1.Suppression{{Change: "votes", Node: "n2", Shards: []uint32{1}, Seconds: 5}, {Change: "votes", Node: "removed"}}
	const expected = "on probation for another 12s; change of its votes suppressed in 2 shards for up to 4m30s, after repeated changes"
	if actual := DescribeNode(mergeStatuses(clusterMap, reports).Summarize(false).Nodes[1]); actual != expected {
		t.Errorf("the notes are %q, expected %q", actual, expected)
	}
}
