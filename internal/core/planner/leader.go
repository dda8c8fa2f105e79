package planner

import (
	"fmt"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

// selectLeader returns the matching member that the shard's policy ranks first as a leader, or nil.
func (s *shardPlan) selectLeader(matches func(*member) bool) *member {
	var candidates quorum.Set
	for index := range s.members {
		if m := &s.members[index]; matches(m) && s.mayBeElected(m) {
			candidates = candidates.With(index)
		}
	}
	if index := s.view.Policy.SelectSuccessor(candidates); index >= 0 {
		return &s.members[index]
	}
	return nil
}

// mayBeElected is false if the links that the peers report leave target without a write quorum.
func (s *shardPlan) mayBeElected(target *member) bool {
	votes := 0
	for index := range s.members {
		if m := &s.members[index]; m.id == target.id || m.id == s.self || s.monitor.MayBeLinked(target.id, m.id) {
			votes += m.votes
		}
	}
	return votes >= s.view.Table.WriteThreshold
}

// planHandover hands leadership over to a healthy voter at once, if there is one.
func (s *shardPlan) planHandover(cause trigger, reason string) Action {
	if s.scheduleRetry(); s.now < s.state.handoverAfter {
		return Action{}
	}
	// A successor with less capacity than another would refuse writes, and hand the shard back.
	keepsCapacity := func(m *member) bool {
		return s.view.Policy.Limited == 0 || s.predictCapacity(m.id) >= s.predictBestCapacity()
	}
	for _, isSuitable := range []func(*member) bool{
		func(m *member) bool { return m.class == classHealthy && m.intended && s.acceptsLoad(m) },
		func(m *member) bool { return s.isFitForLoad(m) && m.intended },
		func(m *member) bool { return m.verdict.State == health.Healthy && m.isActive() },
	} {
		if target := s.selectLeader(func(m *member) bool {
			return m.id != s.self && m.ready && m.votes > 0 && isSuitable(m) && keepsCapacity(m)
		}); target != nil {
			return s.buildHandover(target, cause, reason)
		}
	}
	return Action{}
}

func (s *shardPlan) buildHandover(target *member, cause trigger, reason string) Action {
	s.state.handoverAfter = s.now + handoverRetryInterval
	s.scheduleRetry()
	s.load.expectMove(target.id, s.state, s.now)
	return Action{Kind: Handover, Target: target.id, Reason: reason, trigger: cause}
}

// planUrgentHandover hands over leadership that this node should not have at all.
func (s *shardPlan) planUrgentHandover() Action {
	self := findMember(s.members, s.self)
	switch {
	case self != nil && s.mechanisms.MoveLeaders && (self.isSuspect() && !self.isRetained || !self.isEligible):
		return s.planHandover(triggerFault, self.describeStatus())
	case self == nil || self.votes == 0:
		described := s.describeNode(s.self, s.intended)
		return s.planHandover(triggerPolicy, described.getName()+" has no votes")
	}
	return Action{}
}

// planFullShardHandover spreads the leaders of full shards over all voters. Nodes fill at about
// the same time, and the last to reach its limit would otherwise serve every read.
func (s *shardPlan) planFullShardHandover() Action {
	if !s.view.Policy.IsFull {
		return Action{}
	}
	target := s.selectLeader(func(m *member) bool { return m.ready && m.votes > 0 && m.isActive() && !m.isSuspect() })
	// Behind cut links the target's election can fail each time.
	if !s.admitHandover(target, optional) || s.view.Policy.Down != 0 && !s.admitCapacityHandover(target) {
		return Action{}
	}
	return s.buildHandover(target, triggerPolicy, "the shard is full, so limited nodes lead too")
}

func (s *shardPlan) admitHandover(target *member, level priority) bool {
	if !s.mechanisms.MoveLeaders || target == nil || target.id == s.self || !s.mayBeElected(target) || s.wouldHandOverForCapacity(target) || s.isHandoverTooSlow(target) {
		return false
	}
	s.scheduleRetry()
	return s.now >= s.state.handoverAfter && s.admitAction(level)
}

// maxHandoverLatency bounds the predicted latency of a target. A handover delays writes by about four times that, and their default timeout is 5 s.
const maxHandoverLatency = time.Second

// isHandoverTooSlow reports that a handover to target would time out this shard's writes, and that this leader may stay.
func (s *shardPlan) isHandoverTooSlow(target *member) bool {
	self := findMember(s.members, s.self)
	isIdleReturn := target.id == s.intended[0] && s.state.work == 0 && s.state.workRate == 0
	return self != nil && self.intended && !isIdleReturn && target.latency >= maxHandoverLatency && target.latency < unreachableLatency
}

// computeReturnDelay returns how long this leader keeps the shard from the one that it replaced.
func (s *shardPlan) computeReturnDelay(replaced *member) time.Duration {
	hadVerdict := replaced.verdict.FaultStart > 0 && replaced.verdict.Since >= s.state.leadingSince
	if backoff := s.history.leadership.ComputeBackoff(takeoverBackoff, s.state.leadingSince); backoff > takeoverBackoff || !hadVerdict {
		return backoff
	}
	return firstReturnDelay
}

// computeReturnTime returns when the shard may return to designated. Among machines that their hosts pause, one that was late
// is likely to be late again for minutes, and each attempt costs two elections. The shard may have had other leaders since it left.
func (s *shardPlan) computeReturnTime(designated *member) (returnAt time.Duration) {
	isReplaced := designated.id == s.view.PreviousLeader
	if isReplaced {
		returnAt = s.state.leadingSince + s.computeReturnDelay(designated)
	}
	if designated.verdict.FollowsShutdown || !isReplaced && designated.id != s.intended[0] {
		return returnAt
	}
	return max(returnAt, max(s.state.leadingSince, designated.verdict.Since)+returnDelayPerPause*s.monitor.GetOrdinaryPause())
}

// isReturnPending reports that a replaced member is joining again or is about to, or that the limit on changes delays a replica's move.
// The next leader may have been away itself. It would date the changes that it missed at its own return, and delay that member by a whole damping.Window.
func (s *shardPlan) isReturnPending() bool {
	isSuppressed := len(s.state.suppressions) > 0 && s.state.suppressions[0].Change == changeReplica
	return len(s.history.replaced) > 0 && (len(s.members) > len(s.intended) || isSuppressed || len(s.listReturningMembers()) > 0)
}

// planHandoverToDesignated moves leadership to the designated leader.
func (s *shardPlan) planHandoverToDesignated(designated *member) Action {
	if designated == nil || designated.votes == 0 || !s.canBeDesignated(designated) {
		return Action{}
	}
	// A leader that was replaced for one short stall gets no verdict, and stalls come in bursts.
	isReturn := designated.id != s.self && s.view.PreviousLeader != 0 && s.view.Table.Epoch == s.state.firstEpoch
	if isReturn && s.suppressUntil(changeLeadership, designated.id, s.computeReturnTime(designated)) {
		return Action{}
	}
	self, level := findMember(s.members, s.self), optional
	switch {
	case self == nil || !s.mechanisms.MoveLeaders:
	case !urgentTolerance.acceptsLatency(designated.latency, self.latency):
		return Action{} // the designation is about to move
	case !urgentTolerance.acceptsLatency(self.latency, designated.latency):
		level = corrective
	}
	if level == optional && s.isReturnPending() || !s.admitHandover(designated, level) {
		return Action{}
	}
	if isReturn && designated.id == s.view.PreviousLeader {
		s.history.leadership.AddPenalty(s.now)
		s.histories[s.view.ID] = s.history
	}
	if designated.id == s.intended[0] {
		return s.buildHandover(designated, triggerPreferredLeader, designated.getName()+" is the preferred leader")
	}
	return s.buildHandover(designated, triggerLatency, fmt.Sprintf("%s has a lower predicted latency or has the extra vote", designated.getName()))
}
