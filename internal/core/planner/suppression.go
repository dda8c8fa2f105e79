package planner

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// The values of Suppression.Change.
const changeVotes, changeReplica, changeLeadership = "votes", "replica", "leadership"

// Suppression is a change that waits for a shard's penalty to decay.
type Suppression struct {
	Change string
	// Node would gain or lose that.
	Node  quorum.NodeID
	Until time.Duration
}

// GetSuppressions returns all that the last plan of a led shard has suppressed. The caller must not modify the slice.
func (p *Planner) GetSuppressions(id quorum.ShardID) []Suppression {
	if state := p.shards[id]; state != nil {
		return state.suppressions
	}
	return nil
}

// isSuppressed reports whether changeCount more changes of the table would exceed the limit, and then records change for operators.
func (s *shardPlan) isSuppressed(change string, node quorum.NodeID, changeCount int) bool {
	return s.suppressUntil(change, node, s.history.table.GetAdmissionTime(changeCount))
}

func (s *shardPlan) suppressUntil(change string, node quorum.NodeID, until time.Duration) bool {
	if s.now >= until {
		return false
	}
	s.scheduleRecheck(recheckInterval)
	if !slices.ContainsFunc(s.state.suppressions, func(recorded Suppression) bool { return recorded.Change == change && recorded.Node == node }) {
		s.state.suppressions = append(s.state.suppressions, Suppression{change, node, until})
	}
	return true
}
