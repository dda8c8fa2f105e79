package planner

// Load moves a leadership at once, and the extra vote only if a hot shard stays on a stronger node. Replicas
// need not move: the map already gives the strongest nodes of a cell a replica of nearly every shard.
//
// Invariant: a handover for load lowers the higher pressure of its two nodes by a fifth, and a return
// raises no pressure to within returnFactor of an overload, so no two moves undo each other.
// Between a node and a weaker one, the limits on CPU use leave the same kind of gap.

import (
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

const (
	// A node is overloaded at overloadFactor times its cell's mean pressure. Skewed keys alone reach about 1.4.
	overloadFactor, returnFactor = 1.6, 1.4
	requiredRelief               = 0.8
	// minPressure is about what one unit of capacity serves at the peak. Less is no overload, however uneven.
	minPressure = 1000
	// Among equal nodes, only a busy one gains by fewer shards.
	minBusyPercent = 50
	// A weaker node that leads a shard adds rounds, which cost the cell more than the shard's requests. So it gets shards only
	// from a node above both spread limits, and returns them to a node that stays below either gather limit.
	spreadPercent, gatherPercent = 75, 65
	spreadFactor, gatherFactor   = 1.25, 1.1
	// A node is stronger than another if it has strongerFactor times its capacity.
	strongerFactor = 1.5
	// An overloaded node first moves the shards with at least largeShare of its work, and none below smallShare.
	largeShare, smallShare = 0.2, 0.01
)

func (l *loadTracker) exceedsMean(pressure, factor float64) bool {
	return pressure > factor*max(l.meanPressure, minPressure/overloadFactor)
}

// acceptsLoad reports that m can lead the shard without coming near an overload, or is no worse off than this node.
func (s *shardPlan) acceptsLoad(m *member) bool {
	if m.id == s.self || s.state.workRate == 0 {
		// A shard that this node has just begun to lead may turn out to be hot.
		return m.id == s.self || s.state.work < minPressure/10
	}
	own, target := s.describeLoad(s.self), s.describeLoad(m.id)
	if own.capacity == 0 || target.capacity == 0 {
		return true
	}
	pressure := target.computePressure(s.state.workRate)
	switch {
	case pressure <= own.computePressure(0):
		return true
	case target.isStrongerThan(own):
		return !s.load.exceedsMean(pressure, gatherFactor) || target.staysBelowPercent(gatherPercent, s.state.workRate)
	}
	return !s.load.exceedsMean(pressure, returnFactor)
}

// isOverloaded reports that own may have to give work to some node.
func (l *loadTracker) isOverloaded(own nodeLoad) bool {
	return own.capacity > 0 && (l.exceedsMean(own.computePressure(0), overloadFactor) || l.needsWeakerNodes(own))
}

func (l *loadTracker) needsWeakerNodes(own nodeLoad) bool {
	return own.busyPercent >= spreadPercent && l.exceedsMean(own.computePressure(0), spreadFactor)
}

// isRelievedBy reports that own gains by giving work to target.
func (l *loadTracker) isRelievedBy(own, target nodeLoad) bool {
	if own.isStrongerThan(target) {
		return l.needsWeakerNodes(own) && target.busyPercent < saturatedPercent
	}
	return l.exceedsMean(own.computePressure(0), overloadFactor) &&
		(target.isStrongerThan(own) || own.busyPercent >= minBusyPercent && target.busyPercent < saturatedPercent)
}

// isFitForLoad admits a member on probation if the alternative is one that the shard would certainly overload.
func (s *shardPlan) isFitForLoad(m *member) bool {
	return m.class == classHealthy || m.verdict.State == health.Healthy && !m.verdict.IsStarved &&
		slices.ContainsFunc(s.members, func(other member) bool { return s.isTooWeak(other.id, m.id, s.state.workRate) })
}

// attractsVotes reports that self, which may be nil, has led the shard for a while because it is too hot for a weaker member.
func (s *shardPlan) attractsVotes(self, heaviest *member) bool {
	return self != nil && s.now-s.state.leadingSince >= hotShardPersistence && s.isTooWeak(heaviest.id, s.self, s.state.workRate)
}

// isTooWeak reports that node is weaker than alternative, and that workRate alone would overload it.
func (p *Planner) isTooWeak(node, alternative quorum.NodeID, workRate float64) bool {
	return p.isOverloadedBy(node, workRate) && p.describeLoad(alternative).isStrongerThan(p.describeLoad(node))
}

func (p *Planner) isOverloadedBy(node quorum.NodeID, workRate float64) bool {
	if workRate < minPressure {
		return false
	}
	load := p.describeLoad(node)
	return load.capacity > 0 && p.load.exceedsMean(workRate/load.capacity, overloadFactor)
}

// findAvoided returns the members that are too weak for a shard. If there
// are any, it adds the faulty and the distant members, which are no better.
func (p *Planner) findAvoided(inputs *shardpolicy.Inputs) (avoided quorum.Set) {
	workRate := p.getWorkRate(inputs.Shard)
	if workRate < minPressure {
		return 0
	}
	// Beside the leader or a faulty node all members may be too weak, and the strongest of them must still come first.
	alternatives := make([]quorum.NodeID, 0, shardpolicy.MaxMembers)
	for index, node := range inputs.Voters.Nodes {
		isLeader := node == p.self && p.shards[inputs.Shard] != nil
		if !isLeader && !inputs.Health[index].Suspect {
			alternatives = append(alternatives, node)
		}
	}
	nearest := unreachableLatency
	for index, node := range inputs.Voters.Nodes {
		if p.isOverloadedBy(node, workRate) && slices.ContainsFunc(alternatives, func(other quorum.NodeID) bool { return p.isTooWeak(node, other, workRate) }) {
			if avoided = avoided.With(index); node != p.self {
				nearest = min(nearest, inputs.Health[index].RoundTrip)
			}
		}
	}
	for index, node := range inputs.Voters.Nodes {
		if health := &inputs.Health[index]; avoided != 0 && node != p.self && (health.Suspect || !urgentTolerance.acceptsLatency(health.RoundTrip, nearest)) {
			avoided = avoided.With(index)
		}
	}
	return avoided
}

// planLoadHandover gives the shard to the member with the most room, if this node is overloaded.
func (s *shardPlan) planLoadHandover() Action {
	self, own := findMember(s.members, s.self), s.describeLoad(s.self)
	if s.load.overloadedSince == 0 || self == nil || !s.load.isOverloaded(own) {
		return Action{}
	}
	share, persistence := s.state.workRate/own.workRate, overloadPersistence
	if share < largeShare && own.busyPercent < spreadPercent {
		persistence *= 3
	}
	if s.scheduleRetry(); share < smallShare || s.now-s.load.overloadedSince < persistence {
		return Action{}
	}
	var best *member
	bestPressure := requiredRelief * own.computePressure(0)
	for index := range s.members {
		m := &s.members[index]
		target := s.describeLoad(m.id)
		if m == self || target.capacity == 0 || !s.load.isRelievedBy(own, target) || m.votes == 0 || !s.isFitForLoad(m) || !m.ready || !m.isEligible || !leaveTolerance.acceptsLatency(m.latency, self.latency) {
			continue
		}
		// A node that has lost its shards to takeovers has the most room, and would lose this one at its next stall.
		if s.monitor.HasRepeatedStalls(m.id) {
			continue
		}
		if pressure := target.computePressure(s.state.workRate); pressure < bestPressure {
			best, bestPressure = m, pressure
		}
	}
	if !s.admitHandover(best, optional) {
		return Action{}
	}
	return s.buildHandover(best, triggerLoad, fmt.Sprintf("%s is overloaded; %s has more capacity to spare", self.getName(), best.getName()))
}
