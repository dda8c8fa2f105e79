package planner

import (
	"fmt"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

// BlockedMove is a node that a shard's move waits for.
type BlockedMove struct {
	Node quorum.NodeID
	// Reason gives the cause and the remedy. It is the same for all shards with that cause.
	Reason string
}

// GetBlockedMoves returns what the last plan of a led shard waited for. The caller must not modify the slice.
func (p *Planner) GetBlockedMoves(id quorum.ShardID) []BlockedMove {
	if state := p.shards[id]; state != nil {
		return state.blockedMoves
	}
	return nil
}

// DescribeRemedy tells an operator what to do about a faulty node that a move waits for.
func DescribeRemedy(nodeName string) string {
	return fmt.Sprintf("if this lasts, repair it or run 'wqkv node replace %s ADDRESS'", nodeName)
}

func (s *shardPlan) noteBlockedMove(awaited *member, predicate string) {
	s.state.blockedMoves = append(s.state.blockedMoves, BlockedMove{awaited.id, awaited.getName() + " " + predicate})
}

// describeJoinObstacle returns why an intended member cannot join now, or "".
func (s *shardPlan) describeJoinObstacle(missing *member, isDamped bool) string {
	_, isLoadKnown := s.monitor.GetLoad(missing.id)
	switch fits := s.fitsOn(missing.id); {
	case missing.verdict.State != health.Healthy:
		return fmt.Sprintf("should take replicas, but their leader finds it %s: %s", missing.verdict.State, DescribeRemedy(missing.getName()))
	case s.awaitsArchiveRoom(missing.id):
		s.scheduleRetry()
		return "has not yet reported its free disk space"
	case !s.hasArchiveRoom(missing.id):
		return "has no room for a shard's archive files: free or enlarge its disk, or replace it by a larger node"
	case !fits && isLoadKnown:
		return "has no room for 1.5 times a shard's data: raise its memory-limit, free its disk, or replace it by a larger node"
	case !fits:
		return "gets no copy of a shard that has filled another node: raise that node's memory-limit, free its disk, or replace it"
	case isDamped && missing.verdict.Probation:
		return "had a fault, and gets no replica while it is on probation; 'wqkv status' shows for how long"
	case s.isJoinDelayed(missing.id):
		return fmt.Sprintf("failed to take a replica, and is tried again after %v: %s", joinBackoff, DescribeRemedy(missing.getName()))
	}
	return ""
}

// noteMissingTable records that no table within the vote policy lets mover join or leave.
func (s *shardPlan) noteMissingTable(mover *member) {
	const predicate = "is faulty or not caught up, and no table that moves a replica keeps the vote policy without it: "
	if faulty := s.pickMember(func(m *member) bool { return m.id != mover.id && (!m.ready || !m.isFast()) }); faulty != nil {
		s.noteBlockedMove(faulty, predicate+DescribeRemedy(faulty.getName()))
	} else {
		s.noteBlockedMove(mover, "cannot join or leave a shard within the vote policy: if this lasts, add a node to its zone")
	}
}
