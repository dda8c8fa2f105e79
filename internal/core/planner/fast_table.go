package planner

// A shard whose write quorums all have a suspect member does not wait until those faults are sustained. Each of its writes
// takes a slow round trip, and so does the change, which is therefore mandatory: neither the budget nor the damping applies.

import (
	"slices"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// PlanFastTable plans for a shard in which this node is about to campaign. It returns the reweight that gives the Ready members
// a write quorum, if there is one. A suspect member that is Ready counts as fast.
func (p *Planner) PlanFastTable(shard *ShardView) Action {
	if !p.hasShard(shard.ID) || !p.mechanisms.MoveVotes {
		return Action{}
	}
	plan := p.preparePlan(shard, &shardState{inputs: p.buildInputs(shard)})
	action := plan.planFastTable(func(m *member) bool { return m.ready })
	if action.Kind != None {
		p.actionCounts[action.Kind][action.trigger]++
	}
	return action
}

// planLeaderFastTable is PlanFastTable for a leader that is fast itself. It relies on members with a mild fault only if it must.
func (s *shardPlan) planLeaderFastTable() Action {
	if !s.view.LacksFastQuorum || !s.mechanisms.MoveVotes || !s.monitor.HasFastPeers() || len(s.members) > len(s.intended) || s.hasUsableQuorum() {
		return Action{}
	}
	for index := range s.members {
		m := &s.members[index]
		if m.isSuspect() && m.id == s.self {
			return Action{}
		}
		if remaining := m.verdict.FaultStart + verdictSpread - s.now; m.isSuspect() && remaining > 0 {
			s.scheduleRecheck(remaining) // a table that relies on the next member to turn slow would cost two slow round trips
			return Action{}
		}
	}
	action := s.planFastTable(func(*member) bool { return false })
	if action.Kind == None {
		action = s.planFastTable(hasMildFault)
	}
	if action.Kind == None || !s.admitAction(mandatory) {
		return Action{}
	}
	return action
}

func hasMildFault(m *member) bool {
	return m.ready && m.verdict.State == health.Slow && m.verdict.RoundTrip+m.verdict.Flush < shardpolicy.MaxReserveLatency
}

// hasUsableQuorum reports that the members without a severe fault have W votes.
func (s *shardPlan) hasUsableQuorum() bool {
	votes := 0
	for index := range s.members {
		if m := &s.members[index]; !m.isSuspect() || hasMildFault(m) {
			votes += m.votes
		}
	}
	return votes >= s.view.Table.WriteThreshold
}

// planFastTable works on a copy of the members, in which every suspect one is slow unless isReserve.
func (s shardPlan) planFastTable(isReserve func(*member) bool) Action {
	s.members = slices.Clone(s.members)
	for index := range s.members {
		m := &s.members[index]
		m.isDesignated = m.id == s.self
		if m.isSuspect() {
			m.class = classSlow
			if isReserve(m) {
				m.class = classProbation
			}
		}
	}
	table, best, current, found := s.findNextTable(s.members)
	if !found || best[needsSlowVoter] > 0 || !best.isBetterThan(&current, needsSlowVoter) {
		return Action{}
	}
	action := Action{Kind: Reweight, Table: table, Reason: s.explainVotes(table), trigger: triggerFault}
	s.attributeAction(&action)
	return action
}
