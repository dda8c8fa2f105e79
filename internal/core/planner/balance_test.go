package planner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/damping"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/placement/placementtest"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// peakPressure and hotWorkRate are those of the merchant workload at the peak.
	peakPressure = 800
	hotWorkRate  = 5000 * WriteWork
)

// startLoadedCell starts nine nodes, three of each capacity, at peakPressure and 60% of their CPU.
func startLoadedCell(t *testing.T, replicaCount int, capacities [3]int, editMap ...func(*placement.Map)) *simulation {
	t.Parallel()
	nodes, capacitySum := buildNodes(0, 9, 3), 0
	for index := range nodes {
		nodes[index].Capacity = capacities[index/3]
		capacitySum += nodes[index].Capacity
	}
	s := startSimulation(t, nodes, placement.Settings{ReplicaCount: replicaCount}, allMechanisms, editMap...)
	for _, shard := range s.shards {
		shard.workRate = peakPressure * capacitySum / len(s.shards)
	}
	for _, planner := range s.planners {
		planner.SetResources(60, 1<<30)
	}
	s.runFor(20 * time.Second)
	s.expectAtMost("handovers under even load", 0, getHandoverCount)
	return s
}

func (s *simulation) getLeaderCapacity(shard *modelShard) int {
	return s.clusterMap.FindNode(shard.leader).Capacity
}

func (s *simulation) listShardsLedAt(capacity int) []*modelShard {
	return slices.DeleteFunc(slices.Clone(s.shards), func(shard *modelShard) bool { return s.getLeaderCapacity(shard) != capacity })
}

func TestHotShardMovesToAStrongNodeAndStays(t *testing.T) {
	for replicaCount := 5; replicaCount <= 7; replicaCount++ {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			s := startLoadedCell(t, replicaCount, [3]int{1, 3, 7}, placementtest.SpreadLeaders)
			hot, onset := s.listShardsLedAt(1)[0], s.Now
			hot.workRate += hotWorkRate
			s.runFor(5 * time.Second)
			t.Logf("last action after %v", s.lastAction-onset)
			leader := hot.leader
			if s.getLeaderCapacity(hot) != 7 || replicaCount == 6 && hot.Table.GetVotes(leader) != 2 {
				t.Errorf("leader of capacity %d with %s, expected capacity 7 and the most votes", s.getLeaderCapacity(hot), formatTable(hot.Table))
			}
			for index, entry := range hot.Table.Members {
				isWeak := s.clusterMap.FindNode(entry.Node).Capacity < 7
				if policy := s.computePolicy(hot); policy.Avoided.Has(index) != isWeak || isWeak && policy.SelectSuccessor(1<<replicaCount-1) == index {
					t.Errorf("member %d, weak=%v: policy %+v, expected the weak members to be avoided, and none to succeed", index, isWeak, policy)
				}
			}
			s.runFor(5 * time.Minute)
			s.expectAtMost("handovers", 1, getHandoverCount)
			s.expectAtMost("reweights of other shards", 0, func(shard *modelShard) int { return shard.reweightCount * countIf(shard != hot) })
			s.FindNode(leader).Dead = true
			s.runFor(5 * time.Second)
			if s.getLeaderCapacity(hot) != 7 {
				t.Errorf("leader of capacity %d after a failover, expected 7", s.getLeaderCapacity(hot))
			}
			s.FindNode(leader).Dead, hot.workRate = false, hot.workRate-hotWorkRate
			s.runFor(damping.Window + time.Minute)
			s.expectIntendedState()
		})
	}
}

func TestHotKeyThatMovesIsFollowed(t *testing.T) {
	s := startLoadedCell(t, 6, [3]int{1, 3, 7}, placementtest.SpreadLeaders)
	weakShards := s.listShardsLedAt(1)
	for turn := range 100 {
		hot := weakShards[turn%len(weakShards)]
		hot.workRate += hotWorkRate
		s.runFor(3 * time.Second)
		if s.getLeaderCapacity(hot) != 7 {
			t.Fatalf("turn %d: leader of capacity %d after 3 s, expected 7", turn, s.getLeaderCapacity(hot))
		}
		hot.workRate -= hotWorkRate
	}
	s.expectAtMost("changes in 5 minutes", 4, countChangesInWindow)
}

func TestHotShardsOfOneNodeSpread(t *testing.T) {
	for _, capacities := range [][3]int{{1, 3, 7}, {7, 7, 7}} {
		t.Run(fmt.Sprint(capacities), func(t *testing.T) {
			s := startLoadedCell(t, 6, capacities, placementtest.SpreadLeaders)
			hotShards := slices.DeleteFunc(slices.Clone(s.shards), func(shard *modelShard) bool { return shard.leader != s.Nodes[8].ID })[:3]
			for _, hot := range hotShards {
				hot.workRate += hotWorkRate
			}
			s.runFor(5 * time.Second)
			for index, hot := range hotShards {
				if other := hotShards[(index+1)%len(hotShards)]; hot.leader == other.leader || s.getLeaderCapacity(hot) != 7 {
					t.Errorf("hot shard %d has a leader of capacity %d, shared: %v; expected a strong one of its own", hot.ID, s.getLeaderCapacity(hot), hot.leader == other.leader)
				}
			}
			s.runFor(30 * time.Second)
			settledAt := s.Now
			s.runFor(5 * time.Minute)
			s.expectAtMost("reweights", 0, getReweightCount)
			if s.lastAction > settledAt {
				t.Errorf("an action %v after the load had settled, expected none", s.lastAction-settledAt)
			}
		})
	}
}

