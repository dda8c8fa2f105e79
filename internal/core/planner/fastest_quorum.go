package planner

import (
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// findFastestQuorum chooses among the receivers that are not recovering. Avoided ones come late, and stalled ones last.
func findFastestQuorum(inputs *shardpolicy.Inputs, policy *shardpolicy.Policy, kind quorum.Kind) quorum.Set {
	order := make([]int, 0, shardpolicy.MaxMembers)
	for index := range inputs.Voters.Nodes {
		if (policy.Receivers &^ inputs.Recovering).Has(index) {
			order = append(order, index)
		}
	}
	getRank := func(index int) int {
		health := &inputs.Health[index]
		switch {
		case health.Stalled:
			return health.Rank[kind] + math.MaxInt32
		case policy.Avoided.Has(index) && index != inputs.SelfIndex:
			return health.Rank[kind] + math.MaxInt16
		}
		return health.Rank[kind]
	}
	slices.SortFunc(order, func(a, b int) int { return getRank(a) - getRank(b) })
	return findMinimalQuorum(inputs, order, kind)
}

// findMinimalQuorum returns the shortest prefix of order that reaches the threshold,
// less the other members that it does not need, or every voter if there is no such prefix.
func findMinimalQuorum(inputs *shardpolicy.Inputs, order []int, kind quorum.Kind) quorum.Set {
	var set quorum.Set
	for count, index := range order {
		if set = set.With(index); !inputs.Voters.ReachesThreshold(kind, set) {
			continue
		}
		for _, earlier := range slices.Backward(order[:count]) {
			if smaller := set &^ (1 << earlier); earlier != inputs.SelfIndex && inputs.Voters.ReachesThreshold(kind, smaller) {
				set = smaller
			}
		}
		return set
	}
	return inputs.Voters.WithVotes()
}

// predictQuorumLatency returns the time in which the slowest of members should reply.
func predictQuorumLatency(inputs *shardpolicy.Inputs, members quorum.Set, kind quorum.Kind) (slowest time.Duration) {
	if kind == quorum.Write {
		members = omitSilentMembers(inputs, members)
	}
	for index := range inputs.Voters.Nodes {
		if !members.Has(index) {
			continue
		}
		health := &inputs.Health[index]
		latency := health.RoundTrip
		if health.Down {
			// An unreachable member is here only if it is needed, and may be merely late.
			latency = min(latency, inputs.MaxDownLatency)
		} else if kind == quorum.Write {
			latency = min(latency+health.Flush, inputs.MaxWriteLatency)
		}
		slowest = max(slowest, latency)
	}
	return slowest
}

// omitSilentMembers replaces members by the quorum of rule C, if that needs none of those whose flush outlasts its wait.
func omitSilentMembers(inputs *shardpolicy.Inputs, members quorum.Set) quorum.Set {
	var silent, down quorum.Set
	for index := range inputs.Voters.Nodes {
		if health := &inputs.Health[index]; health.Down {
			down = down.With(index)
		} else if inputs.SilentFlushLatency > 0 && health.Flush >= inputs.SilentFlushLatency {
			silent = silent.With(index)
		}
	}
	if others := inputs.Voters.WithVotes() &^ silent; members&silent != 0 && inputs.Voters.ReachesThreshold(quorum.Write, others&^down) {
		return others
	}
	return members
}
