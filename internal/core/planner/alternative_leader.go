package planner

import (
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// hasAlternativeLeader computes the field of policy with the same name, from the links that the peers report.
func (p *Planner) hasAlternativeLeader(inputs *shardpolicy.Inputs, policy *shardpolicy.Policy) bool {
	voters := inputs.Voters.WithVotes() &^ policy.Overdue
	if policy.Overdue == 0 || !inputs.Voters.ReachesThreshold(quorum.Write, voters) {
		return false
	}
	isSelfOverdue := inputs.SelfIndex >= 0 && policy.Overdue.Has(inputs.SelfIndex)
	for candidateIndex, candidate := range inputs.Voters.Nodes {
		if candidateIndex == inputs.SelfIndex || policy.Overdue.Has(candidateIndex) {
			continue
		}
		reached := voters & p.findLinkedMembers(inputs, candidate)
		if inputs.Voters.ReachesThreshold(quorum.Write, reached) && (isSelfOverdue || reached&^policy.Receivers != 0) {
			return true
		}
	}
	return false
}

// findLinkedMembers returns the members that candidate may reach, itself included.
func (p *Planner) findLinkedMembers(inputs *shardpolicy.Inputs, candidate quorum.NodeID) (linked quorum.Set) {
	for index, node := range inputs.Voters.Nodes {
		if node == candidate || p.monitor.MayBeLinked(candidate, node) {
			linked = linked.With(index)
		}
	}
	return linked
}

// findElectableMembers returns the members that may reach the write threshold.
func (p *Planner) findElectableMembers(inputs *shardpolicy.Inputs) (electable quorum.Set) {
	for index, candidate := range inputs.Voters.Nodes {
		if inputs.Voters.ReachesThreshold(quorum.Write, p.findLinkedMembers(inputs, candidate)) {
			electable = electable.With(index)
		}
	}
	return electable
}
