package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/health/healthtest"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

func startCell(t *testing.T, replicaCount, zoneCount int) *simulation {
	t.Parallel()
	return startSimulation(t, buildNodes(0, 7, zoneCount), placement.Settings{ReplicaCount: replicaCount}, allMechanisms)
}

var faults = map[string]func(node *healthtest.Node, active bool){
	"network 800ms": func(node *healthtest.Node, active bool) { node.SendDelay = 800 * ms * time.Duration(countIf(active)) },
	"network 20ms":  func(node *healthtest.Node, active bool) { node.SendDelay = 20 * ms * time.Duration(countIf(active)) },
	"disk 800ms":    func(node *healthtest.Node, active bool) { node.DiskDelay = 800 * ms * time.Duration(countIf(active)) },
	"pause":         func(node *healthtest.Node, active bool) { node.Paused = active },
}

func TestFaultAndRecoveryCostOneChangeEach(t *testing.T) {
	for name, setFault := range faults {
		for replicaCount := 5; replicaCount <= 7; replicaCount++ {
			t.Run(fmt.Sprint(name, " replicas ", replicaCount), func(t *testing.T) {
				s := startCell(t, replicaCount, 1)
				node, onset := s.Nodes[0], s.Now
				setFault(node, true)
				s.runFor(3 * time.Second)
				t.Logf("last action after %v", s.lastAction-onset)
				s.expectAtMost("votes or leadership on the faulty node", 0, func(shard *modelShard) int {
					return shard.Table.GetVotes(node.ID) + countIf(shard.leader == node.ID)
				})
				s.runFor(5 * time.Second)
				setFault(node, false)
				s.runFor(25 * time.Second)
				s.expectIntendedState()
				s.expectAtMost("changes", 2, getChangeCount)
			})
		}
	}
}

func TestFlappingNodeCausesFewReweights(t *testing.T) {
	for name, halfPeriods := range map[string][]time.Duration{
		"network 800ms": {500 * ms, time.Second, 15 * time.Second, 30 * time.Second},
		"network 20ms":  {5 * time.Second, 20 * time.Second},
		"disk 800ms":    {20 * time.Second, 2 * time.Second},
		"pause":         {300 * ms},
	} {
		for index, halfPeriod := range halfPeriods {
			t.Run(fmt.Sprint(name, " every ", halfPeriod), func(t *testing.T) {
				s := startCell(t, 6+index%2, 1)
				for active := true; s.Now < 5*time.Minute; active = !active {
					faults[name](s.Nodes[0], active)
					s.runFor(halfPeriod)
				}
				t.Logf("at most %d reweights and %d handovers per shard", s.findMaximum(getReweightCount), s.findMaximum(getHandoverCount))
				s.expectAtMost("reweights", 4, getReweightCount)
			})
		}
	}
}

func TestShortPauseMovesNoVotes(t *testing.T) {
	s := startCell(t, 6, 1)
	s.Nodes[0].Paused = true
	s.runFor(400 * ms)
	s.Nodes[0].Paused = false
	s.runFor(3 * time.Second)
	s.expectAtMost("handovers", 0, getHandoverCount)
	s.runFor(2 * time.Second)
	s.expectIntendedState()
	if reweights, handovers := s.findMaximum(getReweightCount), s.findMaximum(getHandoverCount); reweights != 0 || handovers != 1 {
		t.Errorf("%d reweights and %d handovers per shard, expected 0 and 1", reweights, handovers)
	}
}

func TestUniformConditionsMoveNothing(t *testing.T) {
	for _, test := range []struct {
		noisePercent         int
		sendDelay, diskDelay time.Duration
	}{{}, {noisePercent: 30}, {noisePercent: 100}, {sendDelay: 50 * ms}, {sendDelay: 800 * ms}, {diskDelay: 800 * ms}} {
		t.Run(fmt.Sprintf("%v", test), func(t *testing.T) {
			s := startCell(t, 6, 1)
			s.NoisePercent = test.noisePercent
			for _, node := range s.Nodes {
				node.SendDelay, node.DiskDelay = test.sendDelay, test.diskDelay
			}
			s.runFor(time.Minute + 9*time.Minute*time.Duration(countIf(test.noisePercent > 0)))
			s.expectAtMost("reweights", 0, getReweightCount)
			s.expectIntendedState()
		})
	}
}

func TestLeadersSettleOnFasterNodes(t *testing.T) {
	for name, slowDown := range map[string]func(*simulation){
		"distant site": func(s *simulation) {
			oneWay := map[string]time.Duration{"z0z1": 15 * ms, "z0z2": 40 * ms, "z1z2": 40 * ms}
			s.LinkDelay = func(from, to quorum.NodeID) time.Duration {
				first, second := s.clusterMap.FindNode(from).Zone, s.clusterMap.FindNode(to).Zone
				return oneWay[min(first, second)+max(first, second)]
			}
		},
		"slower disks": func(s *simulation) { s.Nodes[2].DiskDelay, s.Nodes[5].DiskDelay = 8*ms, 8*ms },
	} {
		t.Run(name, func(t *testing.T) {
			s := startCell(t, 6, 3)
			s.NoisePercent = 10
			slowDown(s)
			s.runFor(2 * time.Minute)
			s.expectAtMost("leaders in zone z2", 0, func(shard *modelShard) int { return countIf(s.clusterMap.FindNode(shard.leader).Zone == "z2") })
			s.expectAtMost("missing leader votes", 0, func(shard *modelShard) int { return 2 - shard.Table.GetVotes(shard.leader) })
			s.expectAtMost("reweights", 1, getReweightCount)
			s.expectAtMost("handovers", 1, getHandoverCount)
			s.LinkDelay, s.Nodes[2].DiskDelay, s.Nodes[5].DiskDelay = nil, 0, 0
			s.runFor(10 * time.Second)
			s.expectIntendedState()
		})
	}
}

