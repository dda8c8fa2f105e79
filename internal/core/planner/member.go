package planner

import (
	"fmt"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// class is the effect of a node's health on its votes, from best to worst.
type class uint8

const (
	classHealthy class = iota
	// classProbation keeps its votes and gains none: it recovered recently, or its fault is not yet sustained.
	classProbation
	classSlow
	classDown
)

func classifyVerdict(verdict health.Verdict) class {
	switch {
	case verdict.IsPromotable():
		return classHealthy
	case !verdict.Sustained:
		return classProbation
	case verdict.State != health.Down: // a Limited member too can still vote if the margin needs it
		return classSlow
	}
	return classDown
}

// member is a replica with everything that planning needs to know about it.
type member struct {
	id quorum.NodeID
	// node is nil if this node's map does not list it.
	node    *placement.Node
	votes   int
	verdict health.Verdict
	class   class
	// ready is true if the replica is responsive, caught up and not recovering.
	ready    bool
	intended bool
	// isDesignated marks the member that should lead, and so receives extra votes first.
	isDesignated bool
	// These come from the shard's policy.
	isEligible, isRetained bool
	// keepsVote is true for a faulty voter whose vote the failure margin still counts on.
	keepsVote bool
	// latency is the predicted write latency if the member led the shard.
	latency time.Duration
}

func (p *Planner) describeNode(id quorum.NodeID, intended []quorum.NodeID) member {
	verdict := p.monitor.GetVerdict(id)
	return member{
		id: id, node: p.clusterMap.FindNode(id), verdict: verdict,
		class: classifyVerdict(verdict), intended: slices.Contains(intended, id),
	}
}

func (m *member) isFast() bool { return m.class < classSlow }

func (m *member) isSuspect() bool { return m.verdict.IsSuspect() }

// isMostlyDown also holds between the faults, so that a moment of health does not cancel the rebuild.
func (m *member) isMostlyDown() bool { return m.verdict.MostlyDownSince > 0 }

// needsReplacement reports a lasting fault of a node that still answers. A node that is down may only be restarting.
func (m *member) needsReplacement() bool {
	return m.class == classSlow && m.verdict.State == health.Slow
}

func (m *member) isActive() bool { return m.node != nil && m.node.State == placement.Active }

func (m *member) getZone() string {
	if m.node == nil {
		return ""
	}
	return m.node.Zone
}

func (m *member) getName() string {
	if m.node == nil {
		return fmt.Sprintf("%x", uint64(m.id))
	}
	return m.node.Name
}

// describeStatus returns a clause for Action.Reason.
func (m *member) describeStatus() string {
	switch {
	case m.verdict.State != health.Healthy:
		return m.getName() + " is " + m.verdict.Describe()
	case m.node != nil && !m.isActive():
		return fmt.Sprintf("%s is %s", m.getName(), m.node.State)
	case m.isMostlyDown():
		return m.getName() + " is down most of the time"
	case m.verdict.IsStarved:
		return m.getName() + " is " + m.verdict.Cause
	case m.verdict.Probation:
		return m.getName() + " is on probation after a fault"
	case !m.intended:
		return m.getName() + " is not an intended replica"
	}
	return m.getName() + " is healthy"
}

func findMember(members []member, id quorum.NodeID) *member {
	for index := range members {
		if members[index].id == id {
			return &members[index]
		}
	}
	return nil
}

func countMembers(members []member, matches func(*member) bool) int {
	count := 0
	for index := range members {
		if matches(&members[index]) {
			count++
		}
	}
	return count
}

// mixHash gives each (shard, node) pair a pseudo-random rank, which spreads the
// shards of one node over many others. It is the SplitMix64 finalizer.
func mixHash(shard quorum.ShardID, node quorum.NodeID) uint64 {
	hash := uint64(node) + uint64(shard)*0x9e3779b97f4a7c15
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}
