package planner

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// At five replicas, the zone rule keeps the dead zone's votes, so a reboot must wait.
func TestRebootBesideDeadZoneBlocksNoShard(t *testing.T) {
	for _, replicaCount := range []int{6, 7} {
		for _, interval := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprintf("%d replicas, deaths %v apart", replicaCount, interval), func(t *testing.T) {
				t.Parallel()
				s := startSimulation(t, buildNodes(0, 9, 3), placement.Settings{ReplicaCount: replicaCount}, allMechanisms)
				for index := range 3 {
					s.Nodes[3*index].Paused = true
					s.runFor(interval)
				}
				s.runFor(8 * time.Second)
				s.expectAtMost("planned reboots that block the shard", 0, s.countBlockingPlannedReboots)
				s.expectAtMost("reboots that block the shard", 0, s.countBlockingReboots)
				for _, node := range s.Nodes {
					node.Paused = false
				}
				s.runFor(6 * time.Minute)
				s.expectIntendedState()
			})
		}
	}
}

// Nodes 0, 3 and 6 share a zone, so the zone rule lets only one of them lose its vote.
func TestTwoRebootsBesideTwoDeadMembersBlockNoShard(t *testing.T) {
	for _, interval := range []time.Duration{0, 20 * time.Second} {
		t.Run(fmt.Sprintf("deaths %v apart", interval), func(t *testing.T) {
			t.Parallel()
			s := startSimulation(t, buildNodes(0, 7, 3), placement.Settings{ReplicaCount: 7}, allMechanisms)
			for index := range 2 {
				s.Nodes[3*index].Paused = true
				s.runFor(interval)
			}
			s.runFor(8 * time.Second)
			s.expectAtMost("pairs of reboots that block the shard", 0, s.countBlockingRebootPairs)
			s.runFor(time.Minute)
			s.expectAtMost("vote changes", 2, getReweightCount)
			for _, node := range s.Nodes {
				node.Paused = false
			}
			s.runFor(6 * time.Minute)
			s.expectIntendedState()
		})
	}
}

func (s *simulation) countBlockingRebootPairs(shard *modelShard) (count int) {
	voters := quorum.NewVoters(shard.Table)
	var running quorum.Set
	for index, node := range voters.Nodes {
		if s.isRunning(node) {
			running = running.With(index)
		}
	}
	for first := range voters.Nodes {
		for second := range first {
			rebooted := quorum.Set(0).With(first).With(second) & running
			count += countIf(!voters.HasQuorum(quorum.Write, quorum.Replies{Accepted: running, Recovering: rebooted, Silent: ^running}))
		}
	}
	return count
}

// K466: each rescaling and its reversal counted as a change, so the damping let the next dead member keep its vote.
func TestRescalingDoesNotDelayNextDemotion(t *testing.T) {
	for _, pauseCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("%d pauses", pauseCount), func(t *testing.T) {
			t.Parallel()
			s := startSimulation(t, buildNodes(0, 5, 1), placement.Settings{ReplicaCount: 5}, allMechanisms)
			s.Nodes[4].Dead = true
			s.runFor(6 * time.Second)
			for range pauseCount {
				s.Nodes[3].Paused = true
				s.runFor(4 * time.Second)
				s.expectAtMost("reboots that block the shard", 0, s.countBlockingReboots)
				s.Nodes[3].Paused = false
				s.runFor(20 * time.Second)
			}
			s.expectAtMost("vote changes", 2, getReweightCount)
			s.Nodes[4].Dead = false
			s.runFor(20 * time.Second)
			s.Nodes[2].Dead = true
			s.runFor(8 * time.Second)
			s.expectAtMost("pairs of reboots that block the shard", 0, s.countBlockingRebootPairs)
			s.Nodes[2].Dead = false
			s.runFor(6 * time.Minute)
			s.expectIntendedState()
		})
	}
}
