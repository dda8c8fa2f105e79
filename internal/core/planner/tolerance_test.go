package planner

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/damping"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

func (s *simulation) expectNothingOn(node quorum.NodeID) {
	s.t.Helper()
	s.expectAtMost("votes or leadership on the faulty node", 0, func(shard *modelShard) int {
		return shard.Table.GetVotes(node) + countIf(shard.leader == node)
	})
}

// With every vote in place, a shard survives the crash of any minority of the members beside the slow one.
func TestSlowMemberIsReplacedWithoutLoweringTheMargin(t *testing.T) {
	for _, name := range []string{"network 800ms", "network 20ms", "disk 800ms"} {
		for _, test := range []struct{ replicaCount, nodeCount, zoneCount int }{{5, 6, 1}, {7, 8, 1}, {5, 7, 3}, {7, 9, 3}} {
			t.Run(fmt.Sprint(name, test), func(t *testing.T) {
				t.Parallel()
				s := startSimulation(t, buildNodes(0, test.nodeCount, test.zoneCount), placement.Settings{ReplicaCount: test.replicaCount}, allMechanisms)
				node, onset := s.Nodes[1], s.Now
				faults[name](node, true)
				for s.Now < onset+5*time.Second {
					s.runFor(roundInterval)
					s.expectAtMost("missing failure margin", 0, func(shard *modelShard) int { return test.replicaCount/2 - ComputeFailureMargin(shard.Table) })
				}
				t.Logf("last action after %v", s.lastAction-onset)
				s.expectNothingOn(node.ID)
				s.expectAtMost("changes", 1, getChangeCount)
			})
		}
	}
}

func countChangesInWindow(shard *modelShard) (maximum int) {
	first := 0
	for last, changedAt := range shard.changeTimes {
		for changedAt-shard.changeTimes[first] >= damping.Window {
			first++
		}
		maximum = max(maximum, last-first+1)
	}
	return maximum
}

// A fixed period misses the worst pattern, in which a node fails again as soon as it has its votes back.
func TestAdaptiveFlappingStaysWithinTheChangeLimit(t *testing.T) {
	for name, setFault := range faults {
		for _, test := range []struct{ replicaCount, nodeCount int }{{5, 5}, {5, 7}, {6, 7}, {7, 7}} {
			t.Run(fmt.Sprint(name, test), func(t *testing.T) {
				t.Parallel()
				s := startSimulation(t, buildNodes(0, test.nodeCount, 1), placement.Settings{ReplicaCount: test.replicaCount}, allMechanisms)
				node, random := s.Nodes[0], rand.New(rand.NewPCG(1, 2))
				for s.Now < 8*time.Minute {
					setFault(node, true)
					s.runFor(time.Second + time.Duration(random.IntN(5000))*ms)
					setFault(node, false)
					for s.runFor(time.Second); s.findMaximum(func(shard *modelShard) int { return shard.Table.GetVotes(node.ID) }) == 0; {
						s.runFor(time.Second)
					}
					s.runFor(3 * time.Second)
				}
				s.expectAtMost("changes in 5 minutes", 4, countChangesInWindow)
			})
		}
	}
}

func TestSlownessThatRotatesStaysWithinTheChangeLimit(t *testing.T) {
	for replicaCount := 5; replicaCount <= 7; replicaCount++ {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			s := startCell(t, replicaCount, 1)
			for turn := 0; s.Now < 8*time.Minute; turn++ {
				node := s.Nodes[turn%len(s.Nodes)]
				node.SendDelay = 20 * ms
				s.runFor(5 * time.Second)
				node.SendDelay = 0
				s.runFor(20 * time.Second)
			}
			s.expectAtMost("changes in 5 minutes", 4, countChangesInWindow)
		})
	}
}

func TestRollingRestartIsNoFlapping(t *testing.T) {
	s := startCell(t, 6, 1)
	for _, node := range s.Nodes {
		for _, isDown := range []bool{true, false} {
			for _, observer := range s.Nodes {
				observer.Monitor.SetAnnouncements(node.ID, isDown, false)
			}
			node.Paused = isDown
			s.runFor(3 * time.Second)
		}
	}
	s.runFor(30 * time.Second)
	s.expectIntendedState()
}

