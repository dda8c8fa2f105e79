package planner

import (
	"math/bits"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

// shardPlan is one evaluation of one shard.
type shardPlan struct {
	*Planner
	view     *ShardView
	state    *shardState
	history  changeHistory
	intended []quorum.NodeID
	// members is parallel to view.Table.Members.
	members []member
	// isFarTooSlow is true if the current designation exceeds urgentTolerance.
	isFarTooSlow bool
}

func (p *Planner) preparePlan(shard *ShardView, state *shardState) shardPlan {
	intended, members := p.clusterMap.Shards[shard.ID].Members, p.memberScratch[:0]
	for index, entry := range shard.Table.Members {
		m := p.describeNode(entry.Node, intended)
		m.votes, m.isEligible, m.isRetained = entry.Votes, state.inputs.eligible.Has(index), shard.Policy.Retained.Has(index)
		m.ready = state.inputs.ready.Has(index) && m.verdict.State != health.Down
		members = append(members, m)
	}
	if shard.LacksFastQuorum {
		classifySlowMembersAlike(members)
	}
	p.memberScratch = members
	return shardPlan{Planner: p, view: shard, state: state, history: p.histories[shard.ID], intended: intended, members: members}
}

// classifySlowMembersAlike makes every member that answers late count as slow once one fault is sustained. The verdicts of
// one onset arrive milliseconds apart, and a change that knew only the first would cost two slow round trips and gain nothing.
func classifySlowMembersAlike(members []member) {
	if countMembers(members, func(m *member) bool { return m.isSuspect() && m.verdict.Sustained || m.verdict.HasSustainedFlush }) == 0 {
		return
	}
	for index := range members {
		if m := &members[index]; m.verdict.State == health.Slow || m.verdict.IsSettling() {
			m.class = classSlow
		}
	}
}

func (s *shardPlan) chooseAction() Action {
	if action := s.planUrgentHandover(); action.Kind != None {
		return action
	}
	if s.monitor.IsUnsettled() || s.areMembersReturning() {
		s.scheduleRetry()
		return Action{}
	}
	if !s.isAsIntended() || s.areVotesFixed() {
		s.scheduleRecheck(recheckInterval)
	}
	if action := s.planCapacityHandover(); action.Kind != None {
		return action
	}
	if action := s.planLeaderFastTable(); action.Kind != None {
		return action
	}
	s.excuseBriefFault()
	designated := s.designateLeader()
	s.protectVotes()
	s.protectVotesOfFullShard()
	if action := s.planMembership(); action.Kind != None {
		return action
	}
	action, pending := s.planVotes()
	if pending {
		return action
	}
	if !s.view.Policy.HasCapacity {
		return s.planFullShardHandover()
	}
	if action := s.planStarvationHandover(); action.Kind != None {
		return action
	}
	if action := s.planLoadHandover(); action.Kind != None {
		return action
	}
	return s.planHandoverToDesignated(designated)
}

// areMembersReturning reports that a member has just returned while another is Down. When
// a partition heals, the other follows at once, and a swap of their votes would be wasted.
func (s *shardPlan) areMembersReturning() bool {
	return countMembers(s.members, func(m *member) bool { return m.class == classDown }) > 0 &&
		countMembers(s.members, func(m *member) bool {
			return m.verdict.State == health.Healthy && m.verdict.FaultStart > 0 && m.votes == 0 && s.now-m.verdict.Since < retryInterval
		}) > 0
}

// isAsIntended reports that no plan depends on the age of a fault, a join or a manual table, or on a load that may end.
func (s *shardPlan) isAsIntended() bool {
	isDisplacedByLoad := s.self != s.intended[0] && (s.state.work > 0 || s.state.workRate > 0)
	return len(s.members) == len(s.intended) && !s.view.Manual && !isDisplacedByLoad &&
		countMembers(s.members, func(m *member) bool { return m.class != classHealthy || !m.intended }) == 0
}

func (s *shardPlan) scheduleRecheck(delay time.Duration) {
	s.state.recheckAt = min(s.state.recheckAt, s.now+delay)
}

func (s *shardPlan) scheduleRetry() { s.scheduleRecheck(retryInterval) }

// admitAction asks the budget for an action. Whatever the answer, the shard is planned again soon.
func (s *shardPlan) admitAction(level priority) bool {
	s.scheduleRetry()
	if level == optional && s.now-s.state.leadingSince < minLeadershipDuration {
		return false
	}
	return s.budget.admitChange(level, s.now)
}

// protectVotesOfFullShard keeps the votes of limited members if no table would have a write quorum without them.
// Taking one gains nothing, and lowers the margin until that member has room.
func (s *shardPlan) protectVotesOfFullShard() {
	policy := s.view.Policy
	if !policy.IsFull || len(s.members)-bits.OnesCount(uint(policy.Limited|policy.Down)) >= buildPolicy(s.clusterMap.Settings, 0).minWriteCopies {
		return
	}
	for index := range s.members {
		if m := &s.members[index]; m.votes > 0 && policy.Limited.Has(index) {
			m.keepsVote = true
		}
	}
}
