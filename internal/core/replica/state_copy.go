package replica

import (
	"cmp"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

func (r *Replica) sendStateCopy(member *peer) {
	if r.env.Now < member.stateCopyRetryAt {
		return
	}
	member.catchUp.copyRequestedAt = cmp.Or(member.catchUp.copyRequestedAt, r.env.Now)
	if r.awaitsEarlierStateCopy(member) {
		return
	}
	base := r.getAppliedBase()
	message := r.newLeaderRequest(member, StateCopy, true)
	message.Payload = encodeStateCopyBase(base)
	r.env.message = message
	if r.application.StartStateCopy(member.node, &r.env.message) {
		member.state, member.stateCopyIndex, member.window = sendingStateCopy, base.Position.Index, sendWindow{}
		r.env.Counters.StateCopiesSent++
		r.sendCatchUpNotices(r.members.voters.Nodes, base.Position.Index, false)
	} else {
		member.stateCopyRetryAt = r.env.Now + retransmitInterval/20
	}
}

func encodeStateCopyBase(base Base) []byte {
	if len(base.incarnations) == 0 {
		return base.appendTo(nil)
	}
	return base.incarnations.appendTo(base.appendTo(nil))
}

// NoteStateCopyEnd resumes replication to a member after Application.StartStateCopy.
func (r *Replica) NoteStateCopyEnd(to quorum.NodeID, delivered bool) {
	member := r.members.findPeer(to)
	if member != nil {
		member.repair = repairCopy{retryAt: r.env.Now + repairDelay}
	}
	if !r.IsLeader() || member == nil || member.state != sendingStateCopy {
		return
	}
	member.state, member.rewoundRPCID = unconfirmed, r.env.LastRPCID
	member.catchUp.copyRequestedAt = 0
	if delivered {
		member.catchUp.deliveredCopyCount++
		member.catchUp.noteAdvance(r.env.Now)
		member.nextIndex = max(member.nextIndex, member.stateCopyIndex+1)
		member.repliedAt = r.env.Now
	} else {
		member.stateCopyIndex, member.stateCopyRetryAt = 0, r.env.Now+retransmitInterval
	}
}

// resumeAfterEarlierStateCopy stops waiting for this leader's state copy once member has installed another that the backlog continues.
func (r *Replica) resumeAfterEarlierStateCopy(member *peer, commitIndex uint64) {
	if member.state == sendingStateCopy && commitIndex >= r.getBacklogBase() && commitIndex < member.stateCopyIndex {
		member.stateCopyIndex = commitIndex
		r.NoteStateCopyEnd(member.node, true)
	}
}

func (r *Replica) isSendingStateCopy() bool {
	return r.IsLeader() && slices.ContainsFunc(r.members.peers, func(member peer) bool { return member.stateCopyIndex != 0 })
}

// ReceiveStateCopy offers a leader's or a voter's state, which the node has already saved as checkpointID.
// It calls install if the application must replace its state by that one.
func (r *Replica) ReceiveStateCopy(from quorum.NodeID, message *Message, checkpointID uint64, install func()) error {
	reader := codec.NewReader(message.Payload)
	base := readBase(&reader)
	if reader.Len() > 0 {
		base.incarnations = readIncarnationList(&reader)
	}
	if err := reader.Finish(); err != nil || r.env.DiskFailed || r.IsHalted() || r.wasSentBeforeRemoval(message, base) {
		return err
	}
	r.observeTerm(message.Term)
	if message.Term < r.state.Term && !r.IsLeader() && r.role != candidate && base.Position.Index > r.log.last.Index && base.Position.IsAfter(r.log.last) {
		// The state of a deposed leader is committed too, and here replaces no entry after it.
		r.becomeFollower(r.leader)
		r.installStateCopy(base, checkpointID, install)
	}
	isRepair := message.Accepted
	if isRepair && !r.acceptsRepair(base.Position) || !isRepair && !r.acceptLeader(from, message) || !r.checkCommitted(base.Position) {
		return nil
	}
	// Entries that follow a matching position may have been acknowledged, so they must stay.
	if base.Position.Index > r.log.commitIndex && !r.log.contains(base.Position) {
		r.installStateCopy(base, checkpointID, install)
	}
	if !isRepair {
		r.replyToLeader(from, message, true, base.Position.Index)
	}
	return nil
}

// IsJoinedByStateCopy reports that this replica has no data, and no votes in the state copy with the given header.
func (r *Replica) IsJoinedByStateCopy(header *Message) bool {
	reader := codec.NewReader(header.Payload)
	config := readBase(&reader).Config
	return reader.Err() == nil && !r.HasData() && config.Table.GetVotes(r.env.Self) == 0 && config.Old.GetVotes(r.env.Self) == 0
}

// wasSentBeforeRemoval reports that a state copy may be a delayed duplicate, which must not revive the replica.
// A current leader of a later term than the tombstone's has the removal in its log, so it has added the replica again.
// Its state can still precede the removal, until it commits an entry, for which it may need this replica.
func (r *Replica) wasSentBeforeRemoval(message *Message, base Base) bool {
	isFromLaterLeader := !message.Accepted && message.Term >= r.state.Term && message.Term > r.state.Tombstone.Term
	return base.Position.Index < r.state.Tombstone.Index && !isFromLaterLeader
}

func (r *Replica) installStateCopy(base Base, checkpointID uint64, install func()) {
	install()
	r.replaceState(base, checkpointID)
	r.checkOwnIncarnation(0)
	r.env.Counters.StateCopiesInstalled++
	r.ownCatchUp.isBehind = true
	r.ownCatchUp.copies = slices.DeleteFunc(r.ownCatchUp.copies, func(other incomingCopy) bool { return other.index < base.Position.Index || other.isReplacement })
}