// The map gives all nodes one capacity, and one has a quarter of it.
func TestSaturatedNodeShedsLeaders(t *testing.T) {
	s := startLoadedCell(t, 6, [3]int{7, 7, 7})
	weak, onset := s.Nodes[0].ID, s.Now
	for range 600 {
		workRate := 0
		for _, shard := range s.shards {
			workRate += shard.workRate * countIf(shard.leader == weak)
		}
		busyPercent := min(40+200*workRate/(7*peakPressure), 100)
		s.planners[weak].SetResources(uint8(busyPercent), 1<<30)
		s.runFor(500 * ms)
		if busyPercent == 100 && s.Now > onset+10*time.Second {
			t.Fatalf("the node is saturated after %v, expected it to shed work within 10 s", s.Now-onset)
		}
	}
	s.expectAtMost("handovers", 2, getHandoverCount)
	s.expectAtMost("reweights", 0, getReweightCount)
}

func TestHotShardPrefersProbationToOverload(t *testing.T) {
	s := startLoadedCell(t, 6, [3]int{1, 3, 7}, placementtest.SpreadLeaders)
	hot := s.listShardsLedAt(1)[0]
	for _, node := range s.Nodes[6:] {
		node.Paused = true
		s.runFor(time.Second)
		node.Paused = false
		s.runFor(time.Second)
	}
	hot.workRate += 2 * hotWorkRate
	if s.runFor(5 * time.Second); s.getLeaderCapacity(hot) != 7 {
		t.Errorf("leader of capacity %d while the strong nodes are on probation, expected 7", s.getLeaderCapacity(hot))
	}
}

// runWithCPUModel runs for duration, during which each node is fully busy at saturationPressure.
func (s *simulation) runWithCPUModel(duration time.Duration, saturationPressure int) (maxBusyPercent int) {
	for range duration / loadInterval {
		maxBusyPercent = 0
		for _, node := range s.clusterMap.Nodes {
			busyPercent := min(100*s.sumWorkRates(node.ID)/(node.Capacity*saturationPressure), 100)
			s.planners[node.ID].SetResources(uint8(busyPercent), 1<<30)
			maxBusyPercent = max(maxBusyPercent, busyPercent)
		}
		s.runFor(loadInterval)
	}
	return maxBusyPercent
}

func (s *simulation) expectStrongLeaders() {
	s.t.Helper()
	if count := len(s.shards) - len(s.listShardsLedAt(7)); count > 0 {
		s.t.Errorf("at %v weak nodes lead %d shards, expected none", s.Now, count)
	}
}

// The strong nodes have 1.57 times the cell's mean pressure, which alone would keep a shard from returning.
func TestShardsReturnFromWeakNodesAfterAFault(t *testing.T) {
	const saturationPressure = 3 * peakPressure
	s := startLoadedCell(t, 6, [3]int{1, 3, 7})
	s.Nodes[8].Paused = true
	s.runWithCPUModel(3*time.Second, saturationPressure)
	if len(s.listShardsLedAt(7)) == len(s.shards) {
		t.Fatal("no weak node leads during the pause, expected some")
	}
	s.Nodes[8].Paused = false
	s.runWithCPUModel(30*time.Second, saturationPressure)
	s.expectStrongLeaders()
}

func TestSaturatedStrongNodesGiveShardsToWeakOnesAndTakeThemBack(t *testing.T) {
	const saturationPressure = 3 * peakPressure / 2
	s := startLoadedCell(t, 6, [3]int{1, 3, 7})
	if busyPercent := s.runWithCPUModel(10*time.Second, saturationPressure); busyPercent >= saturatedPercent {
		t.Errorf("a node is %d%% busy after 10 s, expected less than %d%%", busyPercent, saturatedPercent)
	}
	settledAt := s.Now
	if s.runWithCPUModel(time.Minute, saturationPressure); s.lastAction > settledAt {
		t.Errorf("an action %v after the load had settled, expected none", s.lastAction-settledAt)
	}
	s.runWithCPUModel(30*time.Second, 2*saturationPressure)
	s.expectStrongLeaders()
}

// The first node's lowered capacity makes it weaker than the second, but it has no room for the second's shards.
func TestSecondSaturatedNodeShedsLeadersToo(t *testing.T) {
	s := startLoadedCell(t, 6, [3]int{7, 7, 7})
	for count := 1; count <= 2; count++ {
		maxBusyPercent := 100
		for deadline := s.Now + 10*time.Second; s.Now < deadline && maxBusyPercent >= saturatedPercent; {
			maxBusyPercent = 0
			for _, node := range s.Nodes[:count] {
				busyPercent := min(30+160*s.sumWorkRates(node.ID)/(7*peakPressure), 100)
				s.planners[node.ID].SetResources(uint8(busyPercent), 1<<30)
				maxBusyPercent = max(maxBusyPercent, busyPercent)
			}
			s.runFor(loadInterval)
		}
		if maxBusyPercent >= saturatedPercent {
			t.Fatalf("one of %d overrated nodes is %d%% busy after 10 s, expected less than %d%%", count, maxBusyPercent, saturatedPercent)
		}
	}
}

func (s *simulation) sumWorkRates(leader quorum.NodeID) (workRate int) {
	for _, shard := range s.shards {
		workRate += shard.workRate * countIf(shard.leader == leader)
	}
	return workRate
}
