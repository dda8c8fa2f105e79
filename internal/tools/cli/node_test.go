package cli

import (
	"fmt"
	"testing"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/planner"
)

func TestMembershipChangeWaitsOnlyForJoiningNodes(t *testing.T) {
	status := &wqkvv1.ClusterStatus{MapVersion: 2, AllShardsServing: true, Nodes: []*wqkvv1.NodeSummary{
		{Name: "n1", Address: "n1:1", Health: "down"}, {Name: "n2", Address: "n2:1", Health: "healthy"},
	}}
	if remaining := newMoveTracker([]string{"n2:1"}).describeRemaining(status, 2); remaining != "" {
		t.Errorf("adding n2 reports %q, expected it to be done", remaining)
	}
	requireSubstring(t, newMoveTracker([]string{"n1:1"}).describeRemaining(status, 2), "n1, which is down")
}

func TestMembershipChangeIgnoresMovesThatFaultsCause(t *testing.T) {
	moves := newMoveTracker([]string{"new:1"})
	for _, step := range []struct {
		name string
		// members lists the members of shard 0, which the map gives to "new", and of shard 1, which it gives to "old".
		members  [2][]string
		expected string
	}{
		{"before the join", [2][]string{{"old"}, {"substitute"}}, "1 shards are moving"},
		{"during the copy", [2][]string{{"old", "new"}, {"substitute"}}, "1 shards are moving"},
		{"after the move", [2][]string{{"new"}, {"substitute"}}, ""},
		{"after a fault of the new node", [2][]string{{"substitute"}, {"substitute", "old"}}, ""},
	} {
		status := &wqkvv1.ClusterStatus{AllShardsServing: true, Nodes: []*wqkvv1.NodeSummary{{Name: "new", Address: "new:1", Health: "healthy"}}}
		for index, intended := range []string{"new", "old"} {
			shard := &wqkvv1.ShardStatus{Shard: uint32(index), IntendedMembers: []string{intended}}
			for _, name := range step.members[index] {
				shard.Members = append(shard.Members, &wqkvv1.Member{Node: name})
			}
			status.Shards = append(status.Shards, shard)
		}
		if remaining := moves.describeRemaining(status, 0); remaining != step.expected {
			t.Errorf("%s: got %q, expected %q", step.name, remaining, step.expected)
		}
	}
}

func TestMembershipChangeWaitsForNodeThatAdvertisesAnotherAddress(t *testing.T) {
	status := &wqkvv1.ClusterStatus{
		AllShardsServing: true,
		Nodes:            []*wqkvv1.NodeSummary{{Name: "new", Address: "advertised:1", Health: "healthy"}},
		Shards:           []*wqkvv1.ShardStatus{{IntendedMembers: []string{"new"}, Members: []*wqkvv1.Member{{Node: "old"}}}},
	}
	requireSubstring(t, newMoveTracker([]string{"given:1"}).describeRemaining(status, 0), "1 shards are moving")
}

func TestRemovalNamesTheFaultySuccessor(t *testing.T) {
	status := &wqkvv1.ClusterStatus{
		Nodes:  []*wqkvv1.NodeSummary{{Name: "n1", Health: "down"}, {Name: "n2", Health: "healthy"}, {Name: "n3", Health: "down"}},
		Shards: []*wqkvv1.ShardStatus{{IntendedMembers: []string{"n1", "n3"}, Members: []*wqkvv1.Member{{Node: "n2"}, {Node: "n3"}}}},
	}
	const expected = "; n1 should take replicas but is down: if this lasts, repair it or run 'wqkv node replace n1 ADDRESS'"
	if actual := describeBlockers(status, "n2"); actual != expected {
		t.Errorf("the blockers are %q, expected %q", actual, expected)
	}
}

