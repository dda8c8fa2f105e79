package replica

import "bunting.example/wqkv/internal/core/quorum"

// recovery tracks whether the replica's disk can be trusted. A disk restored from
// an old image looks like a crash, so every start begins a recovery. It ends when the
// replica has flushed a committed entry that a leader appended after it saw bootID.
type recovery struct {
	bootID     uint64
	recovering bool
	// recoveryIndex is that entry in the log of the current term's leader, or 0.
	recoveryIndex uint64
	// flushedIndex is the last flushed entry known to match the current term's leader.
	flushedIndex uint64
	trust        trust
	// ignoresRelays is set by OverruleCommitReports.
	ignoresRelays bool
	// isRevoked is set by revokeVerification.
	isRevoked bool
	// isLossAccepted is set by AcceptMissingData.
	isLossAccepted bool
}

func (r *Replica) beginRecovery() {
	r.recovery = recovery{bootID: r.env.newBootID(), recovering: true}
	r.deferred = nil
	r.disk.acknowledgedBatch = 0
}

func (r *Replica) finishRecovery() {
	if !r.recovery.recovering || r.recovery.recoveryIndex == 0 || min(r.recovery.flushedIndex, r.log.commitIndex) < r.recovery.recoveryIndex {
		return
	}
	// The message with recoveryIndex may have been overtaken by later entries for this node.
	if newest := r.incarnations.findNewest(r.env.Self); newest != nil && newest.position.Index > r.recovery.recoveryIndex {
		r.restartAsSuperseded()
		return
	}
	r.recovery.recovering = false
	r.DiscardShutdownRecord()
	r.policy.invalidate()
	if r.state.Lost {
		r.state.Lost = false
		r.saveState()
	}
	if r.IsLeader() {
		r.acknowledgeOwnLog()
	}
}

func (r *Replica) getFlags() quorum.Flags {
	if !r.recovery.recovering {
		return 0
	}
	if r.recovery.isLossAccepted {
		return quorum.Recovering | quorum.Waiting
	}
	flags := quorum.Recovering
	if r.state.Lost {
		flags |= quorum.Lost
	}
	if !r.env.HasHeardWitnesses {
		flags |= quorum.Waiting
	}
	if r.env.IsDiskVerified && !r.recovery.isRevoked {
		flags |= quorum.Verified
	}
	if r.HasShutdownRecord() {
		flags |= quorum.Recorded
	}
	if r.recovery.trust.id != 0 && canBeObserved(flags) {
		flags |= quorum.Unobservable
	}
	return flags
}

// getReportedPosition is the position that others compare theirs with.
func (r *Replica) getReportedPosition() Position {
	if r.state.Tombstone.IsAfter(r.log.last) {
		return r.state.Tombstone
	}
	return r.log.last
}

// IsRecovering reports whether the replica has not caught up since it started.
func (r *Replica) IsRecovering() bool { return r.recovery.recovering }

// SetLostState marks a recovering replica as having forgotten state, or clears
// the mark on an operator's word. A replica without data stays marked.
func (r *Replica) SetLostState(lost bool) {
	if r.recovery.recovering && r.HasData() && r.state.Lost != lost {
		r.state.Lost = lost
		r.saveState()
		r.env.BatchUrgent = true
	}
}

// AcceptMissingData lets a replica without data count during this recovery, on an operator's word. It stays
// unverified and waiting, so it counts only together with every other voter, and never outvotes a silent one.
func (r *Replica) AcceptMissingData() {
	if r.IsAwaitingData() {
		r.recovery.isLossAccepted = true
	}
}

// NotePeerRestart reacts to a node's new boot ID, so that idle shards recover too.
func (r *Replica) NotePeerRestart(node quorum.NodeID) {
	r.forgetLeader(node)
	r.recovery.trust.forgetMember(node)
	if member := r.members.findPeer(node); member != nil {
		member.silence.noteRestart(r.env)
		member.lastFlags = quorum.Recovering | quorum.Waiting
		r.policy.invalidate()
		member.requestConfirmation(r.env.LastRPCID)
	}
}

// NoteConnectionReset makes up for lost messages: the only ones never retransmitted tell a replica of a change.
func (r *Replica) NoteConnectionReset(node quorum.NodeID) {
	// Another member may have become leader and removed this replica meanwhile.
	if member := r.members.findPeer(node); member != nil && r.IsLeader() {
		member.retransmitAt, member.needsReply = 0, true
	} else if r.leader == node || member != nil {
		r.verifyLeader()
	}
}

// NoteDiskFailure stops the replica from leading and campaigning.
func (r *Replica) NoteDiskFailure() {
	r.deferred = nil
	if r.role != follower {
		r.becomeFollower(0)
	}
}
