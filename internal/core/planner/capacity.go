package planner

// A leader refuses new data unless it reaches a write quorum without limited members. Behind a cut link,
// another member may reach one, which the links that the peers report show.

import (
	"math/bits"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// capacityBackoff delays a handover for capacity that follows another, and doubles with each. A leader does not
// hear the limit of a node that it cannot reach, so the leaders of a full shard can each expect capacity at the other.
const capacityBackoff = time.Second

// capacityLevel orders the leaders of a shard by their ability to accept new data.
type capacityLevel uint8

const (
	capacityNone capacityLevel = iota
	// capacityAfterReweight means that enough members have room, but some have lost their votes.
	capacityAfterReweight
	capacityNow
)

// predictCapacity returns the level that the shard may have under leader.
func (s *shardPlan) predictCapacity(leader quorum.NodeID) capacityLevel {
	votes, memberCount := 0, 0
	// A leader that this node does not hear may reach members that none of this node's peers does.
	isUnheard := s.monitor.GetVerdict(leader).State == health.Down
	for index := range s.members {
		m := &s.members[index]
		if !s.view.Policy.Limited.Has(index) && (isUnheard || !s.monitor.IsLost(m.id)) && (m.id == leader || s.monitor.MayBeLinked(leader, m.id)) {
			votes, memberCount = votes+m.votes, memberCount+1
		}
	}
	switch {
	case votes >= s.view.Table.WriteThreshold:
		return capacityNow
	case memberCount >= buildPolicy(s.clusterMap.Settings, 0).minWriteCopies:
		return capacityAfterReweight
	}
	return capacityNone
}

// predictBestCapacity returns the highest level of a healthy voter that may be elected.
func (s *shardPlan) predictBestCapacity() (best capacityLevel) {
	for index := range s.members {
		m := &s.members[index]
		if m.id != s.self && m.votes > 0 && m.verdict.State == health.Healthy && m.isActive() && s.mayBeElected(m) {
			best = max(best, s.predictCapacity(m.id))
		}
	}
	return best
}

// selectMembersWithMostRoom narrows the successors of a limited leader. It would otherwise return the shard to a preferred
// leader that has given it up for lack of capacity.
func (p *Planner) selectMembersWithMostRoom(inputs *shardpolicy.Inputs, policy *shardpolicy.Policy) quorum.Set {
	selected := policy.Eligible
	bestScore := 0
	for index, candidate := range inputs.Voters.Nodes {
		if !(policy.Eligible &^ policy.Down &^ inputs.Recovering).Has(index) {
			continue
		}
		// Without a write quorum, the next leader has to return the votes of the members that it reaches.
		withRoom := p.findLinkedMembers(inputs, candidate) &^ policy.Limited
		score := bits.OnesCount(uint(withRoom))
		if inputs.Voters.ReachesThreshold(quorum.Write, withRoom) {
			score = quorum.MaxMembers + 1
		}
		if score > bestScore {
			selected = 0
			bestScore = score
		}
		if score == bestScore {
			selected = selected.With(index)
		}
	}
	return selected
}

// wouldHandOverForCapacity reports that target would have less capacity than this leader, or not know that the shard is full.
func (s *shardPlan) wouldHandOverForCapacity(target *member) bool {
	policy := s.view.Policy
	if policy.Limited != 0 && s.predictCapacity(target.id) < s.predictCapacity(s.self) {
		return true
	}
	return policy.IsFull && countMembers(s.members, func(m *member) bool {
		return m.verdict.State == health.Limited && m.id != target.id && !s.monitor.MayBeLinked(target.id, m.id)
	}) > 0
}

// reachesBetterLeader reports that relay could hand over to a member that this leader does not reach, and that may have more capacity than own.
func (s *shardPlan) reachesBetterLeader(relay *member, own capacityLevel) bool {
	return countMembers(s.members, func(m *member) bool {
		return m.verdict.State == health.Down && !s.monitor.IsLost(m.id) && s.monitor.MayBeLinked(relay.id, m.id) && s.predictCapacity(m.id) > own
	}) > 0
}

// planCapacityHandover gives the shard to a member that can accept the writes that this leader refuses.
func (s *shardPlan) planCapacityHandover() Action {
	if s.view.Policy.HasCapacity {
		return Action{}
	}
	own := s.predictCapacity(s.self)
	isCandidate := func(m *member) bool {
		return m.id != s.self && m.ready && m.votes > 0 && m.verdict.State == health.Healthy
	}
	reason := " reaches a write quorum without limited nodes"
	target := s.selectLeader(func(m *member) bool { return isCandidate(m) && s.predictCapacity(m.id) > own })
	if target == nil {
		reason = " reaches a node that may have a write quorum without limited nodes"
		target = s.selectLeader(func(m *member) bool { return isCandidate(m) && s.reachesBetterLeader(m, own) })
	}
	if target == nil {
		// A faulty member passes the shard on at once, and prefers a successor with capacity.
		target = s.selectLeader(func(m *member) bool {
			return m.id != s.self && m.ready && m.votes > 0 && m.verdict.State != health.Down && s.reachesBetterLeader(m, own)
		})
	}
	if target == nil || !s.admitCapacityHandover(target) {
		return Action{}
	}
	return s.buildHandover(target, triggerPolicy, target.getName()+reason)
}

// admitCapacityHandover applies capacityBackoff. A shard can return so soon that leadingSince is still that of the last term.
func (s *shardPlan) admitCapacityHandover(target *member) bool {
	s.scheduleRetry()
	backoff := s.history.leadership.ComputeBackoff(capacityBackoff, s.now) - capacityBackoff
	if s.now < s.state.handoverAfter || s.suppressUntil(changeLeadership, target.id, max(s.state.leadingSince, s.history.capacityHandoverAt)+backoff) {
		return false
	}
	s.history.leadership.AddPenalty(s.now)
	s.history.capacityHandoverAt = s.now
	s.histories[s.view.ID] = s.history
	return true
}
