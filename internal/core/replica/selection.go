package replica

import (
	"math"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// selection caches the shard's policy and, for each quorum.Kind, whom to ask first and how long they should take.
type selection struct {
	valid       bool
	healthEpoch uint64
	policy      shardpolicy.Policy
	// responsive are the members that are sent the log and have not stalled.
	responsive quorum.Set
	// successorIndex is the member that this replica names while it leads, or -1.
	successorIndex int
	first          [2]quorum.Set
	latency        [2]time.Duration
}

func (r *Replica) getSelection() *selection {
	if !r.selection.valid || r.selection.healthEpoch != r.env.HealthEpoch {
		r.selectQuorums()
	}
	return &r.selection
}

// getReachable returns the members that are sent the log.
func (r *Replica) getReachable() quorum.Set { return r.getSelection().policy.Receivers }

func (r *Replica) selectQuorums() {
	inputs := &r.env.policyInputs
	inputs.Shard, inputs.Voters, inputs.Table, inputs.PreferredLeader = r.shard, &r.voters, r.getConfig().Table, 0
	if len(r.intendedMembers) > 0 {
		inputs.PreferredLeader = r.intendedMembers[0]
	}
	health := inputs.Health[:len(r.peers)]
	for index := range r.peers {
		health[index] = r.env.Node.GetHealth(r.peers[index].node)
	}
	r.selection = selection{valid: true, healthEpoch: r.env.HealthEpoch, policy: r.env.Node.ComputePolicy(inputs)}
	for index := range health {
		if r.selection.policy.Receivers.Has(index) && !health[index].Stalled {
			r.selection.responsive = r.selection.responsive.With(index)
		}
	}
	for _, kind := range [...]quorum.Kind{quorum.Read, quorum.Write} {
		r.selection.first[kind] = r.findFastestQuorum(kind, r.selection.policy.Receivers, health)
		r.selection.latency[kind] = r.predictLatency(kind, r.selection.first[kind], health)
		if !r.env.Hedging {
			r.selection.first[kind] = r.voters.WithVotes()
		}
	}
	r.selection.successorIndex = -1
	if r.env.FastTakeover && r.selfIndex >= 0 {
		candidates := r.selection.first[quorum.Write] & r.selection.responsive
		r.selection.successorIndex = r.selection.policy.SelectSuccessor(candidates &^ quorum.Set(0).With(r.selfIndex))
	}
}

// findFastestQuorum chooses among the reachable members that are not recovering. Avoided ones come late, and stalled ones last.
func (r *Replica) findFastestQuorum(kind quorum.Kind, reachable quorum.Set, health []shardpolicy.Health) quorum.Set {
	order := make([]int, 0, shardpolicy.MaxMembers)
	for index := range r.peers {
		if reachable.Has(index) && r.getLatestFlags(index)&quorum.Recovering == 0 {
			order = append(order, index)
		}
	}
	getRank := func(index int) int {
		switch {
		case health[index].Stalled:
			return health[index].Rank[kind] + math.MaxInt32
		case r.selection.policy.Avoided.Has(index):
			return health[index].Rank[kind] + math.MaxInt16
		}
		return health[index].Rank[kind]
	}
	slices.SortFunc(order, func(a, b int) int { return getRank(a) - getRank(b) })
	return r.findMinimalQuorum(kind, order)
}

// predictLatency returns the time in which the slowest of members should reply.
func (r *Replica) predictLatency(kind quorum.Kind, members quorum.Set, health []shardpolicy.Health) (slowest time.Duration) {
	for index := range r.peers {
		if !members.Has(index) {
			continue
		}
		latency := health[index].RoundTrip
		if health[index].Down {
			// An unreachable member is here only if it is needed, and may be merely late.
			latency = min(latency, RoundTimeout)
		} else if kind == quorum.Write {
			latency += health[index].Flush
		}
		slowest = max(slowest, latency)
	}
	return slowest
}

// findMinimalQuorum returns the shortest prefix of order that reaches the threshold,
// less the members that it does not need, or every voter if there is no such prefix.
func (r *Replica) findMinimalQuorum(kind quorum.Kind, order []int) quorum.Set {
	var set quorum.Set
	for count, index := range order {
		if set = set.With(index); !r.voters.ReachesThreshold(kind, set) {
			continue
		}
		for _, earlier := range slices.Backward(order[:count]) {
			if smaller := set &^ (1 << earlier); earlier != r.selfIndex && r.voters.ReachesThreshold(kind, smaller) {
				set = smaller
			}
		}
		return set
	}
	return r.voters.WithVotes()
}

// GetLatency returns the predicted time to gather a quorum.
func (r *Replica) GetLatency(kind quorum.Kind) time.Duration { return r.getSelection().latency[kind] }

// GetHedgeDelay returns the age at which a round is late.
func (r *Replica) GetHedgeDelay(kind quorum.Kind) time.Duration {
	return minHedgeDelay + 2*r.GetLatency(kind)
}

// canEverCommit reports whether the reachable members would be a write quorum once the others are silent.
// They can reach the threshold and still not be one, because members with lost state do not count.
func (r *Replica) canEverCommit() bool {
	var replies quorum.Replies
	for index := range r.peers {
		if r.getReachable().Has(index) {
			replies.Add(index, r.getLatestFlags(index)&^quorum.Waiting)
		} else if r.env.RecoveryTimeout > 0 {
			replies.Silent = replies.Silent.With(index)
		}
	}
	return r.voters.HasQuorum(quorum.Write, replies)
}

func (r *Replica) reachesWriteQuorum() bool {
	return r.voters.ReachesThreshold(quorum.Write, r.getReachable())
}
