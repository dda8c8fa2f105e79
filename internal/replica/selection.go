package replica

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/quorum"
)

// selection caches, for each quorum.Kind, whom to ask first and how long they should take.
type selection struct {
	valid       bool
	healthEpoch uint64
	// reachable omits the members at a resource limit, except voters while the others hold no write quorum.
	reachable quorum.Set
	// hasCapacity is false if a write would need a member that is at a resource limit.
	hasCapacity bool
	first       [2]quorum.Set
	latency     [2]time.Duration
}

func (r *Replica) getSelection() *selection {
	if !r.selection.valid || r.selection.healthEpoch != r.env.HealthEpoch {
		r.selectQuorums()
	}
	return &r.selection
}

// memberHealth is parallel to Replica.peers. It is an array so that a selection does not allocate.
type memberHealth [2 * quorum.MaxMembers]PeerHealth

func (r *Replica) selectQuorums() {
	var health memberHealth
	for index := range r.peers {
		health[index] = r.env.Node.GetHealth(r.peers[index].node)
	}
	r.selection = selection{valid: true, healthEpoch: r.env.HealthEpoch}
	r.selection.reachable, r.selection.hasCapacity = r.findReachable(&health)
	for _, kind := range [...]quorum.Kind{quorum.Read, quorum.Write} {
		r.selection.first[kind] = r.findFastestQuorum(kind, r.selection.reachable, &health)
		r.selection.latency[kind] = r.predictLatency(kind, r.selection.first[kind], &health)
		if !r.env.Hedging {
			r.selection.first[kind] = r.voters.WithVotes()
		}
	}
}

// findReachable computes the selection's fields of the same names.
func (r *Replica) findReachable(health *memberHealth) (reachable quorum.Set, hasCapacity bool) {
	var limited quorum.Set
	for index := range r.peers {
		if !health[index].Down {
			reachable = reachable.With(index)
			if health[index].Limited {
				limited = limited.With(index)
			}
		}
	}
	if limited == 0 || r.voters.HoldsThreshold(quorum.Write, reachable&^limited) {
		return reachable &^ limited, true
	}
	return reachable &^ (limited &^ r.voters.WithVotes()), false
}

// findFastestQuorum chooses among the reachable members that are not recovering.
func (r *Replica) findFastestQuorum(kind quorum.Kind, reachable quorum.Set, health *memberHealth) quorum.Set {
	order := make([]int, 0, len(health))
	for index := range r.peers {
		if reachable.Has(index) && r.getLatestFlags(index)&quorum.Recovering == 0 {
			order = append(order, index)
		}
	}
	slices.SortFunc(order, func(a, b int) int { return health[a].Rank[kind] - health[b].Rank[kind] })
	return r.findMinimalQuorum(kind, order)
}

// predictLatency returns the time in which the slowest of members should reply.
func (r *Replica) predictLatency(kind quorum.Kind, members quorum.Set, health *memberHealth) (slowest time.Duration) {
	for index := range r.peers {
		if !members.Has(index) {
			continue
		}
		latency := health[index].RoundTrip
		if health[index].Down {
			// An unreachable member is here only if it is needed, and may be merely late.
			latency = min(latency, roundTimeout)
		} else if kind == quorum.Write {
			latency += health[index].Flush
		}
		slowest = max(slowest, latency)
	}
	return slowest
}

// findMinimalQuorum returns the shortest prefix of order that holds the threshold,
// less the members that it does not need, or every voter if there is no such prefix.
func (r *Replica) findMinimalQuorum(kind quorum.Kind, order []int) quorum.Set {
	var set quorum.Set
	for count, index := range order {
		if set = set.With(index); !r.voters.HoldsThreshold(kind, set) {
			continue
		}
		for _, earlier := range slices.Backward(order[:count]) {
			if smaller := set &^ (1 << earlier); earlier != r.selfIndex && r.voters.HoldsThreshold(kind, smaller) {
				set = smaller
			}
		}
		return set
	}
	return r.voters.WithVotes()
}

// getLatency returns the predicted time to gather a quorum.
func (r *Replica) getLatency(kind quorum.Kind) time.Duration { return r.getSelection().latency[kind] }

func (r *Replica) getHedgeDelay(kind quorum.Kind) time.Duration {
	return minHedgeDelay + 2*r.getLatency(kind)
}

// canEverCommit reports whether the reachable members would be a write quorum once the others are silent.
// They can hold the threshold and still not be one, because members with lost state do not count.
func (r *Replica) canEverCommit() bool {
	var replies quorum.Replies
	for index := range r.peers {
		if r.getSelection().reachable.Has(index) {
			replies.Add(index, r.getLatestFlags(index)&^quorum.Unverified)
		} else if r.env.RecoveryTimeout > 0 {
			replies.Silent = replies.Silent.With(index)
		}
	}
	return r.voters.HasQuorum(quorum.Write, replies)
}

func (r *Replica) reachesWriteQuorum() bool {
	return r.voters.HoldsThreshold(quorum.Write, r.getSelection().reachable)
}
