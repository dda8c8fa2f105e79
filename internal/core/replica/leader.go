package replica

import (
	"time"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/quorum"
)

type leadership struct {
	// termStartIndex is the leader's first entry; only entries from there on are committed by counting.
	termStartIndex uint64
	// requestedIndex is the one exception, a joint entry of the previous term, or 0; see requested_change.go.
	requestedIndex uint64
	// Entries up to broadcastIndex go to every member at once instead of to the fastest quorum.
	broadcastIndex uint64
	// One uncommitted entry at a time is timed: timedIndex was the last index at timedAt.
	timedIndex uint64
	timedAt    time.Duration
	// quorumLostAt is when the reachable members stopped forming a write quorum; 0 if they form one.
	quorumLostAt time.Duration
	// hasNewAcknowledgement avoids recounting votes when nothing has changed.
	hasNewAcknowledgement bool
	// hasFullWindow is true if the last replicate left out entries that an acknowledgement may let it send.
	hasFullWindow bool
	// lastRestartRPCID is the last request before the newest incarnation of any member became known.
	lastRestartRPCID uint64
	// lastRecoveryEntry is the index of this term's newest recovery entry for another member, or 0.
	lastRecoveryEntry uint64

	// windowDemandBytes is this replica's part of that of Env.
	windowDemandBytes int

	handoverTarget   quorum.NodeID
	handoverDeadline time.Duration
}

// CanPropose reports that the replica leads, is not handing over, and can expect an entry to commit.
func (r *Replica) CanPropose() bool {
	return r.IsLeader() && r.leadership.handoverTarget == 0 && r.canCommit()
}

// canCommit is false also when the reachable members have a quorum only with some that recover or cannot flush.
func (r *Replica) canCommit() bool {
	return r.reachesWriteQuorum() && !r.isCommitLate(RoundTimeout+4*r.GetLatency(quorum.Write))
}

// canEverCommit reports whether receivers would be a write quorum once the others are silent.
// They can reach the threshold and still not be one, because members with lost state do not count.
func (r *Replica) canEverCommit(receivers quorum.Set) bool {
	replies := r.predictReplies(receivers)
	if r.env.RecoveryTimeout > 0 {
		replies.Silent, replies.Observed = ^receivers, r.members.collectObserved()
		replies.Volatile = r.members.collectVolatile(r.log.commitIndex + 1)
	}
	return r.members.voters.HasQuorum(quorum.Write, replies)
}

// predictReplies returns the replies of receivers once they no longer wait for witnesses or the recovery timeout.
func (r *Replica) predictReplies(receivers quorum.Set) (replies quorum.Replies) {
	replies.Trusted = r.collectTrusted(getLastBootID)
	for index := range r.members.peers {
		if receivers.Has(index) {
			replies.Add(index, r.getLatestFlags(index)&^quorum.Waiting)
		}
	}
	r.completeReplies(&replies, getLastBootID)
	return replies
}

// Propose appends a command to the leader's log and returns its index.
func (r *Replica) Propose(payload []byte) uint64 {
	r.propose(commandEntry, payload)
	return r.log.last.Index
}

func (r *Replica) propose(kind entryKind, payload []byte) {
	if !r.IsLeader() {
		invariant.Failf("shard %d: proposing in term %d with role %d", r.shard, r.state.Term, r.role)
	}
	r.appendEntry(entry{term: r.state.Term, kind: kind, payload: payload})
	r.timeNextCommit()
}

func (r *Replica) timeNextCommit() {
	if r.log.commitIndex >= r.leadership.timedIndex {
		r.leadership.timedAt, r.leadership.timedIndex = r.env.Now, r.log.last.Index
	}
}

// acknowledgeOwnLog lets the leader count itself, after its own flush like any member.
func (r *Replica) acknowledgeOwnLog() {
	if r.disk.savedIndex < r.log.last.Index {
		r.saveEntries()
	}
	r.replyAfterFlush(r.env.Self, Message{Kind: AppendReply, Urgent: true, Accepted: true, Position: r.log.last})
}

func (r *Replica) handleOwnAcknowledgement(reply *Message) {
	if r.IsLeader() && reply.Term == r.state.Term && r.members.selfIndex >= 0 {
		own := &r.members.peers[r.members.selfIndex]
		own.matchIndex, own.flags, own.state = reply.Position.Index, reply.Flags, replicating
		r.leadership.hasNewAcknowledgement = true
	}
}

