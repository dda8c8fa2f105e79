package replica

import (
	"bunting.example/wqkv/internal/core/quorum"
)

const maxAppendBytes = 256 << 10

// replicate sends new entries to the fastest quorum. The other members get them from tickReplication.
func (r *Replica) replicate() {
	if r.disk.savedIndex < r.log.last.Index {
		r.acknowledgeOwnLog()
	}
	r.leadership.hasFullWindow = false
	if r.log.commitIndex == r.log.last.Index && r.leadership.broadcastIndex < r.log.commitIndex {
		return
	}
	policy := r.getPolicy()
	for index := range r.members.peers {
		member := &r.members.peers[index]
		if index == r.members.selfIndex || max(member.urgentIndex, member.matchIndex) >= r.log.last.Index {
			continue
		}
		if policy.Fastest[quorum.Write].Has(index) || member.urgentIndex < r.leadership.broadcastIndex && policy.Receivers.Has(index) {
			// An empty urgent append makes the member flush what it has received without urgency.
			if !r.sendEntries(member, true) && member.nextIndex > r.log.last.Index {
				r.sendAppend(member, r.log.last.Index, true)
			}
			r.leadership.hasFullWindow = r.leadership.hasFullWindow || member.nextIndex <= r.log.last.Index
		}
	}
}

func (r *Replica) tickReplication() {
	r.updateWindowDemand()
	reachable := r.getPolicy().Receivers
	r.replicatedIndex = r.log.commitIndex
	for index := range r.members.peers {
		if index != r.members.selfIndex {
			r.replicatedIndex = min(r.replicatedIndex, r.members.peers[index].matchIndex, r.members.peers[index].acknowledgedCommit)
		}
	}
	for index := range r.members.peers {
		member := &r.members.peers[index]
		if index == r.members.selfIndex || member.isUpToDate(&r.log) {
			continue
		}
		receivesLog := reachable.Has(index) || r.canCatchUpWithinLimit(index)
		if receivesLog && r.sendEntries(member, false) {
			continue
		}
		hasNewCommit := receivesLog && member.sentCommit < r.log.commitIndex && member.nextIndex > r.log.last.Index
		if hasNewCommit || r.env.Now >= member.retransmitAt {
			// The member rejects this if it has missed anything. Unreachable members get
			// it too, because only unanswered requests make them silent.
			member.retransmitAt = 0
			r.sendAppend(member, 0, false)
		}
	}
}

// sendEntries sends what the member lacks, as far as its window allows, and reports whether it sent anything.
func (r *Replica) sendEntries(member *peer, urgent bool) (sent bool) {
	if member.state == sendingStateCopy {
		return false
	}
	if member.nextIndex <= r.getBacklogBase() {
		r.sendStateCopy(member)
		return false
	}
	lagBytes, windowBytes := r.countLagBytes(member.getWindowStart()), minWindowBytes+r.env.grantExtension(member.window.extensionBytes)
	for member.nextIndex <= r.log.last.Index && lagBytes-r.countLagBytes(member.nextIndex-1) < windowBytes {
		if after := member.nextIndex - 1; after >= r.log.base.Index {
			r.sendAppend(member, r.log.findIndexAtOffset(r.log.getEnd(after)+maxAppendBytes), urgent)
		} else if !r.sendBacklogSegment(member) {
			break
		}
		sent = true
	}
	if sent {
		member.window.noteSend(r.env.Now, member.nextIndex-1, lagBytes-r.countLagBytes(member.nextIndex-1))
	}
	return sent
}

// sendAppend sends the entries from nextIndex through the given index, which may be none.
func (r *Replica) sendAppend(member *peer, through uint64, urgent bool) {
	previous := r.findPositionUpTo(member.nextIndex - 1)
	var entries []byte
	if through > previous.Index {
		entries, member.nextIndex = r.log.getRange(previous.Index, through), through+1
	}
	r.transmitAppend(member, previous, entries, urgent)
}

// transmitAppend follows the update of member.nextIndex.
func (r *Replica) transmitAppend(member *peer, previous Position, entries []byte, urgent bool) {
	message := r.newLeaderRequest(member, Append, urgent)
	message.Position, message.Payload, message.SuccessorNumber = previous, entries, uint8(r.getPolicy().successorIndex+1)
	if urgent {
		member.urgentIndex = member.nextIndex - 1
	}
	member.sentCommit = r.log.commitIndex
	if member.retransmitAt == 0 {
		member.retransmitAt = r.env.Now + retransmitInterval
	}
	member.silence.noteRequest(r.env, quorum.Write)
	r.transmit(member.node, &message)
}

