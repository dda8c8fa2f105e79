package planner

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

// A move has two steps: a member joins with zero votes, then the least useful member
// leaves. The table does not record which member is which; both steps derive it.
// Replaced members that may return at the same time share the two steps.

func (s *shardPlan) planMembership() Action {
	// A responsive member that the map does not list was added under a newer map than ours.
	if countMembers(s.members, func(m *member) bool { return m.node == nil && m.class != classDown }) > 0 {
		return Action{}
	}
	if len(s.members) > len(s.intended) {
		s.reserveJoinSlot(s.members)
		if s.isJoinInterrupted() {
			s.scheduleRetry()
			return Action{}
		}
		return s.planLeave()
	}
	s.budget.releaseJoinSlot(s.view.ID)
	return s.planJoin()
}

func (s *shardPlan) planJoin() Action {
	leaver, level := s.findMemberToReplace()
	joiner, found := s.findMissingMember(level)
	reason := ""
	switch {
	case found:
		reason = joiner.getName() + " joins as an intended replica"
	case leaver != nil:
		if joiner, found = s.findSubstitute(leaver); found {
			reason = fmt.Sprintf("%s; %s joins to replace it", leaver.describeStatus(), joiner.getName())
		}
	case len(s.members) < len(s.intended) && s.hasFailedSuccessor():
		if joiner, found = s.findSubstitute(nil); found {
			reason = joiner.getName() + " joins in place of a missing replica"
		}
	}
	if !found {
		return Action{}
	}
	members := s.listMembersAfterJoin(joiner, level)
	if level == optional {
		members = s.addOtherReturns(members)
	}
	table, _, _, feasible := s.findNextTable(members)
	// A table of an operator or of an earlier release may violate the policy, so it is not copied.
	if s.view.LacksFastQuorum && level == corrective && !s.view.Manual && checkReadThreshold(s.view.Table, buildPolicy(s.clusterMap.Settings, 0)) == nil {
		table = s.buildTableWithJoiners(members)
		feasible = true
	}
	if !feasible && s.view.TableAge >= slowMoveDelay {
		s.noteMissingTable(&joiner)
	}
	maxMoves := s.clusterMap.GetMaxConcurrentMoves()
	if maxMoves == 0 && level == optional {
		s.noteBlockedMove(&joiner, "gets no replica while max_concurrent_moves is 0: raise it with 'wqkv settings set'")
	}
	if !feasible || !s.budget.hasJoinSlot(level, maxMoves) || !s.admitAction(level) {
		s.scheduleRetry()
		return Action{}
	}
	s.reserveJoinSlot(members)
	return Action{Kind: Reweight, Table: table, Reason: reason, trigger: triggerMembership}
}

// buildTableWithJoiners changes no vote or threshold. members starts with the current ones.
func (s *shardPlan) buildTableWithJoiners(members []member) quorum.Table {
	table := s.view.Table
	table.Members = slices.Clone(table.Members)
	for _, joiner := range members[len(table.Members):] {
		table.Members = append(table.Members, quorum.Member{Node: joiner.id})
	}
	return table
}

func (s *shardPlan) reserveJoinSlot(members []member) {
	slot := joinSlot{shard: s.view.ID, seenAt: s.now, dataBytes: s.view.DataBytes, archiveBytes: s.view.ArchiveBytes}
	for index := range members {
		if isCatchingUp(&members[index]) {
			slot.receivers = append(slot.receivers, members[index].id)
		}
	}
	s.budget.reserveJoinSlot(slot)
}

// listMembersAfterJoin adds joiner. If more slow members must be replaced, it adds
// substitutes for them as well, because each change can take two slow round trips.
func (s shardPlan) listMembersAfterJoin(joiner member, level priority) []member {
	s.members = append(slices.Clone(s.members), joiner)
	for level == corrective && len(s.members) < quorum.MaxMembers {
		leaver, nextLevel := s.findMemberToReplace()
		if nextLevel != corrective {
			break
		}
		substitute, _ := s.findSubstitute(leaver)
		s.members = append(s.members, substitute)
	}
	return s.members
}

// addOtherReturns adds the other replaced members that may join now, if the last of members is a replaced one too.
// Their substitutes then leave in one change. One change each would use up the limit, and delay the rest by a damping.Window.
func (s *shardPlan) addOtherReturns(members []member) []member {
	if !slices.Contains(s.history.replaced, members[len(members)-1].id) {
		return members
	}
	for _, other := range s.listReturningMembers() {
		if len(members) < quorum.MaxMembers && findMember(members, other.id) == nil && !other.verdict.Probation && !s.isReturnSuppressed(&other) {
			members = append(members, other)
		}
	}
	return members
}

