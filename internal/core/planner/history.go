package planner

// Invariant: faults and load cause at most damping.MaxPenalty changes of a shard's table in any damping.Window, apart from
// those that restore a rule of the policy. A change that another must be able to follow, such as the return of a vote,
// leaves room for it. An operator's move adds no penalty and waits for none.
// Every replica keeps the history, so that it survives a change of leader.

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/damping"
	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// changeHistory records a shard's recent changes.
type changeHistory struct {
	// table counts a replacement once, when a member leaves. leadership counts this node's handovers to a leader that it replaced.
	table, leadership damping.Damper
	// capacityHandoverAt is the time of this node's last handover that admitCapacityHandover has admitted.
	capacityHandoverAt time.Duration
	// replaced lists the intended members that left for a fault. Any other missing member joins by an operator's move.
	replaced []quorum.NodeID
	// assigned lists the members that changes of the map have added, the last at assignedAt.
	assigned   []quorum.NodeID
	assignedAt time.Duration
}

// GetReplacedMembers returns the intended members that left a shard for a fault. The caller must not modify the slice.
func (p *Planner) GetReplacedMembers(id quorum.ShardID) []quorum.NodeID {
	return p.histories[id].replaced
}

// noteMapMoves starts a new history for each shard that next moves.
func (p *Planner) noteMapMoves(next *placement.Map) {
	isDraining := func(node quorum.NodeID) bool { return next.FindNode(node).State == placement.Draining }
	for index, shard := range next.Shards {
		id := quorum.ShardID(index)
		switch {
		case p.clusterMap == nil && slices.ContainsFunc(shard.Previous, isDraining):
			// This process has started during the move, so any member may be new.
			p.histories[id] = changeHistory{assigned: shard.Members, assignedAt: p.now}
		case p.clusterMap != nil && !slices.Equal(p.clusterMap.Shards[id].Members, shard.Members):
			p.histories[id] = changeHistory{assignedAt: p.now, assigned: slices.DeleteFunc(slices.Clone(shard.Members), func(node quorum.NodeID) bool {
				return slices.Contains(p.clusterMap.Shards[id].Members, node) && !p.isNewlyAssigned(id, node)
			})}
		}
	}
}

// isNewlyAssigned reports that the join of node is an operator's move, even if a fault has interrupted it.
// The tables cannot tell: a replica that has missed some takes every absent member for a replaced one.
func (p *Planner) isNewlyAssigned(id quorum.ShardID, node quorum.NodeID) bool {
	history := p.histories[id]
	return p.now-history.assignedAt < damping.Window && slices.Contains(history.assigned, node)
}

// NoteTableChange records that a local replica, leader or not, went from one table to a later one.
// The caller omits the tables that an operator set.
func (p *Planner) NoteTableChange(id quorum.ShardID, previous, next quorum.Table) {
	if !p.hasShard(id) || next.Epoch <= previous.Epoch {
		return
	}
	history, intended := p.histories[id], p.clusterMap.Shards[id].Members
	missedCount := p.countMissedChanges(previous, next, &p.clusterMap.Shards[id])
	for _, node := range intended {
		// A joining member is listed last, and a cancelled join replaces nobody.
		wasMember := missedCount > 0 || previous.FindMember(node) >= 0 && previous.FindMember(node) < len(intended)
		if wasMember && (next.FindMember(node) < 0 || missedCount > 0 && node == p.self) && !slices.Contains(history.replaced, node) {
			history.replaced = append(history.replaced, node)
		}
	}
	for range max(missedCount, countIf(p.isPenalized(previous, next, len(history.replaced) > 0))) {
		history.table.AddPenalty(p.now)
	}
	if len(next.Members) <= len(intended) {
		history.replaced = slices.DeleteFunc(history.replaced, func(node quorum.NodeID) bool { return next.FindMember(node) >= 0 })
	}
	p.histories[id] = history
}

// isPenalized is false for a join, and for what an operator causes: a voter that leaves for the map's sake, and a rolling restart.
// It is also false for a rescaling, which is mandatory, and whose penalty would make the next dead member keep its vote.
func (p *Planner) isPenalized(previous, next quorum.Table, hasSubstitutes bool) bool {
	if next.SumHeaviestVotes(1) > 1 && next.HasSameQuorums(previous) {
		return false
	}
	isPenalized := len(next.Members) == len(previous.Members)
	for _, before := range previous.Members {
		if (before.Votes == 0) != (next.GetVotes(before.Node) == 0) && p.monitor.GetVerdict(before.Node).FollowsShutdown {
			return false
		}
		isPenalized = isPenalized || next.FindMember(before.Node) < 0 && (hasSubstitutes || before.Votes == 0)
	}
	return isPenalized
}

// countMissedChanges estimates the changes that a replica missed before it joined the shard.
func (p *Planner) countMissedChanges(previous, next quorum.Table, shard *placement.Shard) int {
	switch own := p.monitor.GetVerdict(p.self); {
	case next.Epoch == previous.Epoch+1, previous.GetVotes(p.self) > 0 && next.GetVotes(p.self) > 0: // it has not been away
		return 0
	case previous.Epoch == 0 && next.GetVotes(p.self) > 0 && slices.Contains(shard.Previous, p.self):
		return 0 // it has restarted before an operator's move has ended; a substitute joins without a vote
	case !slices.Contains(shard.Members, p.self):
		return damping.MaxPenalty // a substitute cannot know
	case p.hadRecentFault(own) && !own.FollowsShutdown && previous.Epoch > 0:
		return int(min((next.Epoch-previous.Epoch)/2, p.getMaxChangesBeforeReturn(next))) // a replacement takes two tables
	}
	return 0
}

// getMaxChangesBeforeReturn bounds the recent changes before this node's return in table. If no member has been faulty
// during the join, it was optional, and its leader has left room for it and one more change.
func (p *Planner) getMaxChangesBeforeReturn(table quorum.Table) uint64 {
	for _, entry := range table.Members {
		if verdict := p.monitor.GetVerdict(entry.Node); verdict.State != health.Healthy || p.now-verdict.Since < joinTimeout {
			return damping.MaxPenalty
		}
	}
	return damping.MaxPenalty - 2
}

func (p *Planner) hadRecentFault(verdict health.Verdict) bool {
	return verdict.FaultStart > 0 && p.now-verdict.FaultStart < damping.Window
}

// areVotesFixed reports that the votes cannot move and then move back.
func (s *shardPlan) areVotesFixed() bool {
	return s.now < s.history.table.GetAdmissionTime(2)
}