func TestRemovalNamesUnavailableFiles(t *testing.T) {
	status := &wqkvv1.ClusterStatus{UnavailableFiles: []*wqkvv1.UnavailableFile{{Shard: 1}}}
	requireSubstring(t, describeBlockers(status, "n2"), "1 archive files have no good copy")
	status = &wqkvv1.ClusterStatus{
		Shards: []*wqkvv1.ShardStatus{{LacksArchiveCopies: true, IncompleteMembers: []*wqkvv1.IncompleteMember{{Node: "n6", Fetching: true}}}},
		Nodes:  []*wqkvv1.NodeSummary{{Name: "n6", Archive: &wqkvv1.ArchiveStatus{MissingBytes: 400 << 20}, Disk: &wqkvv1.DiskForecast{RoomBytes: 20 << 20}}},
	}
	requireSubstring(t, describeBlockers(status, "n2"), "n6 has yet to fetch 400 MiB of archive files, and has room for 20 MiB")
}

func TestRemovalNamesDeadMemberWhoseArchiveIsUnknown(t *testing.T) {
	shard := &wqkvv1.ShardStatus{IntendedMembers: []string{"n1"}, IncompleteMembers: []*wqkvv1.IncompleteMember{{Node: "n1"}}}
	status := &wqkvv1.ClusterStatus{
		Shards: []*wqkvv1.ShardStatus{shard},
		Nodes:  []*wqkvv1.NodeSummary{{Name: "n0", Health: "down"}, {Name: "n1", Health: "down"}},
	}
	if actual := describeBlockers(status, "n2"); actual != "" {
		t.Errorf("the blockers are %q, expected none while the shard has enough copies", actual)
	}
	shard.LacksArchiveCopies = true
	const expected = "; n1 may lack archive files and is down: if this lasts, repair it or run 'wqkv node replace n1 ADDRESS'"
	if actual := describeBlockers(status, "n2"); actual != expected {
		t.Errorf("the blockers are %q, expected %q", actual, expected)
	}
}

func TestMembershipChangeFindsJoiningNodeByNameAndNamesItsBlockers(t *testing.T) {
	status := &wqkvv1.ClusterStatus{
		Nodes:        []*wqkvv1.NodeSummary{{Name: "new", Address: "advertised:1", Health: "healthy"}},
		Shards:       []*wqkvv1.ShardStatus{{IntendedMembers: []string{"new", "dead"}, Members: []*wqkvv1.Member{{Node: "old"}, {Node: "substitute"}}}},
		BlockedMoves: []*wqkvv1.BlockedMove{{Node: "new", Reason: "new has no room", Shards: []uint32{0}}, {Reason: "unrelated", Shards: []uint32{1}}},
	}
	moves := newMoveTracker([]string{"given:1"}, "new")
	if remaining, expected := moves.describeRemaining(status, 0), "1 shards are moving; new has no room"; remaining != expected {
		t.Errorf("before the join: got %q, expected %q", remaining, expected)
	}
	requireSubstring(t, describeBlockers(status, "old"), "new has no room")
	status.Shards[0].Members[0].Node = "new"
	if remaining := moves.describeRemaining(status, 0); remaining != "" {
		t.Errorf("after the join: got %q, expected the change to be done", remaining)
	}
}

func TestLargeChangePrintsShortLineAndSparesBusyNodes(t *testing.T) {
	status := &wqkvv1.ClusterStatus{Shards: []*wqkvv1.ShardStatus{{Members: []*wqkvv1.Member{{Node: "old"}}}}}
	for index := range 60 {
		name := fmt.Sprint("n", index)
		status.Nodes = append(status.Nodes, &wqkvv1.NodeSummary{Name: name, Health: "slow", FaultySeconds: 5})
		reason := name + " should take replicas, but their leader finds it slow: " + planner.DescribeRemedy(name)
		status.BlockedMoves = append(status.BlockedMoves, &wqkvv1.BlockedMove{Node: name, Reason: reason, Shards: []uint32{0}})
	}
	const expected = "; n0 should take replicas, but their leader finds it slow (and 59 more causes; see 'wqkv status')"
	if actual := describeBlockers(status, "old"); actual != expected {
		t.Errorf("the blockers are %q, expected %q", actual, expected)
	}
	status.Nodes[0].FaultySeconds = 90
	requireSubstring(t, describeBlockers(status, "old"), "wqkv node replace n0")
}