// listReturningMembers returns the missing members that were replaced for a fault and could join now, or after their probation.
func (s *shardPlan) listReturningMembers() (returning []member) {
	for _, id := range s.intended {
		if findMember(s.members, id) != nil || !slices.Contains(s.history.replaced, id) {
			continue
		}
		missing := s.describeNode(id, s.intended)
		if s.describeJoinObstacle(&missing, false) == "" {
			returning = append(returning, missing)
		}
	}
	return returning
}

// isReturnSuppressed leaves room for another change if node, or a member that returns with it, has had a recent fault.
func (s *shardPlan) isReturnSuppressed(node *member) bool {
	mayFailAgain := s.hadRecentFault(node.verdict) || slices.ContainsFunc(s.listReturningMembers(), func(m member) bool { return s.hadRecentFault(m.verdict) })
	return s.isSuppressed(changeReplica, node.id, 1+countIf(mayFailAgain))
}

// findMissingMember returns an intended member that is not in the table and may join now. One whose join has failed comes last.
// None can harm the spread: if its zone or machine is full, that has an unintended member, which listLeavers puts first.
func (s *shardPlan) findMissingMember(level priority) (best member, found bool) {
	// An operator waits for a member that is being emptied, so no damping applies, nor to a table that lacks a replica.
	isDamped := countMembers(s.members, (*member).isActive) == len(s.intended)
	for _, id := range s.intended {
		if findMember(s.members, id) != nil {
			continue
		}
		missing := s.describeNode(id, s.intended)
		if obstacle := s.describeJoinObstacle(&missing, isDamped); obstacle != "" {
			s.noteBlockedMove(&missing, obstacle)
			continue
		}
		isReturn := isDamped && level == optional && missing.verdict.FaultStart > 0 && slices.Contains(s.history.replaced, id) && !s.isNewlyAssigned(s.view.ID, id)
		if (!found || s.state.joinAfter[id] < s.state.joinAfter[best.id]) && (!isReturn || !s.isReturnSuppressed(&missing)) {
			best, found = missing, true
		}
	}
	return best, found
}

func (s *shardPlan) isJoinDelayed(id quorum.NodeID) bool { return s.now < s.state.joinAfter[id] }

// planLeave removes the least useful member that the policy can do without.
func (s *shardPlan) planLeave() Action {
	leavers := s.listLeavers()
	for rank, leaver := range leavers {
		if rank > 0 && leaver.votes == 0 && leaver.isFast() && !isCatchingUp(leaver) {
			continue // it has just joined
		}
		remaining := s.listMembersAfterLeave(s.members, leaver)
		if table, _, _, found := s.findNextTable(remaining); found {
			if leaver.id != s.self {
				table = s.removeOtherSubstitutes(remaining, table)
			}
			if s.mustAwaitFiles(table) {
				return Action{}
			}
			return s.planRemoval(leaver, table)
		}
	}
	switch joiner := s.pickMember(isCatchingUp); {
	case s.view.TableAge < slowMoveDelay:
	case joiner != nil:
		s.noteBlockedMove(joiner, "is still catching up with a shard: if this lasts, see its log and that of the shard's leader")
	case len(leavers) > 0:
		s.noteMissingTable(leavers[0])
		s.budget.releaseJoinSlot(s.view.ID) // nothing is being copied, so the other shards need not wait
	}
	return Action{}
}

func (s *shardPlan) listMembersAfterLeave(members []member, leaver *member) []member {
	remaining := slices.DeleteFunc(slices.Clone(members), func(m member) bool { return m.id == leaver.id })
	s.designateNextLeader(remaining, leaver)
	return remaining
}

// removeOtherSubstitutes extends table, that of remaining, by the further leaves that members who have returned make possible.
func (s *shardPlan) removeOtherSubstitutes(remaining []member, table quorum.Table) quorum.Table {
	next := *s
	for len(remaining) > len(s.intended) && len(s.history.replaced) > 0 {
		next.members = remaining
		leavers := next.listLeavers()
		if len(leavers) == 0 || leavers[0].intended || !leavers[0].isFast() || leavers[0].votes == 0 {
			break
		}
		remaining = s.listMembersAfterLeave(remaining, leavers[0])
		smaller, _, _, found := s.findNextTable(remaining)
		if !found {
			break
		}
		table = smaller
	}
	return table
}

