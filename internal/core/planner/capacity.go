package planner

// A leader refuses new data unless it reaches a write quorum without limited members. Behind a cut link,
// another member may reach one, which the links that the peers report show.

import (
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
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
	for index := range s.members {
		m := &s.members[index]
		if !s.view.Policy.Limited.Has(index) && !s.monitor.IsLost(m.id) && (m.id == leader || s.monitor.MayBeLinked(leader, m.id)) {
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
		return Action{}
	}
	s.scheduleRetry()
	backoff := s.history.leadership.ComputeBackoff(capacityBackoff, s.now) - capacityBackoff
	if s.now < s.state.handoverAfter || s.suppressUntil(changeLeadership, target.id, s.state.leadingSince+backoff) {
		return Action{}
	}
	s.history.leadership.AddPenalty(s.now)
	s.histories[s.view.ID] = s.history
	return s.buildHandover(target, triggerPolicy, target.getName()+reason)
}
