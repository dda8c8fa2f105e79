package planner

// PlanFastTable plans for a shard in which this node is about to campaign, and whose write quorums all have a suspect member.
// It returns the reweight that Plan would return once this node led and those faults were sustained, if that gives the
// Ready members a write quorum. Such a change is mandatory, so neither the budget nor the damping applies.
func (p *Planner) PlanFastTable(shard *ShardView) Action {
	if !p.hasShard(shard.ID) || !p.mechanisms.MoveVotes {
		return Action{}
	}
	state := &shardState{inputs: p.buildInputs(shard)}
	plan := p.preparePlan(shard, state)
	for index := range plan.members {
		m := &plan.members[index]
		m.isDesignated = m.id == p.self
		if m.isSuspect() {
			m.class = classSlow
		}
	}
	table, best, current, found := plan.findNextTable(plan.members)
	if !found || best[needsSlowVoter] > 0 || !best.isBetterThan(&current, needsSlowVoter) {
		return Action{}
	}
	action := Action{Kind: Reweight, Table: table, Reason: plan.explainVotes(table), trigger: triggerFault}
	plan.attributeAction(&action)
	p.actionCounts[action.Kind][action.trigger]++
	return action
}
