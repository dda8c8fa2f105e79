package planner

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
)

func TestJoinSurvivesAShortOutage(t *testing.T) {
	t.Parallel()
	s := startSimulation(t, buildNodes(0, 7, 1), placement.Settings{}, allMechanisms)
	s.setMap(s.clusterMap.AddNodes(buildNodes(7, 1, 1)...))
	added := s.Nodes[7]
	isJoining := func(shard *modelShard) bool {
		return shard.Table.FindMember(added.ID) >= 0 && shard.Table.GetVotes(added.ID) == 0
	}
	for !slices.ContainsFunc(s.shards, isJoining) {
		s.runFor(roundInterval)
	}
	shard := s.shards[slices.IndexFunc(s.shards, isJoining)]
	s.runFor(catchUpTime / 2)
	added.Dead = true
	s.runFor(joinOutageTimeout / 2)
	if !isJoining(shard) {
		t.Fatalf("the table is %+v, expected that the join waits", shard.Table)
	}
	added.Dead = false
	s.runFor(time.Minute)
	if shard.joinCount != 1 || shard.Table.GetVotes(added.ID) == 0 {
		t.Fatalf("the table is %+v after %d joins, expected a vote for the new node after 1", shard.Table, shard.joinCount)
	}
}