func (r *Replica) newLeaderRequest(member *peer, kind MessageKind, urgent bool) Message {
	message := Message{
		Kind: kind, Urgent: urgent, Shard: r.shard, Term: r.state.Term, RPCID: r.env.newRPCID(),
		Commit: r.log.commitIndex, Replicated: r.replicatedIndex,
	}
	if member.recoveryEntry != 0 {
		message.BootID, message.RecoveryIndex = member.bootID, member.recoveryEntry
	}
	return message
}

func (r *Replica) handleAppendReply(from quorum.NodeID, reply *Message) {
	if isHandingOver := r.leader != 0 && r.election.leaderCheckAt != 0; !r.IsLeader() && !isHandingOver {
		// A delayed append has made the sender follow this replica again. During a handover, the vote request corrects it.
		r.send(from, Message{Kind: NotLeader})
	}
	member := r.members.findPeer(from)
	if member == nil {
		r.notifyIfRemoved(from)
	}
	index := reply.Position.Index
	if !r.IsLeader() || member == nil || reply.Term != r.state.Term || reply.RPCID <= member.staleRPCID || reply.RPCID > r.env.LastRPCID {
		return
	}
	r.noteReply(member, quorum.Write, reply)
	member.needsReply = false
	member.dataBytes, member.repliedAt = reply.DataBytes, r.env.Now
	if reply.BootID != member.bootID {
		r.resetIncarnation(member, reply)
	}
	r.observeMember(member, reply)
	r.resumeAfterEarlierStateCopy(member, reply.Commit)
	switch {
	case !reply.Accepted:
		r.rewind(member, reply)
	case index >= member.matchIndex && index <= r.log.last.Index:
		if index > member.matchIndex {
			member.catchUp.noteAdvance(r.env.Now)
			if member.state != sendingStateCopy {
				member.catchUp.copyRequestedAt = 0
			}
		}
		member.matchIndex, member.flags = index, reply.Flags
		member.window.noteAcknowledgement(r.env.Now, index)
		member.isLoading = reply.Commit == 0
		member.nextIndex = max(member.nextIndex, index+1)
		wasRecoveryPending := member.acknowledgedCommit < member.recoveryEntry
		member.acknowledgedCommit = max(member.acknowledgedCommit, reply.Commit)
		if member.state == sendingStateCopy && index >= member.stateCopyIndex {
			r.NoteStateCopyEnd(from, true) // the reply can precede the end of the send
		}
		if member.state == unconfirmed && reply.RPCID > member.unconfirmedRPCID {
			member.state = replicating
		}
		member.retransmitAt = r.env.Now + retransmitInterval
		if reply.Flags == 0 {
			member.recoveryEntry = 0
		} else if reply.Commit >= member.recoveryEntry {
			member.retransmitAt = 0 // it recovered with the flush that followed this reply's creation
			if wasRecoveryPending && member.nextIndex > r.log.base.Index && r.LacksFastQuorum() {
				r.sendAppend(member, 0, true)
			}
		}
		if index >= member.stateCopyIndex && r.countLagBytes(index) <= r.env.RetainedLogBytes+r.env.grantExtension(member.window.extensionBytes) {
			member.stateCopyIndex, member.catchUp.deliveredCopyCount = 0, 0
		}
		r.leadership.hasNewAcknowledgement = true
		if r.countLagBytes(member.nextIndex-1) >= maxAppendBytes {
			r.sendCatchUp(member) // a member that is far behind catches up at its own pace
		}
	}
}

func (r *Replica) rewind(member *peer, reply *Message) {
	if reply.RPCID <= member.rewoundRPCID || member.state == sendingStateCopy {
		return
	}
	member.firstIndex = max(member.matchIndex, min(reply.Position.Index, r.log.last.Index))
	member.nextIndex, member.urgentIndex, member.window.timedIndex = member.firstIndex+1, 0, 0
	if member.firstIndex < member.stateCopyIndex {
		member.stateCopyIndex = 0
	}
	member.rewoundRPCID = r.env.LastRPCID
	r.sendCatchUp(member)
}

// sendCatchUp sends no entries or state copies to a member at a resource limit,
// unless a write quorum needs it or they do not enlarge its state.
func (r *Replica) sendCatchUp(member *peer) {
	policy, index := r.getPolicy(), r.members.findIndex(member.node)
	if (policy.Receivers | policy.Fastest[quorum.Write] | ^policy.Limited).Has(index) || r.canCatchUpWithinLimit(index) {
		r.sendEntries(member, true)
	}
}
