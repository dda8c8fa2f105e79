package planner

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/damping"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// startInterruptedAddition returns a cluster whose planners have restarted after the addition of five nodes, which are dead.
// Each member has seen a table after the first, as it does when it reads its disk.
func startInterruptedAddition(t *testing.T) *simulation {
	s := startSimulation(t, buildNodes(0, 5, 1), placement.Settings{ReplicaCount: 5}, allMechanisms)
	initialMap := s.clusterMap
	s.setMap(s.clusterMap.AddNodes(buildNodes(5, 5, 1)...))
	for _, node := range s.Nodes[5:] {
		node.Dead = true
	}
	for _, node := range s.Nodes {
		s.planners[node.ID] = New(node.ID, s.mechanisms, node.Monitor)
		s.planners[node.ID].SetMap(s.clusterMap)
	}
	s.AdvanceTime(5 * time.Second)
	for _, shard := range s.shards {
		shard.Table.Epoch += 2
		for _, id := range initialMap.Shards[shard.ID].Members {
			s.planners[id].NoteTableChange(shard.ID, quorum.Table{}, shard.Table)
		}
	}
	return s
}

func reviveNodes(s *simulation) {
	for _, node := range s.Nodes {
		node.Dead = false
	}
}

func listMissingMembers(s *simulation, shard *modelShard) []quorum.NodeID {
	return slices.DeleteFunc(slices.Clone(s.clusterMap.Shards[shard.ID].Members), func(id quorum.NodeID) bool { return shard.Table.FindMember(id) >= 0 })
}

func TestRestartDuringAdditionSuppressesNoJoin(t *testing.T) {
	s := startInterruptedAddition(t)
	reviveNodes(s)
	s.runFor(time.Minute)
	for _, shard := range s.shards {
		if missing := listMissingMembers(s, shard); len(missing) > 0 {
			t.Errorf("shard %d lacks %d intended members, expected none", shard.ID, len(missing))
		}
	}
}

// `wqkv node add` waits for each missing member whose join is not reported as suppressed.
func TestEverySuppressedJoinIsReported(t *testing.T) {
	s := startInterruptedAddition(t)
	for _, planner := range s.planners {
		for _, shard := range s.shards {
			history := changeHistory{replaced: listMissingMembers(s, shard)}
			for range damping.MaxPenalty {
				history.table.AddPenalty(s.Now)
			}
			planner.histories[shard.ID] = history
		}
	}
	reviveNodes(s)
	s.runFor(time.Minute)
	maxMissingCount := 0
	for _, shard := range s.shards {
		var reported []quorum.NodeID
		for _, suppression := range s.planners[shard.leader].GetSuppressions(shard.ID) {
			if suppression.Change == changeReplica {
				reported = append(reported, suppression.Node)
			}
		}
		missing := listMissingMembers(s, shard)
		if maxMissingCount = max(maxMissingCount, len(missing)); !slices.Equal(reported, missing) {
			t.Errorf("shard %d reports the suppressed joins of %x, expected %x", shard.ID, reported, missing)
		}
	}
	if maxMissingCount < 2 {
		t.Errorf("a shard lacks at most %d members, expected at least 2", maxMissingCount)
	}
}
