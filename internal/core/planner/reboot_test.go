package planner

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// countBlockingReboots returns the number of running members after whose reboot the shard would wait for a voter that is down.
func (s *simulation) countBlockingReboots(shard *modelShard) (count int) {
	voters := quorum.NewVoters(shard.Table)
	for _, rebooted := range voters.Nodes {
		replies := quorum.Replies{Silent: ^quorum.Set(0)}
		for index, node := range voters.Nodes {
			if s.isRunning(node) {
				replies.Add(index, quorum.Recovering*quorum.Flags(countIf(node == rebooted)))
			}
		}
		count += countIf(!voters.HasQuorum(quorum.Write, replies))
	}
	return count
}

// countBlockingPlannedReboots is countBlockingReboots for members that write a shutdown record where they can.
func (s *simulation) countBlockingPlannedReboots(shard *modelShard) (count int) {
	voters := quorum.NewVoters(shard.Table)
	var running, absent quorum.Set
	for index, node := range voters.Nodes {
		if s.isRunning(node) {
			running = running.With(index)
		} else {
			absent = absent.With(index)
		}
	}
	for index := range voters.Nodes {
		rebooted := quorum.Set(0).With(index) & running
		replies := quorum.Replies{Accepted: running, Recovering: rebooted, Silent: absent, Records: &quorum.ShutdownRecords{Valid: rebooted}}
		replies.Records.Witnesses[index] = voters.SelectWitnesses(index, absent)
		if replies.Records.Witnesses[index] != 0 {
			replies.Recorded = rebooted
		}
		count += countIf(!voters.HasQuorum(quorum.Write, replies))
	}
	return count
}

func TestRebootBesideDeadMinorityNeedsNoOperator(t *testing.T) {
	for replicaCount := 5; replicaCount <= 7; replicaCount++ {
		for _, interval := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprintf("%d replicas, deaths %v apart", replicaCount, interval), func(t *testing.T) {
				t.Parallel()
				s := startSimulation(t, buildNodes(0, replicaCount, 1), placement.Settings{ReplicaCount: replicaCount}, allMechanisms)
				for _, node := range s.Nodes[:(replicaCount-1)/2] {
					node.Paused = true
					s.runFor(interval)
				}
				s.runFor(8 * time.Second)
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