// AdvanceCommit makes a leader commit the highest index of this term that a write quorum has flushed.
func (r *Replica) AdvanceCommit() {
	if !r.leadership.hasNewAcknowledgement {
		return
	}
	r.leadership.hasNewAcknowledgement = false
	for candidate := range r.members.peers {
		index := r.members.peers[candidate].matchIndex
		if index > r.log.commitIndex && index >= r.leadership.termStartIndex && r.members.hasQuorum(r.env, quorum.Write, r.collectAcknowledgements(index)) {
			if term := r.log.getTerm(index); term != r.state.Term {
				invariant.Failf("shard %d: the leader of term %d commits index %d of term %d by counting", r.shard, r.state.Term, index, term)
			}
			if index >= r.leadership.timedIndex && r.isCommitLate(2*r.policy.latencyLimit.getDuration()) {
				r.raiseLatencyLimit()
			}
			r.log.commitThrough(index)
		}
	}
	if r.canCommitRequestedChange() {
		r.log.commitThrough(r.leadership.requestedIndex)
		r.finishChange() // the queued writes can be proposed only under the new table
	}
	r.timeNextCommit()
}

// hedgeWrites sends the uncommitted entries to every member once the fastest quorum is late.
func (r *Replica) hedgeWrites() {
	if r.leadership.broadcastIndex < r.log.last.Index && r.isCommitLate(r.getHedgeDelay(quorum.Write)) {
		r.leadership.broadcastIndex = r.log.last.Index
		r.probeMembers(r.getPolicy().Fastest[quorum.Write] &^ r.collectAcknowledgements(r.leadership.timedIndex).Accepted)
		r.env.Counters.Hedges++
	}
}

func (r *Replica) isCommitLate(delay time.Duration) bool {
	return r.log.commitIndex < r.leadership.timedIndex && r.env.Now-r.leadership.timedAt >= delay
}

func (r *Replica) tickLeader() {
	r.leadership.hasNewAcknowledgement = true // a member may have become silent
	if r.reachesWriteQuorum() && (!r.isCommitLate(QueueTimeout) || r.canEverCommit(r.getPolicy().Receivers) && !r.isBlockedByOverdueMembers()) {
		r.leadership.quorumLostAt = 0
	} else if r.leadership.quorumLostAt == 0 {
		r.leadership.quorumLostAt = r.env.Now
	} else if r.env.Now-r.leadership.quorumLostAt > RoundTimeout+2*r.GetLatency(quorum.Write) {
		// Members that still hear this leader refuse pre-votes until it steps down.
		r.becomeFollower(0)
		return
	}
	if r.leadership.handoverTarget != 0 && r.env.Now >= r.leadership.handoverDeadline {
		r.leadership.handoverTarget = 0
	}
	own := r.members.findPeer(r.env.Self)
	if own == nil || !r.getPolicy().Eligible.Has(r.members.selfIndex) {
		r.handOver()
	}
	if own != nil && !r.isAwaitingFlush() && (own.matchIndex < r.log.last.Index || own.flags != r.getFlags()) {
		r.acknowledgeOwnLog()
	}
	r.postponeObservedRecoveries()
	r.tickReplication()
}

// IsReady reports whether the leader knows node to be responsive, caught up and in
// possession of the current table: the conditions for gaining votes or leadership.
func (r *Replica) IsReady(node quorum.NodeID) bool {
	if !r.isResponsive(node) {
		return false
	}
	member := r.members.findPeer(node)
	return !member.isLoading && member.matchIndex >= max(r.members.getConfig().position.Index, r.log.base.Index) &&
		r.log.countBytesAfter(member.matchIndex)-r.log.countBytesAfter(r.log.commitIndex) <= minWindowBytes/2+r.env.grantExtension(member.window.extensionBytes)
}

func (r *Replica) isResponsive(node quorum.NodeID) bool {
	index := r.members.findIndex(node)
	if !r.IsLeader() || index < 0 {
		return false
	}
	member := &r.members.peers[index]
	return member.state == replicating && member.flags == 0 && r.getPolicy().Receivers.Has(index)
}

// GetLeaderPosition returns the end of a leader's log, which is of its own term, or zero for any other replica.
func (r *Replica) GetLeaderPosition() Position {
	if !r.IsLeader() {
		return Position{}
	}
	return r.log.last
}

// GetTermStartIndex returns the index of this leader's first entry, or 0 unless the replica leads.
func (r *Replica) GetTermStartIndex() uint64 {
	if !r.IsLeader() {
		return 0
	}
	return r.leadership.termStartIndex
}

// HasCommittedInTerm reports whether the replica leads and has committed an entry of its own term.
func (r *Replica) HasCommittedInTerm() bool {
	return r.IsLeader() && r.log.commitIndex >= r.leadership.termStartIndex
}
