package planner

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// startHotShard returns a shard that only its leader can carry. The other members have the capacities 1 and 3.
func startHotShard(t *testing.T) (*simulation, *modelShard) {
	t.Parallel()
	nodes := buildNodes(0, 6, 3)
	for index, capacity := range []int{1, 1, 1, 3, 3, 9} {
		nodes[index].Capacity = capacity
	}
	s := startSimulation(t, nodes, placement.Settings{ReplicaCount: 6}, allMechanisms)
	for _, planner := range s.planners {
		planner.SetResources(60, 1<<30)
	}
	hot := s.listShardsLedAt(9)[0]
	hot.workRate = hotWorkRate
	s.runFor(5 * time.Second)
	return s, hot
}

func TestHotShardsSuccessorIsTheStrongestOtherMember(t *testing.T) {
	s, hot := startHotShard(t)
	policy := s.computePolicy(hot)
	for index, entry := range hot.Table.Members {
		isWeakest := s.clusterMap.FindNode(entry.Node).Capacity == 1
		if policy.Avoided.Has(index) != isWeakest {
			t.Errorf("member %d is avoided: %t, expected %t", index, !isWeakest, isWeakest)
		}
	}
}

func TestHotShardDoesNotReturnToANodeThatKeepsStalling(t *testing.T) {
	for stallCount, expectedReturns := range map[int]bool{1: true, 2: false} {
		t.Run(map[bool]string{true: "one stall", false: "two stalls"}[expectedReturns], func(t *testing.T) {
			s, hot := startHotShard(t)
			strongest := s.FindNode(hot.leader)
			index := slices.IndexFunc(hot.Table.Members, func(entry quorum.Member) bool { return s.clusterMap.FindNode(entry.Node).Capacity == 3 })
			s.setLeader(hot, hot.Table.Members[index].Node)
			for range stallCount {
				strongest.Paused = true
				s.AdvanceTime(75 * ms)
				strongest.Paused = false
				s.runFor(500 * ms)
			}
			s.runFor(2500 * ms)
			if verdict := s.FindNode(hot.leader).Monitor.GetVerdict(strongest.ID); verdict.State != health.Healthy {
				t.Fatalf("the node is %s, expected too few stalls for a verdict", verdict.Describe())
			}
			if returns := hot.leader == strongest.ID; returns != expectedReturns {
				t.Errorf("the shard has returned: %t, expected %t", returns, expectedReturns)
			}
		})
	}
}
