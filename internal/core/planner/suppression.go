package planner

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// The values of Suppression.Change.
const changeVotes, changeReplica, changeLeadership = "votes", "replica", "leadership"

// Suppression is a change that waits for a shard's penalty to decay.
type Suppression struct {
	// Change is empty if nothing waits.
	Change string
	// Node would gain or lose that.
	Node  quorum.NodeID
	Until time.Duration
}

// GetSuppression returns what the last plan of a led shard has suppressed.
func (p *Planner) GetSuppression(id quorum.ShardID) Suppression {
	if state := p.shards[id]; state != nil {
		return state.suppression
	}
	return Suppression{}
}

// isSuppressed reports whether changeCount more changes of the table would exceed the limit, and then records change for operators.
func (s *shardPlan) isSuppressed(change string, node quorum.NodeID, changeCount int) bool {
	return s.suppressUntil(change, node, s.history.table.GetAdmissionTime(changeCount))
}

func (s *shardPlan) suppressUntil(change string, node quorum.NodeID, until time.Duration) bool {
	if s.now >= until {
		return false
	}
	if s.scheduleRecheck(recheckInterval); s.state.suppression.Change == "" {
		s.state.suppression = Suppression{change, node, until}
	}
	return true
}
