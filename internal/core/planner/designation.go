package planner

// The designated leader is the member that should lead. It is the preferred leader of the map unless that is
// unhealthy, would be overloaded, or is predicted to be much slower than another member.
//
// Invariants:
//   - A table with one heaviest member records the designation, so an election alone moves no votes.
//   - A member is designated only under a stricter tolerance than that under which it loses the designation.

import (
	"cmp"
	"time"
)

func (s *shardPlan) canBeDesignated(m *member) bool {
	return m.class == classHealthy && m.ready && m.intended && m.isEligible && s.acceptsLoad(m) &&
		(m.votes > 0 || len(s.members) <= len(s.intended) && !s.isManualInForce() && !s.areVotesFixed())
}

// designateLeader returns the member that should lead, or nil, and marks the one that should have the extra vote.
func (s *shardPlan) designateLeader() *member {
	self, heaviest := findMember(s.members, s.self), s.findHeaviest()
	// While the votes cannot move, the leadership moves alone.
	areVotesFixed, designated := s.areVotesFixed(), self
	switch {
	case heaviest != nil && !areVotesFixed && !s.attractsVotes(self, heaviest):
		designated = heaviest
	case areVotesFixed && self != nil && !self.intended:
		// A substitute does not know the shard's history, and the other members do.
		designated = cmp.Or(s.selectLeader(s.canBeDesignated), self)
	}
	if s.mechanisms.MoveLeaders {
		designated = s.improveDesignation(designated)
	}
	if areVotesFixed && heaviest != nil {
		heaviest.isDesignated = true
	} else if designated != nil {
		designated.isDesignated = true
	}
	return designated
}

// findHeaviest returns the only member with the most votes, if the planner chose it and it is fast.
func (s *shardPlan) findHeaviest() *member {
	for index := range s.members {
		m := &s.members[index]
		isHeaviest := countMembers(s.members, func(other *member) bool { return other.votes >= m.votes }) == 1
		if isHeaviest && m.isFast() && s.mechanisms.MoveVotes && !s.isManualInForce() {
			return m
		}
	}
	return nil
}

// improveDesignation returns current, or a better member once that has been better for long enough.
func (s *shardPlan) improveDesignation(current *member) *member {
	s.predictWriteLatencies()
	best := unreachableLatency
	for index := range s.members {
		if m := &s.members[index]; s.canBeDesignated(m) {
			best = min(best, m.latency)
		}
	}
	isCandidate := func(m *member, limit tolerance) bool {
		return m != nil && m != current && s.canBeDesignated(m) && limit.acceptsLatency(m.latency, best)
	}
	// Queueing follows the leadership, so a move for its sake would be undone: see journal/scale.md.
	// A prediction contains two round trips.
	queueing := 2 * s.measureQueueing()
	exceeds := func(limit tolerance) bool {
		limit.absolute = max(limit.absolute, queueing)
		return current != nil && current.class == classHealthy && !limit.acceptsLatency(current.latency, best)
	}
	var candidate *member
	persistence := returnPersistence
	switch preferred := findMember(s.members, s.intended[0]); {
	case isCandidate(preferred, leaveTolerance) && preferred.votes == 0:
		// Its promotion is due now; deciding later would cost a second reweight.
		return preferred
	case isCandidate(preferred, returnTolerance):
		candidate = preferred
	case exceeds(leaveTolerance):
		persistence = leavePersistence
		if candidate = findMember(s.members, s.state.candidate); !isCandidate(candidate, returnTolerance) {
			candidate = s.selectLeader(func(m *member) bool { return isCandidate(m, returnTolerance) })
		}
	}
	if s.isFarTooSlow = exceeds(urgentTolerance); s.isFarTooSlow {
		persistence = urgentPersistence
	}
	if s.hasPersisted(candidate, persistence) {
		return candidate
	}
	return current
}

// hasPersisted records candidate, which may be nil, and reports whether every plan for persistence has found the same one.
func (s *shardPlan) hasPersisted(candidate *member, persistence time.Duration) bool {
	if candidate == nil {
		s.state.candidate = 0
		return false
	}
	if candidate.id != s.state.candidate {
		s.state.candidate, s.state.candidateSince = candidate.id, s.now
	}
	s.scheduleRecheck(min(persistence/4, recheckInterval))
	return s.now-s.state.candidateSince >= persistence
}
