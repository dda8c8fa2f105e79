package replica

// Any replica coordinates reads, with no lease and no disk. A barrier is one round of requests for
// positions. It passes when a read quorum, asked after the barrier was requested, has reported
// positions that are not after the coordinator's. The coordinator's log then contains every entry
// that was committed before the request, though perhaps not as committed or applied.

import (
	"math"
	"slices"

	"bunting.example/wqkv/internal/core/quorum"
)

// BarrierID names a barrier. It is never zero, and increases with each new barrier.
type BarrierID uint64

// BarrierStatus says how a barrier ended.
type BarrierStatus uint8

const (
	// BarrierPassed means that the log contains every entry that was committed before RequestBarrier.
	BarrierPassed BarrierStatus = iota
	// BarrierBehind means that another replica must coordinate.
	BarrierBehind
	// BarrierFailed means that no read quorum replied in time.
	BarrierFailed
)

// BarrierResult is the end of a barrier.
type BarrierResult struct {
	Status BarrierStatus
	// Ahead accompanies BarrierBehind: a replica whose log would have passed, or 0.
	Ahead quorum.NodeID
	// Shortfall accompanies BarrierFailed.
	Shortfall *Shortfall
}

// RequestBarrier returns the barrier that the next Flush sends, never one that is already sent.
func (r *Replica) RequestBarrier() BarrierID {
	return r.barriers.request()
}

// IsBarrierAnswered reports that the members asked first have replied, so that the next Flush probably passes the barrier.
func (r *Replica) IsBarrierAnswered(id BarrierID) bool {
	return slices.ContainsFunc(r.barriers.rounds, func(round *readRound) bool { return round.id == id && len(round.replies) >= round.askedCount })
}

func (r *Replica) handleReadRequest(from quorum.NodeID, request *Message) {
	r.catchUpCoordinator(from)
	r.transmit(from, &Message{
		Kind: ReadReply, Urgent: true, RPCID: request.RPCID,
		BootID: r.recovery.bootID, Flags: r.getFlags(), Position: r.getReportedPosition(),
	})
	if from != r.leader && !r.env.DiskFailed {
		r.notifyIfRemoved(from)
	}
}

// catchUpCoordinator sends the entries that a follower would otherwise get on the next
// tick, ahead of the position that it must reach. Under steady writes it is always behind.
func (r *Replica) catchUpCoordinator(node quorum.NodeID) {
	if index := r.members.findIndex(node); r.IsLeader() && index >= 0 && r.getPolicy().Receivers.Has(index) {
		member := &r.members.peers[index]
		if !r.sendEntries(member, false) && member.sentCommit < r.log.commitIndex && member.nextIndex > r.log.last.Index {
			r.sendAppend(member, 0, false)
		}
	}
}

func (r *Replica) handleReadReply(from quorum.NodeID, reply *Message) {
	// The round keeps the flags as sent, because the log can change before it is counted.
	received := buildReadReply(from, reply)
	r.noteReadReply(received)
	for _, round := range r.barriers.rounds {
		if round.rpcID == reply.RPCID && !round.hasReply(from) {
			round.replies = append(round.replies, received)
			return
		}
	}
}

func (r *Replica) noteReadReply(received readReply) {
	member := r.members.findPeer(received.node)
	if member != nil {
		r.noteReply(member, quorum.Read, &Message{Kind: ReadReply, BootID: received.bootID, Flags: r.qualifyFlags(received)})
	}
}

func (r *Replica) askForPositions(round *readRound, members quorum.Set) (askedCount int) {
	if !r.HasData() || r.IsHalted() {
		return 0
	}
	for index := range r.members.peers {
		if member := &r.members.peers[index]; members.Has(index) && index != r.members.selfIndex && !round.hasReply(member.node) {
			member.silence.noteRequest(r.env, quorum.Read)
			r.transmit(member.node, &Message{Kind: ReadRequest, Urgent: true, RPCID: round.rpcID})
			askedCount++
		}
	}
	return askedCount
}