// planHandoverBeforeRemoval avoids the delay of a leader that removes itself, and hands over only afterwards.
func (s *shardPlan) planHandoverBeforeRemoval(leaver *member, table quorum.Table) Action {
	if s.view.LacksFastQuorum {
		return Action{} // the election would take slow rounds of its own
	}
	self := findMember(s.members, s.self)
	if self == nil || table.FindMember(s.self) >= 0 {
		return Action{}
	}
	if len(s.history.replaced) > 0 && s.now >= s.state.handoverAfter {
		// Members are listed in the order of their joins. One that has just returned overestimates the changes that it missed, and would delay the others.
		index := slices.IndexFunc(s.members, func(m member) bool {
			return m.id != s.self && m.intended && m.ready && m.votes > 0 && m.class == classHealthy && s.acceptsLoad(&m) && s.mayBeElected(&m)
		})
		if index >= 0 {
			return s.buildHandover(&s.members[index], triggerMembership, self.describeStatus())
		}
	}
	if leaver.id != s.self {
		return Action{} // another substitute that leaves would hand the shard back
	}
	return s.planHandover(triggerMembership, self.describeStatus())
}

func (s *shardPlan) planRemoval(leaver *member, table quorum.Table) Action {
	if action := s.planHandoverBeforeRemoval(leaver, table); action.Kind != None {
		s.budget.releaseJoinSlot(s.view.ID) // the copy is complete, and the next leader ends the move
		return action
	}
	if !s.admitAction(corrective) {
		return Action{}
	}
	isFaultyJoiner := leaver == &s.members[len(s.members)-1] && leaver.votes == 0 && !leaver.isFast()
	if s.hasFailedDuringJoin(leaver) || isCatchingUp(leaver) || isFaultyJoiner {
		if s.state.joinAfter == nil {
			s.state.joinAfter = map[quorum.NodeID]time.Duration{}
		}
		s.state.joinAfter[leaver.id] = s.now + joinBackoff
	}
	s.budget.releaseJoinSlot(s.view.ID)
	return Action{Kind: Reweight, Table: table, Reason: explainLeave(leaver), trigger: triggerMembership}
}

// designateNextLeader gives the extra vote to a preferred leader that has just caught up,
// or to this node if the designated leader leaves, so that no further reweight follows.
func (s *shardPlan) designateNextLeader(remaining []member, leaver *member) {
	designated := findMember(remaining, s.intended[0])
	if !s.mechanisms.MoveLeaders || designated == nil || designated.class != classHealthy || !designated.ready || designated.votes > 0 && !leaver.isDesignated {
		if designated = findMember(remaining, s.self); !leaver.isDesignated {
			return
		}
	}
	for index := range remaining {
		remaining[index].isDesignated = &remaining[index] == designated
	}
}

func explainLeave(leaver *member) string {
	if isCatchingUp(leaver) {
		return leaver.getName() + " did not catch up and leaves"
	}
	return leaver.describeStatus() + " and leaves"
}

func isCatchingUp(m *member) bool { return m.votes == 0 && !m.ready && m.isFast() }

func (s *shardPlan) hasFailedDuringJoin(m *member) bool {
	return m.votes == 0 && m.class == classDown && m.verdict.Since >= s.now-s.view.TableAge
}

// isJoinInterrupted reports that an intended joiner has answered, and has had a fault for less than joinOutageTimeout.
// Cancelling its join would discard its copy and cost joinBackoff. A substitute is cancelled at once, since another can join.
func (s *shardPlan) isJoinInterrupted() bool {
	joiner := &s.members[len(s.members)-1]
	_, hasAnswered := s.monitor.GetLoad(joiner.id)
	faultAge := s.now - joiner.verdict.FaultStart
	return joiner.intended && joiner.votes == 0 && !joiner.isFast() && joiner.verdict.State != health.Limited &&
		hasAnswered && faultAge <= s.view.TableAge && faultAge < joinOutageTimeout
}

// listLeavers returns the members that may leave, the least useful first, or none while the joining member catches up.
func (s *shardPlan) listLeavers() (leavers []*member) {
	isWaiting := countMembers(s.members, isCatchingUp) > 0
	if isWaiting && s.view.TableAge-s.view.CatchUpDuration < joinTimeout {
		return nil
	}
	isUnhealthy := func(m *member) bool {
		return (!m.isFast() || m.isMostlyDown()) && (s.mechanisms.MoveReplicas || m.votes == 0)
	}
	for index := range s.members {
		if m := &s.members[index]; isCatchingUp(m) || !isWaiting && (!m.intended || isUnhealthy(m)) {
			leavers = append(leavers, m)
		}
	}
	// A failed join is cancelled before anything else.
	getKey := func(m *member) []int {
		return []int{
			countIf(s.hasFailedDuringJoin(m)), -s.countDomainExcess(m, nil),
			countIf(isUnhealthy(m) && m.class == classDown), countIf(!m.isActive()), countIf(isUnhealthy(m)),
			countIf(!m.intended), countIf(m.votes == 0), countIf(m.id != s.self),
		}
	}
	slices.SortStableFunc(leavers, func(a, b *member) int { return slices.Compare(getKey(b), getKey(a)) })
	return leavers
}
