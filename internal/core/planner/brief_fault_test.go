package planner

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
)

func TestBriefStallOfOneNodeMovesNoVote(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 7, 1), placement.Settings{}, allMechanisms)
	s.Nodes[0].Paused = true
	s.runFor(1200 * ms)
	s.Nodes[0].Paused = false
	s.runFor(30 * time.Second)
	s.expectAtMost("reweights", 0, getReweightCount)
	s.expectIntendedState()
}

func TestSecondFaultEndsTheWaitForVotes(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 6, 1), placement.Settings{}, allMechanisms)
	s.Nodes[0].Paused = true
	s.Nodes[1].Paused = true
	s.runFor(1500 * ms)
	s.expectAtMost("votes on the paused nodes", 1, func(shard *modelShard) int {
		return shard.Table.GetVotes(s.Nodes[0].ID) + shard.Table.GetVotes(s.Nodes[1].ID)
	})
}
