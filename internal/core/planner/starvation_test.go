package planner

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/damping"
	"bunting.example/wqkv/internal/core/quorum"
)

func (s *simulation) runWithStarvedNode(duration time.Duration, starved quorum.NodeID) {
	for range duration / time.Second {
		for _, node := range s.Nodes {
			node.Monitor.RecordSteal(0.6*float64(countIf(node.ID == starved)), time.Second, s.Now)
		}
		s.runFor(time.Second)
	}
}

func TestStarvedNodeHandsOverItsShardsUntilItRecovers(t *testing.T) {
	s := startLoadedCell(t, 6, [3]int{1, 3, 7})
	hot := s.listShardsLedAt(7)[0]
	hot.workRate += hotWorkRate
	s.runFor(10 * time.Second)
	starved := hot.leader
	s.runWithStarvedNode(15*time.Second, starved)
	for _, shard := range s.shards {
		if shard.leader == starved || shard.Table.GetVotes(starved) == 0 && shard.Table.FindMember(starved) >= 0 {
			t.Errorf("shard %d has the leader %d and %s, expected node %d to vote and not to lead", shard.ID, shard.leader, formatTable(shard.Table), starved)
		}
	}
	if s.getLeaderCapacity(hot) != 7 {
		t.Errorf("the hot shard's leader has capacity %d, expected 7", s.getLeaderCapacity(hot))
	}
	s.runWithStarvedNode(15*time.Second, starved)
	settledAt := s.Now
	s.runWithStarvedNode(2*time.Minute, starved)
	if s.lastAction > settledAt {
		t.Errorf("an action %v after the shards had settled, expected none", s.lastAction-settledAt)
	}
	hot.workRate -= hotWorkRate
	s.runWithStarvedNode(damping.Window, 0)
	s.expectAtMost("joins", 0, getJoinCount)
	s.expectIntendedState()
}
