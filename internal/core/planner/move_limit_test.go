package planner

import (
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
)

func TestZeroConcurrentMovesPausesDrain(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 9, 1), placement.Settings{}, allMechanisms)
	s.setMap(s.clusterMap.ChangeSettings(map[string]string{"max_concurrent_moves": "0"}, false))
	s.setMap(s.clusterMap.DrainNode("n1"))
	s.runFor(20 * time.Second)
	s.expectAtMost("joins", 0, getJoinCount)
	for _, shard := range s.shards {
		if shard.Table.FindMember(s.Nodes[0].ID) < 0 {
			continue
		}
		blocked := s.planners[shard.leader].GetBlockedMoves(shard.ID)
		if len(blocked) != 1 || !strings.Contains(blocked[0].Reason, "max_concurrent_moves is 0") {
			t.Errorf("shard %d waits for %v, expected the setting", shard.ID, blocked)
		}
	}
	s.setMap(s.clusterMap.ChangeSettings(map[string]string{"max_concurrent_moves": "1"}, false))
	s.runFor(30 * time.Second)
	s.expectIntendedState()
}
