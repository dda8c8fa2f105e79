package planner

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/health/healthtest"
	"bunting.example/wqkv/internal/core/quorum"
)

func (s *simulation) alternateFault(node *healthtest.Node, downtime, uptime, duration time.Duration) {
	for end := s.Now + duration; s.Now < end; {
		node.Dead = true
		s.runFor(min(downtime, end-s.Now))
		node.Dead = false
		s.runFor(min(uptime, end-s.Now))
	}
}

func TestNodeThatIsMostlyDownIsRebuiltAndReturns(t *testing.T) {
	delay := shortRebuild.RebuildDelay
	for _, cycle := range [][2]time.Duration{{9 * time.Second, time.Second}, {8 * time.Second, 7 * time.Second}, {2 * time.Second, 1500 * ms}, {450 * ms, 150 * ms}} {
		t.Run(fmt.Sprintf("down for %v, up for %v", cycle[0], cycle[1]), func(t *testing.T) {
			t.Parallel()
			s := startSimulation(t, buildNodes(0, 8, 1), shortRebuild, allMechanisms)
			faulty := s.Nodes[0]
			for range 2 {
				s.alternateFault(faulty, cycle[0], cycle[1], 3*delay)
				if count := s.countReplicas(faulty.ID); count != 0 {
					t.Fatalf("at %v the node has %d replicas, expected 0", s.Now, count)
				}
			}
			s.expectAtMost("joins", 1, getJoinCount)
			s.runFor(time.Minute)
			if s.countReplicas(faulty.ID) == 0 {
				t.Error("the node has no replica a minute after its last fault")
			}
		})
	}
}

func TestNodeWhoseLinksFailInTurnIsRebuilt(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 8, 1), shortRebuild, allMechanisms)
	faulty := s.Nodes[0].ID
	s.LinkDelay = func(from, to quorum.NodeID) time.Duration {
		if to == faulty && from != s.Nodes[1+int(s.Now/time.Second)%7].ID {
			return healthtest.Unreachable
		}
		return 0
	}
	s.runFor(3 * shortRebuild.RebuildDelay)
	if count := s.countReplicas(faulty); count != 0 {
		t.Errorf("the node has %d replicas, expected 0", count)
	}
}

func TestRaisedRebuildDelayPostponesDueRebuild(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 8, 1), shortRebuild, allMechanisms)
	s.setMap(s.clusterMap.ChangeSettings(map[string]string{"max_concurrent_moves": "0"}, false))
	dead := s.Nodes[0]
	dead.Dead = true
	s.runFor(2 * shortRebuild.RebuildDelay)
	s.setMap(s.clusterMap.ChangeSettings(map[string]string{"max_concurrent_moves": "2", "rebuild_delay": "1m"}, false))
	s.runFor(3 * shortRebuild.RebuildDelay)
	s.expectAtMost("joins", 0, getJoinCount)
	s.runFor(time.Minute)
	if count := s.countReplicas(dead.ID); count != 0 {
		t.Errorf("after the raised delay the node has %d replicas, expected 0", count)
	}
}

func TestOccasionalRestartsRebuildNothing(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 8, 1), shortRebuild, allMechanisms)
	s.alternateFault(s.Nodes[0], 4*time.Second, 20*time.Second, 8*shortRebuild.RebuildDelay)
	s.expectAtMost("joins", 0, getJoinCount)
}

func TestZoneThatIsMostlyDownKeepsItsReplicas(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 12, 4), shortRebuild, allMechanisms)
	for range 10 {
		for _, isDead := range []bool{true, true, true, false} {
			for index := range 3 {
				s.Nodes[4*index].Dead = isDead
			}
			s.runFor(time.Second)
		}
	}
	s.expectAtMost("joins", 0, getJoinCount)
}
