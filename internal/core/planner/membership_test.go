package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/damping"
	"bunting.example/wqkv/internal/core/health/healthtest"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

var shortRebuild = placement.Settings{RebuildDelay: 10 * time.Second}

func (s *simulation) countReplicas(node quorum.NodeID) (count int) {
	for _, shard := range s.shards {
		count += countIf(shard.Table.FindMember(node) >= 0)
	}
	return count
}

func TestDeadNodeIsRebuiltAfterDelayAndReturns(t *testing.T) {
	t.Parallel()
	nodes := buildNodes(0, 18, 3)
	for index := range nodes {
		nodes[index].Machine = fmt.Sprint("m", index%9)
	}
	s := startSimulation(t, nodes, shortRebuild, allMechanisms)
	dead := s.Nodes[0]
	dead.Dead = true
	s.runFor(9 * time.Second)
	s.expectAtMost("joins", 0, getJoinCount)
	s.runFor(10 * time.Second)
	s.expectAtMost("joins", 1, getJoinCount)
	s.expectAtMost("replicas on one machine", 1, func(shard *modelShard) (maximum int) {
		counts := map[string]int{}
		for _, entry := range shard.Table.Members {
			machine := s.clusterMap.FindNode(entry.Node).Machine
			counts[machine]++
			maximum = max(maximum, counts[machine])
		}
		return maximum
	})
	if count := s.countReplicas(dead.ID); count != 0 {
		t.Errorf("the dead node has %d replicas, expected 0", count)
	}
	dead.Dead = false
	s.runFor(30 * time.Second)
	s.expectIntendedState()
}

func TestOutageStartsNoMoves(t *testing.T) {
	for name, isCutOff := range map[string]func(index int) bool{
		"zone":  func(index int) bool { return index%3 == 0 },
		"split": func(index int) bool { return index < 5 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSimulation(t, buildNodes(0, 15, 3), shortRebuild, allMechanisms)
			sides := map[quorum.NodeID]bool{}
			for index, node := range s.Nodes {
				sides[node.ID] = isCutOff(index)
			}
			s.LinkDelay = func(from, to quorum.NodeID) time.Duration {
				return healthtest.Unreachable * time.Duration(countIf(sides[from] != sides[to]))
			}
			s.runFor(time.Minute)
			s.LinkDelay = nil
			s.runFor(30 * time.Second)
			s.expectAtMost("joins", 0, getJoinCount)
			s.expectIntendedState()
		})
	}
}

func TestSlowMajorityGetsFastReplica(t *testing.T) {
	for _, zoneCount := range []int{1, 3} {
		t.Run(fmt.Sprint(zoneCount, " zones"), func(t *testing.T) {
			t.Parallel()
			s := startSimulation(t, buildNodes(0, 42, zoneCount), placement.Settings{}, allMechanisms)
			onset := s.Now
			for _, entry := range s.shards[1].Table.Members {
				s.FindNode(entry.Node).SendDelay = 800 * ms
			}
			s.runFor(10 * time.Second)
			t.Logf("last action after %v", s.lastAction-onset)
			s.expectAtMost("missing fast votes", 0, func(shard *modelShard) int {
				missing := shard.Table.WriteThreshold
				for _, entry := range shard.Table.Members {
					missing -= entry.Votes * countIf(s.FindNode(entry.Node).SendDelay == 0)
				}
				return missing
			})
			s.expectAtMost("slow leaders", 0, func(shard *modelShard) int { return countIf(s.FindNode(shard.leader).SendDelay > 0) })
		})
	}
}

func TestCellWithoutSpareNodeBorrows(t *testing.T) {
	t.Parallel()
	settings := shortRebuild
	settings.ReplicaCount, settings.CellSize = 7, 8
	s := startSimulation(t, buildNodes(0, 16, 1), settings, allMechanisms)
	members := s.shards[1].Table.Members
	s.FindNode(members[1].Node).Dead, s.FindNode(members[2].Node).Dead = true, true
	s.runFor(30 * time.Second)
	if count := s.countReplicas(members[1].Node) + s.countReplicas(members[2].Node); count != 0 {
		t.Errorf("the dead nodes have %d replicas, expected 0", count)
	}
}

func TestMembershipChangesConverge(t *testing.T) {
	for _, mechanisms := range []Mechanisms{allMechanisms, {}} {
		t.Run(fmt.Sprint(mechanisms), func(t *testing.T) {
			t.Parallel()
			s := startSimulation(t, buildNodes(0, 7, 3), placement.Settings{}, mechanisms)
			start := s.Now
			s.setMap(s.clusterMap.AddNodes(buildNodes(7, 35, 3)...))
			s.runFor(20 * time.Second)
			s.expectIntendedState()
			s.expectAtMost("joins", 6, getJoinCount)
			t.Logf("converged after %v, at most %d joins at once and %d reweights per shard", s.lastAction-start, s.maxJoining, s.findMaximum(getReweightCount))
			s.Nodes[1].Dead = true
			s.setMap(s.clusterMap.RemoveNode("n2"))
			s.setMap(s.clusterMap.DrainNode("n1"))
			s.runFor(10 * time.Second)
			s.expectIntendedState()
		})
	}
}

func TestDrainDoesNotWaitForDeadSuccessor(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 9, 1), placement.Settings{}, allMechanisms)
	s.Nodes[1].Dead = true
	s.setMap(s.clusterMap.DrainNode("n1"))
	s.runFor(45 * time.Second)
	if count := s.countReplicas(s.Nodes[0].ID); count != 0 {
		t.Errorf("the draining node has %d replicas, expected 0", count)
	}
}