// collectPositions returns the members, this replica included, that reported a position not after limit.
func (r *Replica) collectPositions(round *readRound, limit Position) quorum.Replies {
	replies := quorum.Replies{Trusted: r.collectTrusted(round.findBootID)}
	if r.members.selfIndex >= 0 && !r.getReportedPosition().IsAfter(limit) {
		replies.Add(r.members.selfIndex, r.getFlags())
	}
	for _, reply := range round.replies {
		if index := r.members.findIndex(reply.node); index >= 0 && !reply.position.IsAfter(limit) {
			replies.Add(index, r.qualifyFlags(reply))
		}
	}
	r.completeReplies(&replies, round.findBootID)
	return replies
}

func (r *Replica) advanceBarriers() {
	r.retireRounds(r.evaluateRound)
	if !r.barriers.canStartRound() {
		return
	}
	round := r.barriers.closeBarrier(r.env, r.env.newRPCID())
	r.barriers.rounds = append(r.barriers.rounds, round)
	round.hadReachableQuorum = r.reachesReadQuorum()
	r.env.Counters.ReadRounds++
	if round.askedCount = r.askForPositions(round, r.getPolicy().Fastest[quorum.Read]); round.askedCount == 0 {
		r.retireRounds(r.evaluateRound)
	} else if index := r.members.findIndex(r.leader); index >= 0 && !r.IsLeader() {
		// The leader's reply brings the log, but the round does not depend on it.
		r.askForPositions(round, quorum.Set(0).With(index)&^r.getPolicy().Fastest[quorum.Read])
	}
}

func (r *Replica) evaluateRound(round *readRound) (result BarrierResult, isFinished bool) {
	switch {
	case !r.HasData() || r.IsHalted():
		return BarrierResult{Status: BarrierBehind}, true
	case len(round.replies) == 0 && round.askedCount > 0 && round.widenedAt == 0:
		return BarrierResult{}, false
	case r.members.hasQuorum(r.env, quorum.Read, r.collectPositions(round, r.log.last)) && !r.lacksCommittedEntry():
		return BarrierResult{Status: BarrierPassed}, true
	}
	ahead := r.findReplicaAhead(round)
	return BarrierResult{Status: BarrierBehind, Ahead: ahead}, ahead != 0
}

// findReplicaAhead returns, for a late round, the fastest replica whose log would have satisfied it.
// A replica outside the write quorum does not wait until it is late: the entries that it lacks are a tick away.
func (r *Replica) findReplicaAhead(round *readRound) (target quorum.NodeID) {
	if round.widenedAt == 0 && !r.barriers.receivesBatches {
		return 0
	}
	for _, reply := range round.replies {
		if reply.position.IsAfter(r.log.last) && r.members.hasQuorum(r.env, quorum.Read, r.collectPositions(round, reply.position)) &&
			(target == 0 || r.env.getReadRank(reply.node) < r.env.getReadRank(target)) {
			target = reply.node
		}
	}
	return target
}

// hedgeBarriers asks every voter once the fastest quorum is late, and repeats lost requests.
func (r *Replica) hedgeBarriers() {
	for _, round := range r.barriers.rounds {
		if round.widenedAt == 0 && r.env.Now-round.sentAt >= r.getHedgeDelay(quorum.Read) ||
			round.widenedAt != 0 && r.env.Now-round.widenedAt >= retransmitInterval {
			round.widenedAt = r.env.Now
			r.probeMembers(r.getPolicy().Fastest[quorum.Read] &^ r.collectPositions(round, Position{Term: math.MaxUint64}).Accepted)
			r.askForPositions(round, r.members.voters.WithVotes())
			r.env.Counters.Hedges++
		}
	}
}

func (r *Replica) expireBarriers() {
	if len(r.barriers.rounds) == 0 {
		return
	}
	r.retireRounds(func(round *readRound) (BarrierResult, bool) {
		// The onset of a network delay looks like a partition until the first late frames arrive, so only a round that began without a quorum ends early,
		// and none just after most peers fell silent.
		timeout := RoundTimeout
		if !round.hadReachableQuorum && !r.reachesReadQuorum() && !r.env.isUnsettled() {
			timeout = QueueTimeout
		}
		if r.env.Now-round.sentAt <= timeout+4*r.GetLatency(quorum.Read) {
			return BarrierResult{}, false
		}
		return BarrierResult{Status: BarrierFailed, Shortfall: r.computeShortfall(quorum.Read, r.collectPositions(round, r.log.last).Accepted)}, true
	})
}

func (r *Replica) reachesReadQuorum() bool {
	return r.members.voters.ReachesThreshold(quorum.Read, r.getPolicy().Receivers)
}
