package replica

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/quorum"
)

// peer is what a replica knows of one member, itself included.
type peer struct {
	node quorum.NodeID
	// lastBootID and lastFlags come from the latest reply of any kind. They restart
	// timers and steer the selection; quorums use the flags stored with each reply.
	lastBootID uint64
	lastFlags  quorum.Flags
	// silence is indexed by quorum.Kind: a member that cannot flush still answers reads.
	silence [2]silenceTimer
	progress
}

// silenceTimer measures an unbroken run of unanswered requests.
type silenceTimer struct{ firstRequestAt, lastRequestAt time.Duration }

func (r *Replica) findPeer(node quorum.NodeID) *peer {
	for index := range r.peers {
		if r.peers[index].node == node {
			return &r.peers[index]
		}
	}
	return nil
}

// noteRequest restarts the timer after a gap in our own requests: one lost request,
// or a pause of this process, says nothing about the member.
func (r *Replica) noteRequest(member *peer, kind quorum.Kind) {
	timer := &member.silence[kind]
	if timer.firstRequestAt == 0 || r.env.Now-timer.lastRequestAt > r.env.RecoveryTimeout/2 {
		timer.firstRequestAt = r.env.Now
	}
	timer.lastRequestAt = r.env.Now
}

func (r *Replica) noteReply(member *peer, kind quorum.Kind, reply *Message) {
	member.silence[kind] = silenceTimer{}
	member.silence[quorum.Read] = silenceTimer{}
	if reply.BootID != member.lastBootID {
		member.lastBootID = reply.BootID
		r.restartSilenceTimers()
	}
	if reply.Flags != member.lastFlags {
		member.lastFlags = reply.Flags
		r.selection.valid = false
	}
}

func (r *Replica) restartSilenceTimers() {
	for index := range r.peers {
		r.peers[index].silence = [2]silenceTimer{}
	}
}

// hasQuorum adds the silent members to replies, which matter only if a recovering member replied.
func (r *Replica) hasQuorum(kind quorum.Kind, replies quorum.Replies) bool {
	if timeout := r.env.RecoveryTimeout; replies.Recovering != 0 && timeout > 0 {
		for index := range r.peers {
			timer := r.peers[index].silence[kind]
			if timer.lastRequestAt-timer.firstRequestAt >= timeout && r.env.Now-timer.lastRequestAt <= timeout/2 {
				replies.Silent = replies.Silent.With(index)
			}
		}
	}
	return r.voters.HasQuorum(kind, replies)
}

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

func (r *Replica) selectQuorums() {
	r.selection = selection{valid: true, healthEpoch: r.env.HealthEpoch}
	var health [2 * quorum.MaxMembers]PeerHealth
	var orderArray [2 * quorum.MaxMembers]int
	var limited quorum.Set
	for index := range r.peers {
		health[index] = r.env.Node.GetHealth(r.peers[index].node)
		if !health[index].Down {
			r.selection.reachable = r.selection.reachable.With(index)
			if health[index].Limited {
				limited = limited.With(index)
			}
		}
	}
	if r.selection.hasCapacity = limited == 0 || r.voters.HoldsThreshold(quorum.Write, r.selection.reachable&^limited); r.selection.hasCapacity {
		r.selection.reachable &^= limited
	} else {
		r.selection.reachable &^= limited &^ r.voters.WithVotes()
	}
	order := orderArray[:0]
	for index := range r.peers {
		recovering := r.peers[index].lastFlags&quorum.Recovering != 0
		if index == r.selfIndex {
			recovering = r.recovering
		}
		if r.selection.reachable.Has(index) && !recovering {
			order = append(order, index)
		}
	}
	for _, kind := range [...]quorum.Kind{quorum.Read, quorum.Write} {
		slices.SortFunc(order, func(a, b int) int { return health[a].Rank[kind] - health[b].Rank[kind] })
		fastest := r.findMinimalQuorum(kind, order)
		for index := range r.peers {
			// An unreachable member is here only if it is needed, and may be merely late.
			if fastest.Has(index) {
				latency := health[index].RoundTrip
				if health[index].Down {
					latency = min(latency, roundTimeout)
				} else if kind == quorum.Write {
					latency += health[index].Flush
				}
				r.selection.latency[kind] = max(r.selection.latency[kind], latency)
			}
		}
		r.selection.first[kind] = fastest
		if !r.env.Hedging {
			r.selection.first[kind] = r.voters.WithVotes()
		}
	}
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
		flags := r.peers[index].lastFlags
		if index == r.selfIndex {
			flags = r.getFlags()
		}
		if r.getSelection().reachable.Has(index) {
			replies.Add(index, flags&^quorum.Unverified)
		} else if r.env.RecoveryTimeout > 0 {
			replies.Silent = replies.Silent.With(index)
		}
	}
	return r.voters.HasQuorum(quorum.Write, replies)
}

func (r *Replica) reachesWriteQuorum() bool {
	return r.voters.HoldsThreshold(quorum.Write, r.getSelection().reachable)
}
