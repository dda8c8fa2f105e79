package planner

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/health"
	"bunting.example/wqkv/internal/quorum"
)

// unreachableLatency is the prediction for a member that reaches no write quorum.
const unreachableLatency = 24 * time.Hour

// tolerance is a latency loss that counts only if it is both relative and absolute.
type tolerance struct {
	percent  time.Duration
	absolute time.Duration
}

// The gap between the two absorbs the differences between two leaders' views.
var (
	returnTolerance = tolerance{percent: 5, absolute: 1500 * time.Microsecond}
	leaveTolerance  = tolerance{percent: 10, absolute: 3 * time.Millisecond}
)

func (t tolerance) acceptsLatency(latency, best time.Duration) bool {
	return latency < unreachableLatency && latency-best <= max(best*t.percent/100, t.absolute)
}

// measureQueueing returns the mean queueing delay on this node's links to the other fast members.
func (s *shardPlan) measureQueueing() time.Duration {
	var sum time.Duration
	count := 0
	for index := range s.members {
		if m := &s.members[index]; m.id != s.self && m.isFast() {
			sum, count = sum+s.monitor.GetQueueingDelay(m.id), count+1
		}
	}
	return sum / time.Duration(max(count, 1))
}

// latencyTable contains the predicted write latency under each member as leader.
type latencyTable [quorum.MaxMembers]time.Duration

// predictWriteLatencies adds, for each possible leader, the commit time on its fastest
// write quorum to the round trip from clients, which are assumed to be near the replicas.
func (s *shardPlan) predictWriteLatencies() (latencies latencyTable) {
	var flushes latencyTable
	for index := range s.members {
		flush, recent := s.monitor.GetRecentFlush(s.members[index].id)
		if flushes[index] = flush; !recent && s.members[index].isFast() {
			// An idle disk must not look faster than a busy one.
			flushes = latencyTable{}
			break
		}
	}
	followerCount := max(CountWriteCopies(s.view.Table)-1, 1)
	for leader := range s.members {
		var commitBuffer latencyTable
		var roundTripSum, maxRoundTrip time.Duration
		commits := commitBuffer[:0]
		for follower := range s.members {
			roundTrip, known := s.monitor.GetRoundTrip(s.members[leader].id, s.members[follower].id)
			if known && follower != leader && s.members[follower].isFast() {
				commits = append(commits, roundTrip+flushes[follower])
				roundTripSum, maxRoundTrip = roundTripSum+roundTrip, max(maxRoundTrip, roundTrip)
			}
		}
		latencies[leader] = unreachableLatency
		if slices.Sort(commits); len(commits) >= followerCount {
			// The slowest link is left out, so that one bad link does not disqualify both its ends.
			latencies[leader] = max(flushes[leader], commits[followerCount-1]) + (roundTripSum-maxRoundTrip)/time.Duration(len(commits))
		}
	}
	return latencies
}

func (s *shardPlan) canBeDesignated(m *member) bool {
	return m.class == classHealthy && m.ready && m.intended &&
		(m.votes > 0 || len(s.members) <= len(s.intended) && !s.isManualInForce())
}

// designateLeader marks and returns the member that should lead, or nil.
func (s *shardPlan) designateLeader() *member {
	designated := s.findCurrentDesignated()
	if s.mechanisms.MoveLeaders {
		designated = s.improveDesignation(designated)
	}
	if designated != nil {
		designated.isDesignated = true
	}
	return designated
}

// findCurrentDesignated returns the only member with the most votes, which the last plan chose
// as the designated leader, or else this node. An election alone therefore moves no votes.
func (s *shardPlan) findCurrentDesignated() *member {
	for index := range s.members {
		m := &s.members[index]
		isHeaviest := countMembers(s.members, func(other *member) bool { return other.votes >= m.votes }) == 1
		if isHeaviest && m.isFast() && s.mechanisms.MoveVotes && !s.isManualInForce() {
			return m
		}
	}
	return findMember(s.members, s.self)
}

// improveDesignation returns the preferred leader unless another member is predicted to be much faster.
func (s *shardPlan) improveDesignation(current *member) *member {
	latencies, best := s.predictWriteLatencies(), unreachableLatency
	for index := range s.members {
		if s.canBeDesignated(&s.members[index]) {
			best = min(best, latencies[index])
		}
	}
	getLatency := func(m *member) time.Duration { return latencies[s.view.Table.FindMember(m.id)] }
	isCandidate := func(m *member, limit tolerance) bool {
		return m != nil && m != current && s.canBeDesignated(m) && limit.acceptsLatency(getLatency(m), best)
	}
	// Queueing follows the leadership, so a move for its sake would be undone: see journal/scale.md.
	// A prediction contains two round trips.
	stayTolerance := leaveTolerance
	stayTolerance.absolute = max(stayTolerance.absolute, 2*s.measureQueueing())
	var candidate *member
	persistence := returnPersistence
	switch preferred := findMember(s.members, s.intended[0]); {
	case isCandidate(preferred, leaveTolerance) && preferred.votes == 0:
		// Its promotion is due now; deciding later would cost a second reweight.
		return preferred
	case isCandidate(preferred, returnTolerance):
		candidate = preferred
	case current != nil && current.class == classHealthy && !stayTolerance.acceptsLatency(getLatency(current), best):
		persistence = leavePersistence
		if candidate = findMember(s.members, s.state.candidate); !isCandidate(candidate, returnTolerance) {
			candidate = s.pickMember(func(m *member) bool { return isCandidate(m, returnTolerance) })
		}
	}
	switch {
	case candidate == nil:
		s.state.candidate = 0
	case candidate.id != s.state.candidate:
		s.state.candidate, s.state.candidateSince = candidate.id, s.now
	case s.now-s.state.candidateSince >= persistence:
		return candidate
	}
	return current
}