func TestShardMovesOnlyWhereItFits(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 9, 1), shortRebuild, allMechanisms)
	large := s.shards[1]
	large.DataBytes = 300 << 20
	for _, node := range s.Nodes {
		s.planners[node.ID].SetResources(0, 200<<20)
		for _, entry := range large.Table.Members[:3] {
			node.Monitor.SetAnnouncements(entry.Node, false, true)
		}
	}
	s.runFor(outageDelayFactor*shortRebuild.RebuildDelay + time.Minute)
	if large.joinCount != 0 || s.findMaximum(getJoinCount) == 0 {
		t.Errorf("%d joins of the large shard and at most %d of another, expected only small shards to move", large.joinCount, s.findMaximum(getJoinCount))
	}
	for _, node := range s.Nodes {
		s.planners[node.ID].SetResources(0, 500<<20)
	}
	if s.runFor(5 * time.Second); large.joinCount == 0 {
		t.Error("the large shard did not move once it fitted")
	}
}

func TestSettledShardsAreNotPlanned(t *testing.T) {
	s := startCell(t, 6, 3)
	s.Nodes[0].DiskDelay = 800 * ms
	s.runFor(3 * time.Second)
	s.Nodes[0].DiskDelay = 0
	s.runFor(30 * time.Second)
	s.expectIntendedState()
	s.planCount = 0
	if s.runFor(time.Minute); s.planCount != 0 {
		t.Errorf("%d calls of Plan in an idle, healthy cell, expected 0", s.planCount)
	}
}

func TestLeadersLeaveSlowLinksWithinThreeSeconds(t *testing.T) {
	for name, test := range map[string]struct {
		getDelay    func(from, to string) time.Duration
		avoidedZone string
	}{
		"distant zone": {func(from, to string) time.Duration {
			return 12 * ms * time.Duration(countIf((from == "z2") != (to == "z2")))
		}, "z2"},
		"slow direction": {func(from, to string) time.Duration {
			return 200 * ms * time.Duration(countIf(from == "z0" && to == "z1"))
		}, "z0z1"},
	} {
		for replicaCount := 5; replicaCount <= 7; replicaCount++ {
			t.Run(fmt.Sprint(name, replicaCount), func(t *testing.T) {
				s := startCell(t, replicaCount, 3)
				getZone := func(id quorum.NodeID) string { return s.clusterMap.FindNode(id).Zone }
				s.LinkDelay = func(from, to quorum.NodeID) time.Duration { return test.getDelay(getZone(from), getZone(to)) }
				onset := s.Now
				for _, duration := range []time.Duration{3 * time.Second, time.Minute} {
					s.runFor(duration)
					t.Logf("last action after %v", s.lastAction-onset)
					s.expectAtMost("leaders behind a slow link", 0, func(shard *modelShard) int { return countIf(strings.Contains(test.avoidedZone, getZone(shard.leader))) })
				}
				s.expectAtMost("joins", 0, getJoinCount)
				s.expectAtMost("changes", 2, getChangeCount)
			})
		}
	}
}

// Under these seeds, a node whose own fault is over 5 minutes old returns to a shard that others have changed since.
func TestRandomSlownessStaysWithinTheChangeLimit(t *testing.T) {
	for _, seed := range []uint64{6, 36} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, random := startCell(t, 5, 1), rand.New(rand.NewPCG(seed, 0))
			for s.Now < 15*time.Minute {
				node := s.Nodes[min(random.IntN(7), random.IntN(7))]
				node.SendDelay = 20 * ms
				s.runFor(time.Duration(1000+random.IntN(6000)) * ms)
				node.SendDelay = 0
				s.runFor(time.Duration(1+random.IntN(100)) * time.Second)
			}
			s.expectAtMost("changes in 5 minutes", 4, countChangesInWindow)
		})
	}
}
