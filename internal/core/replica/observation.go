package replica

// After a power loss every voter is needed, since any minority of the disks may be old. One that cannot store the log still knows
// what its disk has. So it also replies before its flush, and is then observed: it has shown that no quorum of itself and
// old disks has passed the coordinator. Such a reply is never counted toward a threshold.
//
// Only a replica that is itself unverified, and not trusted, is observed. Any other could complete a quorum with replaced processes,
// and might never store the entries that supersede them. So one that a quorum waits for first revokes its verification and trust.
// It must also stay unverified until it has stored those entries, so the leader first moves its recovery entry behind them.
//
// Any such reply also ends the wait for its sender, which can say no more after its flush.

import "bunting.example/wqkv/internal/core/quorum"

func canBeObserved(flags quorum.Flags) bool {
	if flags&quorum.Recorded != 0 {
		return false
	}
	isUnverified := flags&quorum.Lost != 0 || flags&(quorum.Recovering|quorum.Verified) == quorum.Recovering
	return isUnverified && flags&quorum.Unobservable == 0
}

// sendUnflushedCopy precedes the deferral of reply.
func (r *Replica) sendUnflushedCopy(to quorum.NodeID, reply Message) {
	if to != r.env.Self && (r.repliesBeforeFlush() || r.isQuorumLate() && !canBeObserved(reply.Flags) && r.env.isFlushSlow()) {
		reply.Flags |= quorum.Unflushed
		r.markVolatile(&reply)
		r.transmit(to, &reply)
	}
}

// isFlushSlow reports that a coordinator may prefer not to wait for this node's flushes. Otherwise a copy only doubles its load.
func (e *Env) isFlushSlow() bool { return e.Node.GetHealth(e.Self).Flush >= slowFlushLatency/2 }

func (r *Replica) repliesBeforeFlush() bool {
	return r.isFlushOverdue() && (canBeObserved(r.getFlags()) || r.isQuorumLate())
}

func (r *Replica) isFlushOverdue() bool {
	return r.env.DiskFailed || r.recovery.isRevoked || r.isAwaitingFlush() && r.env.Now-r.disk.deferringSince >= RoundTimeout
}

// revokeVerification makes the replica count as rebooted until it has recovered, in this process and the next.
func (r *Replica) revokeVerification() {
	r.env.Node.MarkDiskUnverified()
	if r.role != follower {
		r.becomeFollower(0)
	}
	r.beginRecovery()
	r.recovery.isRevoked = true
	r.policy.invalidate()
}

// findVotersToObserve returns the members that answer and cannot flush, if a write quorum without their flushes needs to observe them.
// If that would not suffice, it returns those whose volatile replies would.
func (r *Replica) findVotersToObserve() (observed, volatile quorum.Set) {
	var overdue quorum.Set
	faulty := r.getPolicy().Overdue | r.getPolicy().Down // a failed disk makes its node Down
	for index := range r.members.peers {
		if repliedAt := r.members.peers[index].silence.unflushedReplyAt; faulty.Has(index) && repliedAt != 0 && r.env.Now-repliedAt < RoundTimeout {
			overdue = overdue.With(index)
		}
	}
	replies := r.predictReplies(^faulty)
	replies.Silent = faulty
	isBlocked := !r.members.voters.HasQuorum(quorum.Write, replies)
	if replies.Observed = overdue; isBlocked && r.members.voters.HasQuorum(quorum.Write, replies) {
		return overdue, 0
	}
	replies.Volatile = r.selectKnownCurrent(overdue)
	if isBlocked && r.members.voters.HasQuorum(quorum.Write, replies) {
		return 0, replies.Volatile
	}
	return 0, 0
}

// receiveAfterDiskFailure stores nothing, and sends only unflushed replies.
func (r *Replica) receiveAfterDiskFailure(from quorum.NodeID, message *Message) {
	if message.Kind == LeaderCheck {
		r.handleLeaderCheck(from, message)
	} else if r.repliesBeforeFlush() {
		switch r.observeTerm(message.Term); {
		case message.Kind == PreVote && !message.IsPoll:
			r.handlePreVote(from, message)
		case message.Kind == Vote:
			r.handleVote(from, message)
		case message.Kind == Append && r.acceptLeader(from, message):
			r.replyToLeader(from, message, false, 0)
		}
	}
}

func (r *Replica) handleUnflushedReply(from quorum.NodeID, reply *Message) {
	index, ballot := r.members.findIndex(from), &r.election.ballot
	if index >= 0 {
		r.members.peers[index].silence.unflushedReplyAt = r.env.Now
		r.policy.invalidate()
	}
	switch {
	case index < 0 || reply.Term != r.state.Term || reply.RPCID > r.env.LastRPCID:
	case reply.Kind == AppendReply:
		r.observeMember(&r.members.peers[index], reply)
		r.noteVolatileAcknowledgement(&r.members.peers[index], reply)
	case reply.Accepted && r.isReplyToBallot(reply):
		if ballot.replies.Silent = ballot.replies.Silent.With(index); canBeObserved(reply.Flags) {
			ballot.replies.Observed = ballot.replies.Observed.With(index)
		}
		if isVolatile(r.qualifyFlags(buildReadReply(from, reply))) {
			ballot.replies.Volatile = ballot.replies.Volatile.With(index)
		}
		r.countVotes()
	default:
		r.appendEntriesOfVoter(reply.Payload)
	}
}

// observeMember takes any reply to an append of the current term. It shows that the member has voted in no later one.
func (r *Replica) observeMember(member *peer, reply *Message) {
	if r.IsLeader() && reply.RPCID > r.leadership.lastRestartRPCID {
		member.hasRepliedEarly = member.hasRepliedEarly || reply.Flags&quorum.Unflushed != 0
		member.isObserved = canBeObserved(reply.Flags)
		member.mayRecoverEarly = reply.BootID == member.bootID && member.recoveryEntry < r.leadership.lastRecoveryEntry
	}
}

// postponeObservedRecoveries makes the observations count that a late commit needs. It does so only then, because a
// member that can end its recovery with an entry that is already committed may restore a quorum after another failure.
func (r *Replica) postponeObservedRecoveries() {
	if !r.isCommitLate(QueueTimeout) {
		return
	}
	replies := r.collectAcknowledgements(r.leadership.timedIndex)
	postponed := r.members.collectObserved() &^ replies.Observed &^ replies.Accepted
	replies.Silent, replies.Waiting = ^replies.Accepted, 0
	isBlocked := !r.members.voters.HasQuorum(quorum.Write, replies)
	if replies.Observed |= postponed; !isBlocked || !r.members.voters.HasQuorum(quorum.Write, replies) {
		return
	}
	for index := range r.members.peers {
		if member := &r.members.peers[index]; postponed.Has(index) {
			member.recoveryEntry, member.retransmitAt = r.leadership.lastRecoveryEntry, 0
		}
	}
	// Only a reply to a later append shows that the member knows its new recovery entry.
	r.forgetObservations()
}

// forgetObservations follows a new incarnation, whose disk may have forgotten a term that began after them.
func (r *Replica) forgetObservations() {
	r.leadership.lastRestartRPCID = r.env.LastRPCID
	for index := range r.members.peers {
		r.members.peers[index].isObserved, r.members.peers[index].hasRepliedEarly = false, false
	}
}

func (m *membership) collectObserved() (observed quorum.Set) {
	for index := range m.peers {
		if m.peers[index].isObserved {
			observed = observed.With(index)
		}
	}
	return observed
}