// pickMember returns a matching member, chosen by a hash of the shard, or nil.
func (s *shardPlan) pickMember(matches func(*member) bool) *member {
	var picked *member
	for index := range s.members {
		if m := &s.members[index]; matches(m) && (picked == nil || mixHash(s.view.ID, m.id) > mixHash(s.view.ID, picked.id)) {
			picked = m
		}
	}
	return picked
}

// planHandover hands leadership over to a healthy voter at once, if there is one.
func (s *shardPlan) planHandover(cause trigger, reason string) Action {
	if s.now < s.state.handoverAfter {
		return Action{}
	}
	for _, isSuitable := range []func(*member) bool{
		func(m *member) bool { return m.class == classHealthy && m.id == s.intended[0] },
		func(m *member) bool { return m.class == classHealthy && m.intended },
		func(m *member) bool { return m.verdict.State == health.Healthy && m.isActive() },
	} {
		target := s.pickMember(func(m *member) bool { return m.id != s.self && m.ready && m.votes > 0 && isSuitable(m) })
		if target != nil {
			return s.buildHandover(target, cause, reason)
		}
	}
	return Action{}
}

func (s *shardPlan) buildHandover(target *member, cause trigger, reason string) Action {
	s.state.handoverAfter = s.now + handoverRetryInterval
	s.scheduleRetry()
	return Action{Kind: Handover, Target: target.id, Reason: reason, trigger: cause}
}

// canLead reports that the state of m allows it to lead. A shard without capacity refuses new data under any leader.
func (s *shardPlan) canLead(m *member) bool {
	return m.verdict.State == health.Healthy || m.verdict.State == health.Limited && s.view.LacksCapacity
}

// planFullShardHandover spreads the leaders of full shards over all voters. Nodes fill at about
// the same time, and the last to reach its limit would otherwise serve every read.
func (s *shardPlan) planFullShardHandover() Action {
	if !s.isFull() {
		return Action{}
	}
	isCandidate := func(m *member) bool { return m.ready && m.votes > 0 && m.isActive() && s.canLead(m) }
	target := findMember(s.members, s.intended[0])
	if target == nil || !isCandidate(target) {
		target = s.pickMember(isCandidate)
	}
	if !s.admitOptionalHandover(target) {
		return Action{}
	}
	return s.buildHandover(target, triggerPolicy, "the shard is full, so limited nodes lead too")
}

// isFull reports that the limited members alone block every write quorum. Unreachable members count as
// having capacity: another leader may reach them, and would then hand the shard back.
func (s *shardPlan) isFull() bool {
	votes := 0
	for index := range s.members {
		if m := &s.members[index]; m.verdict.State != health.Limited {
			votes += m.votes
		}
	}
	return votes < s.view.Table.WriteThreshold
}

func (s *shardPlan) admitOptionalHandover(target *member) bool {
	return s.mechanisms.MoveLeaders && target != nil && target.id != s.self && s.now >= s.state.handoverAfter && s.admitAction(optional)
}

// planUrgentHandover hands over leadership that this node should not have at all.
func (s *shardPlan) planUrgentHandover() Action {
	self := s.describeNode(s.self, s.intended)
	switch {
	case s.mechanisms.MoveLeaders && !s.canLead(&self):
		return s.planHandover(triggerFault, self.describeStatus())
	case s.view.Table.GetVotes(s.self) == 0:
		return s.planHandover(triggerPolicy, self.getName()+" has no votes")
	}
	return Action{}
}

// planHandoverToDesignated moves leadership to the designated leader, at the pace of optional changes.
func (s *shardPlan) planHandoverToDesignated(designated *member) Action {
	if designated == nil || designated.votes == 0 || !s.canBeDesignated(designated) || !s.admitOptionalHandover(designated) {
		return Action{}
	}
	if designated.id == s.intended[0] {
		return s.buildHandover(designated, triggerPreferredLeader, designated.getName()+" is the preferred leader")
	}
	return s.buildHandover(designated, triggerLatency, fmt.Sprintf("%s has a lower predicted latency or has the extra vote", designated.getName()))
}
