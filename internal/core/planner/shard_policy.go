package planner

import (
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// The high bits of a leader's priority, most significant first. The rest is a hash, which spreads the shards over the nodes.
const (
	healthyPriority uint64 = 1 << (63 - iota)
	voterPriority
	strongPriority
	preferredPriority
	priorityClassBits = iota
)

// ComputeShardPolicy decides who may lead a shard, who is next, whom to ask first and whether it is full. Every replica calls it, not only the leader.
func (p *Planner) ComputeShardPolicy(inputs *shardpolicy.Inputs) shardpolicy.Policy {
	computed := shardpolicy.Policy{Avoided: p.findAvoided(inputs)}
	computed.Receivers, computed.HasCapacity, computed.IsFull = assessCapacity(inputs)
	for index, node := range inputs.Voters.Nodes {
		health := &inputs.Health[index]
		// A full shard refuses new data under any leader, so a resource limit then disqualifies nobody.
		if !health.ShuttingDown && (!health.Limited || !computed.HasCapacity) {
			computed.Eligible = computed.Eligible.With(index)
		}
		priority := mixHash(inputs.Shard, node) >> priorityClassBits
		if node == inputs.PreferredLeader {
			priority |= preferredPriority
		}
		if !computed.Avoided.Has(index) {
			priority |= strongPriority
		}
		if inputs.Table.GetVotes(node) > 0 {
			priority |= voterPriority
		}
		if !health.Suspect && !health.Down && !health.ShuttingDown && (!health.Limited || computed.IsFull) {
			priority |= healthyPriority
		}
		computed.Priorities[index] = priority
	}
	if inputs.SelfIndex >= 0 && !computed.Eligible.Has(inputs.SelfIndex) {
		// Such a leader hands over at every tick, and would be elected again after each successor that cannot win.
		computed.Eligible &= p.findElectableMembers(inputs)
	}
	classifyMembers(inputs, &computed)
	if inputs.OwnHealth.Limited && !inputs.OwnHealth.ShuttingDown && computed.HasCapacity {
		computed.Eligible = p.selectMembersWithMostRoom(inputs, &computed)
	}
	if inputs.OwnHealth.Limited && computed.Eligible&^computed.Down == 0 {
		// A leader stores every write, and this one has no successor.
		computed.HasCapacity = false
	}
	computed.HasAlternativeLeader = p.hasAlternativeLeader(inputs, &computed)
	for _, kind := range [...]quorum.Kind{quorum.Read, quorum.Write} {
		computed.Fastest[kind] = findFastestQuorum(inputs, &computed, kind)
		computed.Latency[kind] = predictQuorumLatency(inputs, computed.Fastest[kind], kind)
	}
	computed.Retained = findRetained(inputs, &computed)
	return computed
}

// retainedFlushFactor allows for disks that turned slow a little later, whose first slow flush is still in flight.
const retainedFlushFactor = 8

// findRetained computes the field of policy with the same name.
func findRetained(inputs *shardpolicy.Inputs, policy *shardpolicy.Policy) (retained quorum.Set) {
	for index := range inputs.Voters.Nodes {
		if health := &inputs.Health[index]; health.HasSlowDisk && !health.Stalled && health.Flush <= retainedFlushFactor*policy.Latency[quorum.Write] {
			retained = retained.With(index)
		}
	}
	return retained
}

// classifyMembers sets the fields of policy that repeat verdicts.
func classifyMembers(inputs *shardpolicy.Inputs, policy *shardpolicy.Policy) {
	policy.IsSelfSuspect = inputs.OwnHealth.Suspect
	for index := range inputs.Voters.Nodes {
		health := &inputs.Health[index]
		addIf := func(set *quorum.Set, condition bool) {
			if condition {
				*set = set.With(index)
			}
		}
		addIf(&policy.Responsive, policy.Receivers.Has(index) && !health.Stalled)
		addIf(&policy.Overdue, policy.Receivers.Has(index) && health.RoundTrip+health.Flush >= inputs.MaxWriteLatency)
		addIf(&policy.Down, health.Down)
		addIf(&policy.Suspect, health.Suspect)
		addIf(&policy.Limited, health.Limited)
		addIf(&policy.OutboundCut, health.OutboundCut)
	}
}

// assessCapacity computes the fields of shardpolicy.Policy with the same names.
func assessCapacity(inputs *shardpolicy.Inputs) (receivers quorum.Set, hasCapacity, isFull bool) {
	var limited quorum.Set
	for index := range inputs.Voters.Nodes {
		if health := &inputs.Health[index]; !health.Down {
			receivers = receivers.With(index)
			if health.Limited {
				limited = limited.With(index)
			}
		}
	}
	if limited == 0 || inputs.Voters.ReachesThreshold(quorum.Write, receivers&^limited) {
		return receivers &^ limited, true, false
	}
	voters := inputs.Voters.WithVotes()
	return receivers &^ (limited &^ voters), false, !inputs.Voters.ReachesThreshold(quorum.Write, voters&^limited)
}