func TestBadLinkBouncesNoShard(t *testing.T) {
	for _, delay := range []time.Duration{60 * ms, 800 * ms, healthtest.Unreachable} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			s := startCell(t, 6, 1)
			s.LinkDelay = func(from, to quorum.NodeID) time.Duration {
				return delay * time.Duration(countIf(from == s.Nodes[0].ID && to == s.Nodes[1].ID))
			}
			s.runFor(70 * time.Second)
			s.expectAtMost("reweights", 2, getReweightCount)
			s.expectAtMost("handovers", 0, getHandoverCount)
			s.expectAtMost("joins", 0, getJoinCount)
		})
	}
}

func TestManualTableStaysUntilExpiryOrFault(t *testing.T) {
	s := startCell(t, 6, 1)
	shard := s.shards[1]
	setManualTable := func() {
		members := append([]quorum.Member(nil), shard.Table.Members...)
		members[0].Votes, members[1].Votes = 1, 2
		shard.Table = quorum.Table{Epoch: shard.Table.Epoch + 1, Members: members, ReadThreshold: 4, WriteThreshold: 4}
		shard.Manual, shard.changedAt, shard.reweightCount = true, s.Now, 0
	}
	setManualTable()
	shard.changedAt -= manualLifetime - time.Minute
	s.runFor(59 * time.Second)
	s.expectAtMost("reweights", 0, getReweightCount)
	s.runFor(10 * time.Second)
	s.expectIntendedState()
	setManualTable()
	s.FindNode(shard.Table.Members[1].Node).Dead = true
	s.runFor(time.Second)
	if actual := formatTable(shard.Table); actual != "101111 W3 R3" {
		t.Errorf("table %s after a voter died, expected 101111 W3 R3", actual)
	}
}

func TestManualTableWithExtraVotersShrinksToIntendedMembers(t *testing.T) {
	s := startSimulation(t, buildNodes(0, 8, 1), placement.Settings{}, allMechanisms)
	var members []quorum.Member
	for _, node := range s.Nodes {
		members = append(members, quorum.Member{Node: node.ID, Votes: 1})
	}
	s.shards[1].Table, s.shards[1].Manual = quorum.Table{Epoch: 2, Members: members, ReadThreshold: 4, WriteThreshold: 5}, true
	s.runFor(3 * time.Second)
	s.expectIntendedState()
}

func TestReweightingOffKeepsEqualVotesAndLeaders(t *testing.T) {
	s := startSimulation(t, buildNodes(0, 7, 1), placement.Settings{}, Mechanisms{})
	s.Nodes[0].DiskDelay = 800 * ms
	s.runFor(2 * time.Minute)
	s.expectAtMost("unequal tables", 0, func(shard *modelShard) int { return countIf(formatTable(shard.Table) != "111111 W4 R3") })
	s.expectAtMost("reweights", 1, getReweightCount)
	s.expectAtMost("handovers", 0, getHandoverCount)
}

func BenchmarkPlan(b *testing.B) {
	s := startSimulation(b, buildNodes(0, 7, 1), placement.Settings{}, allMechanisms)
	shard := s.shards[1]
	planner := s.planners[shard.leader]
	for _, epochStep := range []uint64{0, 1} {
		b.Run(fmt.Sprint("changed inputs ", epochStep), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				shard.Table.Epoch += epochStep
				planner.Plan(&shard.ShardView)
			}
		})
	}
}

// A node that queues while it leads is fast once it does not, so a move would cause the next.
func TestQueueingMovesNoLeader(t *testing.T) {
	for _, busyPercent := range []uint8{0, 80} {
		s := startSimulation(t, buildNodes(0, 9, 3), placement.Settings{}, allMechanisms)
		busy, random := s.Nodes[4].ID, rand.New(rand.NewPCG(1, 1))
		s.LinkDelay = func(from, to quorum.NodeID) time.Duration {
			if (from == busy || to == busy) && slices.ContainsFunc(s.shards, func(shard *modelShard) bool { return shard.leader == busy }) {
				return 2*ms + time.Duration(random.ExpFloat64()*float64(4*ms))
			}
			return 0
		}
		s.planners[busy].SetResources(busyPercent, 1<<30)
		for _, shard := range s.shards {
			shard.workRate = 100 * countIf(busyPercent > 0)
		}
		s.runFor(5 * time.Minute)
		s.expectAtMost("reweights", 0, getReweightCount)
		s.expectAtMost("handovers", 0, getHandoverCount)
		s.expectIntendedState() // the model's elections are no handovers
	}
}

func TestLeadershipReturnsLaterAfterEachTakeover(t *testing.T) {
	s := startCell(t, 6, 1)
	shard := s.shards[1]
	preferred := shard.leader
	for _, expected := range []time.Duration{10 * time.Second, 20 * time.Second, 40 * time.Second} {
		s.setLeader(shard, shard.Table.Members[1].Node)
		s.runFor(expected - time.Second)
		if suppressions := s.planners[shard.leader].GetSuppressions(shard.ID); len(suppressions) != 1 || suppressions[0].Change != changeLeadership || suppressions[0].Node != preferred {
			t.Fatalf("%+v is suppressed just before %v, expected the leadership of %d", suppressions, expected, preferred)
		}
		s.runFor(3 * time.Second)
		s.expectIntendedState()
	}
}