// The harness checks every proposal; after the faults end, the planner must undo all that it did.
func TestRandomFaultsEndInIntendedState(t *testing.T) {
	// Under seeds 35, 36 and 67, the only feasible tables violate the policy at some point.
	checkRandomFaults(t, 0, 1, 2, 3, 4, 5, 35, 36, 67)
}

// Under these seeds the preferred leader returns before another replaced member.
func TestReturnedLeaderDelaysNoOtherReturn(t *testing.T) {
	checkRandomFaults(t, 17, 28, 62, 71, 441, 606, 659)
}

// Under these seeds, a shard has more replaced members than the limit on changes lets return one at a time.
func TestReplacedMembersReturnTogether(t *testing.T) { checkRandomFaults(t, 160, 173, 192, 667) }

func checkRandomFaults(t *testing.T, seeds ...uint64) {
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, settings := rand.New(rand.NewPCG(seed, 0)), shortRebuild
			settings.ReplicaCount = 5 + int(seed%3)
			s := startSimulation(t, buildNodes(0, 9, 1+2*int(seed%2)), settings, allMechanisms)
			names := []string{"network 800ms", "network 20ms", "disk 800ms", "pause"}
			for step := range 30 {
				if step == 15 {
					s.setMap(s.clusterMap.AddNodes(buildNodes(9, 3, 1+2*int(seed%2))...))
				}
				faults[names[random.IntN(len(names))]](s.Nodes[random.IntN(len(s.Nodes))], random.IntN(3) == 0)
				s.runFor(time.Duration(random.IntN(6000)) * ms)
			}
			for _, node := range s.Nodes {
				node.SendDelay, node.DiskDelay, node.Paused = 0, 0, false
			}
			const settleTimeout = 3 * time.Minute
			s.runFor(settleTimeout)
			for _, shard := range s.shards {
				// Only the limit on a table's changes may delay a shard beyond settleTimeout.
				if history := s.planners[shard.leader].histories[shard.ID]; s.Now >= history.table.GetAdmissionTime(2) {
					s.expectIntendedShard(shard)
				}
			}
			s.runFor(damping.Window + 30*time.Second - settleTimeout)
			s.expectIntendedState()
		})
	}
}

// With three replicas in one zone, the zone rule needs the extra vote elsewhere, whichever member should lead.
func TestMovesFinishFromUnevenZones(t *testing.T) {
	nodes := buildNodes(1, 14, 3)
	s := startSimulation(t, nodes[:8], placement.Settings{}, allMechanisms)
	s.setMap(s.clusterMap.DrainNode(nodes[2].Name))
	s.runFor(time.Minute)
	if idle := s.Now - s.lastAction; idle < 20*time.Second {
		t.Errorf("the last action was %v ago, expected none in 20s", idle)
	}
	s.setMap(s.clusterMap.AddNodes(nodes[8:]...))
	s.runFor(time.Minute)
	s.expectIntendedState()
}

func TestChangeLimitDelaysNoMoveOfTheMap(t *testing.T) {
	s := startCell(t, 6, 1)
	s.setMap(s.clusterMap.AddNodes(buildNodes(7, 1, 1)...))
	added := s.Nodes[7]
	for _, node := range slices.Concat([]*healthtest.Node{added}, s.Nodes[:4]) {
		added.Paused, node.Paused = true, true
		s.runFor(2 * time.Second)
		node.Paused = node == added
	}
	added.Paused = false
	s.runFor(time.Minute)
	s.expectAtMost("intended members that are missing", 0, func(shard *modelShard) (count int) {
		for _, id := range s.clusterMap.Shards[shard.ID].Members {
			count += countIf(shard.Table.FindMember(id) < 0)
		}
		return count
	})
}

func TestDrainOfSubstituteEndsDeferredReturn(t *testing.T) {
	s := startCell(t, 5, 1)
	for _, node := range slices.Concat(s.Nodes[:3], s.Nodes[:3]) {
		node.SendDelay = 800 * ms
		s.runFor(5 * time.Second)
		node.SendDelay = 0
		s.runFor(25 * time.Second)
	}
	s.runFor(time.Minute)
	var substitute quorum.NodeID
	for _, shard := range s.shards {
		for _, entry := range shard.Table.Members {
			if !slices.Contains(s.clusterMap.Shards[shard.ID].Members, entry.Node) {
				substitute = entry.Node
			}
		}
	}
	if substitute == 0 {
		t.Fatal("no shard has a substitute, expected a deferred return")
	}
	s.setMap(s.clusterMap.DrainNode(s.clusterMap.FindNode(substitute).Name))
	s.runFor(30 * time.Second)
	s.expectAtMost("replicas on the drained node", 0, func(shard *modelShard) int { return countIf(shard.Table.FindMember(substitute) >= 0) })
}

func TestDrainDoesNotWaitForProbation(t *testing.T) {
	s := startCell(t, 6, 1)
	s.Nodes[0].Paused = true
	s.runFor(time.Second)
	s.Nodes[0].Paused = false
	s.setMap(s.clusterMap.DrainNode("n2"))
	if s.runFor(5 * time.Second); s.countReplicas(s.Nodes[1].ID) != 0 {
		t.Errorf("the draining node has %d replicas, expected 0", s.countReplicas(s.Nodes[1].ID))
	}
}
