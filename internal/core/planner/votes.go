package planner

import (
	"cmp"
	"fmt"
	"strings"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

func (s *shardPlan) buildSearch(members []member) tableSearch {
	return tableSearch{settings: s.clusterMap.Settings, members: members, weighted: s.mechanisms.MoveVotes}
}

// findNextTable returns the best table for members, its score and the current table's score.
// Every proposal comes from here: with few Ready members, the best feasible table can
// violate the policy, and then found is false.
func (s *shardPlan) findNextTable(members []member) (table quorum.Table, best, current score, found bool) {
	before, after := s.buildSearch(s.members), s.buildSearch(members)
	if len(members) != len(s.members) {
		after.zoneScope = s.chooseZoneScopeOfMove()
	}
	current = before.scoreTable(s.view.Table, before.buildLimits())
	table, best, found = after.findBestTable()
	if found && best[blocksReboot] > 0 && len(members) == len(s.members) {
		rescaled, rescaledScore, ok := after.findRescaledTable(s.view.Table)
		if ok && rescaledScore[blocksReboot] == 0 && rescaledScore.isBetterThan(&best, blocksReboot) {
			table, best = rescaled, rescaledScore
		}
	}
	return table, best, current, found && !best.weakensPolicy(&current)
}

// chooseZoneScopeOfMove exempts a move that has yet to reach enough zones, or that the map leads out of them.
func (s *shardPlan) chooseZoneScopeOfMove() zoneScope {
	if survivesZoneLoss(s.view.Table, s.clusterMap) && survivesZoneLoss(BuildInitialTable(s.clusterMap, s.view.ID), s.clusterMap) {
		return zoneScopeAll
	}
	return zoneScopeNone
}

// isManualInForce reports that an operator set the table recently and that all its voters are fast.
func (s *shardPlan) isManualInForce() bool {
	return s.view.Manual && s.view.TableAge < manualLifetime &&
		(!s.mechanisms.MoveVotes || countMembers(s.members, func(m *member) bool { return m.votes > 0 && !m.isFast() }) == 0)
}

// protectVotes marks the faulty voters whose votes must stay. With an odd replica count, taking a vote
// leaves W unchanged and costs one failure of the margin, so the vote waits for a new replica if one is possible.
func (s *shardPlan) protectVotes() {
	if s.clusterMap.ReplicaCount%2 == 0 || s.needsDemotionForSpeed() {
		return
	}
	for index := range s.members {
		if m := &s.members[index]; m.votes > 0 && !m.isFast() {
			// The vote returns as soon as the member recovers, which is a second change.
			m.keepsVote = s.isSuppressed(changeVotes, m.id, 2) || s.expectsReplacement(m)
		}
	}
}

// excuseBriefFault keeps the votes of a shard's only faulty member for downVoterDelay. The others are a fast quorum
// without it, and most stalls end by then, which saves two changes in each of the node's shards.
func (s *shardPlan) excuseBriefFault() {
	faultyCount := countMembers(s.members, func(m *member) bool { return m.verdict.State != health.Healthy })
	if faultyCount != 1 || s.view.Manual || s.clusterMap.ReplicaCount%2 == 1 || s.needsDemotionForSpeed() { // protectVotes covers an odd count
		return
	}
	for index := range s.members {
		m := &s.members[index]
		remaining := m.verdict.FaultStart + downVoterDelay - s.now
		if m.votes > 0 && m.isSuspect() && !m.verdict.FollowsShutdown && !m.isMostlyDown() && remaining > 0 {
			m.class = classProbation
			s.scheduleRecheck(remaining)
		}
	}
}

// needsDemotionForSpeed reports that the fast members could form a write quorum and do not, as with a lowered min_write_copies.
func (s *shardPlan) needsDemotionForSpeed() bool {
	fastVotes := 0
	for index := range s.members {
		fastVotes += s.members[index].votes * countIf(s.members[index].isFast())
	}
	fastCount := countMembers(s.members, func(m *member) bool { return m.isFast() && m.ready })
	return fastVotes < s.view.Table.WriteThreshold && fastCount >= buildPolicy(s.clusterMap.Settings, 0).minWriteCopies && len(s.members) <= len(s.intended)
}

func (s *shardPlan) expectsReplacement(m *member) bool {
	if !s.mechanisms.MoveReplicas || !m.needsReplacement() && (m.class != classDown || s.now-m.verdict.FaultStart >= downVoterDelay) {
		return false
	}
	s.scheduleRetry()
	_, found := s.findSubstitute(m)
	return found || len(s.members) > len(s.intended)
}

// planVotes reweights the current members. pending is true if a better table
// exists, even if the budget delays it.
func (s *shardPlan) planVotes() (action Action, pending bool) {
	table, best, current, found := s.findNextTable(s.members)
	if !found || !best.isBetterThan(&current, designatedNotHeaviest) {
		return Action{}, false
	}
	if best[needsSlowVoter] > 0 && s.awaitsJoinerForFastQuorum() {
		s.scheduleRetry()
		return Action{}, true
	}
	level, preferred := optional, findMember(s.members, s.intended[0])
	switch {
	case s.isManualInForce():
		// The operator's table was checked against the health of that time.
		if !best.isBetterThan(&current, marginDeficit) || s.checkCurrentTable() == nil {
			return Action{}, false
		}
		level = mandatory
	case !best.isBetterThan(&current, blocksReboot) && s.isRedundantRescaling(table):
		return Action{}, false
	case best.isBetterThan(&current, downVotes) && !s.isOnlyPromotion(table):
		level = mandatory
	case best[slowVotes] < current[slowVotes]:
		if level = corrective; s.isSuppressed(changeVotes, s.findMostChanged(table), 1) {
			return Action{}, false
		}
	case best.isBetterThan(&current, marginDeficit): // paced, but never skipped
	case s.isSuppressed(changeVotes, s.findMostChanged(table), 2):
		return Action{}, false
	case s.isFarTooSlow:
		level = corrective
	case preferred != nil && preferred.class == classProbation:
		return Action{}, false // the extra vote would have to move again when the probation ends
	}
	if !s.admitAction(level) {
		return Action{}, true
	}
	return Action{Kind: Reweight, Table: table, Reason: s.explainVotes(table), trigger: s.findTrigger(table)}, true
}

// isRedundantRescaling reports that table changes no quorum while a member without votes is absent. The next fault
// would need the rescaled votes again, and the return of that member replaces the table anyway.
func (s *shardPlan) isRedundantRescaling(table quorum.Table) bool {
	absentCount := countMembers(s.members, func(m *member) bool { return m.votes == 0 && !m.ready })
	return absentCount > 0 && !s.view.Manual && table.HasSameQuorums(s.view.Table)
}

// awaitsJoinerForFastQuorum reports that any other change would delay the move by two slow round trips.
func (s *shardPlan) awaitsJoinerForFastQuorum() bool {
	return s.view.LacksFastQuorum && s.view.TableAge < slowMoveDelay && len(s.members) > len(s.intended) &&
		countMembers(s.members, isCatchingUp) > 0
}

// findMostChanged returns a member that table gives its first vote or takes its last from, or else one that gains a vote.
func (s *shardPlan) findMostChanged(table quorum.Table) quorum.NodeID {
	changed := s.pickMember(func(m *member) bool { return (m.votes == 0) != (table.GetVotes(m.id) == 0) })
	return cmp.Or(changed, s.pickMember(func(m *member) bool { return m.votes < table.GetVotes(m.id) }), &s.members[0]).id
}

func (s *shardPlan) checkCurrentTable() error {
	return CheckTable(s.view.Table, s.clusterMap, func(id quorum.NodeID) bool {
		return findMember(s.members, id).class != classHealthy
	})
}

// isOnlyPromotion reports that all members are healthy and that table takes no vote away.
// The end of a probation raises the required margin of every shard of that node at once.
func (s *shardPlan) isOnlyPromotion(table quorum.Table) bool {
	return countMembers(s.members, func(m *member) bool {
		return m.class != classHealthy || table.GetVotes(m.id) < m.votes
	}) == 0
}

func (s *shardPlan) explainVotes(table quorum.Table) string {
	if !s.mechanisms.MoveVotes && table.SumHeaviestVotes(1) > 1 {
		return "reweighting is off, but the zone rule needs an extra vote"
	}
	if !s.mechanisms.MoveVotes {
		return "reweighting is off: equal votes"
	}
	if table.SumVotes() > s.view.Table.SumVotes() && table.HasSameQuorums(s.view.Table) {
		return "the running voters get a larger share, so that a reboot does not make the shard wait for a voter that is down"
	}
	var clauses []string
	for index := range s.members {
		switch m, votes := &s.members[index], table.Members[index].Votes; {
		case votes < m.votes && !m.isFast():
			clauses = append(clauses, m.describeStatus())
		case votes > 0 && m.votes == 0 && m.class == classHealthy:
			clauses = append(clauses, m.getName()+" is healthy and regains its vote")
		case votes > 0 && m.votes == 0:
			clauses = append(clauses, m.getName()+" regains its vote to restore the failure margin")
		case votes > m.votes && m.isDesignated:
			clauses = append(clauses, m.getName()+" should lead and has the extra vote")
		}
	}
	limits := buildPolicy(s.clusterMap.Settings, 0)
	margin := ComputeFailureMargin(table)
	if margin < limits.failureMargin {
		clauses = append(clauses, fmt.Sprintf("the shard tolerates the failure of %d voters instead of %d", margin, limits.failureMargin))
	}
	if s.view.Table.ReadThreshold < computeMinReadThreshold(s.view.Table, limits) {
		clauses = append(clauses, "R rises, so that no minority is a read quorum")
	}
	if table.ReadThreshold > computeMinReadThreshold(table, limits) {
		clauses = append(clauses, fmt.Sprintf("R is %d, so that a reboot does not make the shard wait for a voter that is down", table.ReadThreshold))
	}
	if len(clauses) == 0 {
		return "votes return to the automatic table"
	}
	return strings.Join(clauses, "; ")
}
