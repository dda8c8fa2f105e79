package planner

import (
	"slices"
	"strings"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

// attributeAction sets the cause of action, and puts it first in the reason. The step that
// plans an action knows the node that gains by it, but an operator needs the node that caused it.
func (s *shardPlan) attributeAction(action *Action) {
	origin := s.findCause(action)
	if origin == nil {
		action.Cause, _, _ = strings.Cut(action.Reason, "; ")
		return
	}
	action.CauseNode, action.Cause = origin.id, origin.describeStatus()
	if !strings.HasPrefix(action.Reason, action.Cause) {
		clauses := slices.DeleteFunc(strings.Split(action.Reason, "; "), func(clause string) bool { return clause == action.Cause })
		action.Reason = strings.Join(slices.Insert(clauses, 0, action.Cause), "; ")
	}
}

// findCause returns the member whose state explains action, or nil.
func (s *shardPlan) findCause(action *Action) *member {
	isDraining := func(m *member) bool { return m.node != nil && !m.isActive() }
	loses := func(m *member) bool {
		if action.Kind != Reweight {
			return m.id == s.self
		}
		return action.Table.GetVotes(m.id) < m.votes || action.Table.FindMember(m.id) < 0
	}
	// These actions follow the map, and their reason names the node that the map prefers.
	followsMap := action.trigger == triggerPreferredLeader || slices.ContainsFunc(s.intended, func(id quorum.NodeID) bool {
		return findMember(s.members, id) == nil && action.Table.FindMember(id) >= 0
	})
	for _, explains := range []func(*member) bool{
		func(m *member) bool { return loses(m) && (m.class != classHealthy || isDraining(m)) },
		func(m *member) bool {
			return m.class == classHealthy && m.intended && m.votes == 0 && action.Table.GetVotes(m.id) > 0
		},
		func(m *member) bool { return !followsMap && (m.verdict.State != health.Healthy || isDraining(m)) },
	} {
		if index := slices.IndexFunc(s.members, func(m member) bool { return explains(&m) }); index >= 0 {
			return &s.members[index]
		}
	}
	return nil
}
