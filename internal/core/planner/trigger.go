package planner

import "bunting.example/wqkv/internal/core/quorum"

// trigger classifies the reason for an action. A reweight with several reasons counts as the first.
type trigger uint8

const (
	triggerFault trigger = iota
	triggerRecovery
	triggerPreferredLeader
	triggerLatency
	triggerLoad
	triggerMembership
	triggerPolicy
	triggerCount
)

var triggerNames = [triggerCount]string{"fault", "recovery", "preferred_leader", "latency", "load", "membership", "policy"}

// findTrigger classifies the change of the current members' votes to table.
func (s *shardPlan) findTrigger(table quorum.Table) trigger {
	result := triggerPolicy
	for index := range s.members {
		switch m, votes := &s.members[index], table.Members[index].Votes; {
		case votes < m.votes && !m.isFast():
			return triggerFault
		case votes > 0 && m.votes == 0:
			result = min(result, triggerRecovery)
		case votes > m.votes && m.isDesignated && m.id == s.intended[0]:
			result = min(result, triggerPreferredLeader)
		case votes > m.votes && m.isDesignated && m.id == s.self && s.state.workRate > 0:
			result = min(result, triggerLoad)
		case votes > m.votes && m.isDesignated:
			result = min(result, triggerLatency)
		}
	}
	return result
}

// ExportCounters stores the number of planned actions by kind and trigger, such as "reweights_for_fault".
// An action that fails counts again when it is repeated.
func (p *Planner) ExportCounters(counters map[string]uint64) {
	for index, name := range triggerNames {
		counters["reweights_for_"+name] = p.actionCounts[Reweight][index]
		counters["transfers_for_"+name] = p.actionCounts[Handover][index] // the released name
	}
}
