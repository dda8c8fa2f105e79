package planner

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
)

// A second vote for the only member of a zone would let the other survivors reboot, but make that member critical.
func TestAnyThreeOfFiveMembersCommitAfterZoneOutage(t *testing.T) {
	s := startSimulation(t, buildNodes(0, 5, 3), placement.Settings{ReplicaCount: 5}, allMechanisms)
	s.Nodes[0].Paused, s.Nodes[3].Paused = true, true
	s.runFor(8 * time.Second)
	s.Nodes[0].Paused = false
	for range 20 {
		s.expectAtMost("members whose death stops it", 0, func(shard *modelShard) (criticalCount int) {
			runningVotes := 0
			for _, entry := range shard.Table.Members {
				runningVotes += entry.Votes * countIf(s.isRunning(entry.Node))
			}
			for _, entry := range shard.Table.Members {
				criticalCount += countIf(s.isRunning(entry.Node) && runningVotes-entry.Votes < shard.Table.WriteThreshold)
			}
			return criticalCount
		})
		s.runFor(time.Second)
	}
}
