package replica

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/quorum"
)

type leadership struct {
	// termStartIndex is the leader's first entry; only entries from there on are committed by counting.
	termStartIndex uint64
	// Entries up to broadcastIndex go to every member at once instead of to the fastest quorum.
	broadcastIndex uint64
	// One uncommitted entry at a time is timed: timedIndex was the last index at timedAt.
	timedIndex uint64
	timedAt    time.Duration
	// quorumLostAt is when the reachable members stopped holding a write quorum; 0 if they hold one.
	quorumLostAt time.Duration
	// hasNewAcknowledgement avoids recounting votes when nothing has changed.
	hasNewAcknowledgement bool

	transferTarget   quorum.NodeID
	transferDeadline time.Duration
}

func (r *Replica) becomeLeader() {
	r.role, r.leader = leader, r.env.Self
	r.election = election{}
	r.leadership = leadership{}
	for index := range r.peers {
		r.peers[index].progress = r.newProgress()
	}
	r.propose(noopEntry, nil)
	r.termStartIndex, r.broadcastIndex = r.log.last.Index, r.log.last.Index
	r.recoveryIndex = r.termStartIndex
	r.env.Counters.Elections++
}

func (r *Replica) propose(kind entryKind, payload []byte) {
	r.appendEntry(entry{term: r.state.Term, kind: kind, payload: payload})
	r.timeNextCommit()
}

func (r *Replica) timeNextCommit() {
	if r.commitIndex >= r.timedIndex {
		r.timedAt, r.timedIndex = r.env.Now, r.log.last.Index
	}
}

// acknowledgeOwnLog lets the leader count itself, after its own flush like any member.
func (r *Replica) acknowledgeOwnLog() {
	if r.savedIndex < r.log.last.Index {
		r.saveEntries()
	}
	r.replyAfterFlush(r.env.Self, Message{Kind: AppendReply, Urgent: true, Accepted: true, Position: r.log.last})
}

func (r *Replica) handleOwnAcknowledgement(reply *Message) {
	if r.IsLeader() && reply.Term == r.state.Term && r.selfIndex >= 0 {
		own := &r.peers[r.selfIndex]
		own.matchIndex, own.flags, own.confirmed = reply.Position.Index, reply.Flags, true
		r.hasNewAcknowledgement = true
	}
}

// advanceCommit commits the highest index of this term that a write quorum has flushed.
func (r *Replica) advanceCommit() {
	if !r.hasNewAcknowledgement {
		return
	}
	r.hasNewAcknowledgement = false
	for candidate := range r.peers {
		index := r.peers[candidate].matchIndex
		if index > r.commitIndex && index >= r.termStartIndex && r.hasQuorum(quorum.Write, r.collectAcknowledgements(index)) {
			r.commitIndex = index
		}
	}
	r.timeNextCommit()
}

func (r *Replica) collectAcknowledgements(index uint64) quorum.Replies {
	var replies quorum.Replies
	for memberIndex := range r.peers {
		if member := &r.peers[memberIndex]; member.matchIndex >= index {
			replies.Add(memberIndex, member.flags)
		}
	}
	return replies
}

// hedgeWrites sends the uncommitted entries to every member once the fastest quorum is late.
func (r *Replica) hedgeWrites() {
	if r.broadcastIndex < r.log.last.Index && r.isCommitLate(r.getHedgeDelay(quorum.Write)) {
		r.broadcastIndex = r.log.last.Index
		r.env.Counters.Hedges++
	}
}

func (r *Replica) isCommitLate(delay time.Duration) bool {
	return r.commitIndex < r.timedIndex && r.env.Now-r.timedAt >= delay
}

func (r *Replica) tickLeader() {
	r.hasNewAcknowledgement = true // a member may have become silent
	if r.reachesWriteQuorum() && (!r.isCommitLate(holdTimeout) || r.canEverCommit()) {
		r.quorumLostAt = 0
	} else if r.quorumLostAt == 0 {
		r.quorumLostAt = r.env.Now
	} else if r.env.Now-r.quorumLostAt > roundTimeout+2*r.getLatency(quorum.Write) {
		// Members that still hear this leader refuse pre-votes until it steps down.
		r.becomeFollower(0)
		return
	}
	if r.transferTarget != 0 && r.env.Now >= r.transferDeadline {
		r.transferTarget = 0
	}
	own := r.findPeer(r.env.Self)
	if own == nil || r.isResigning(r.env.Self) {
		r.handOver()
	}
	if own != nil && len(r.deferred) == 0 && (own.matchIndex < r.log.last.Index || own.flags != r.getFlags()) {
		r.acknowledgeOwnLog()
	}
	r.tickReplication()
}

// IsReady reports whether the leader knows node to be responsive, caught up and in
// possession of the current table: the conditions for gaining votes or leadership.
func (r *Replica) IsReady(node quorum.NodeID) bool {
	if !r.isResponsive(node) {
		return false
	}
	member := r.findPeer(node)
	return member.matchIndex >= max(r.getConfig().position.Index, r.log.base.Index) &&
		r.log.countBytesAfter(member.matchIndex)-r.log.countBytesAfter(r.commitIndex) <= maxInFlightBytes/2
}

func (r *Replica) isResponsive(node quorum.NodeID) bool {
	index := slices.Index(r.voters.Nodes, node)
	if !r.IsLeader() || index < 0 {
		return false
	}
	member := &r.peers[index]
	return member.confirmed && member.flags == 0 && r.getSelection().reachable.Has(index)
}

// HasCommittedInTerm reports whether the replica leads and has committed an entry of its own term.
func (r *Replica) HasCommittedInTerm() bool { return r.IsLeader() && r.commitIndex >= r.termStartIndex }
