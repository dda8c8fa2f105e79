package replica

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/quorum"
)

const (
	// maxInFlightBytes bounds what a leader sends to one member without an acknowledgement.
	maxInFlightBytes = 1 << 20
	maxAppendBytes   = 256 << 10
)

// progress is the leader's record of one member, valid for one term.
type progress struct {
	// matchIndex is flushed on the member, and flags came in the reply that said so.
	matchIndex uint64
	flags      quorum.Flags
	nextIndex  uint64
	// firstIndex is where the send window starts until matchIndex passes it.
	firstIndex uint64
	// urgentIndex is the last index that the member was asked to flush at once.
	urgentIndex uint64

	// bootID is the incarnation that matchIndex refers to, and recoveryEntry ends its recovery.
	bootID, recoveryEntry uint64
	// Replies to requests up to staleRPCID may come from an earlier incarnation, and
	// rejections up to rewoundRPCID have been acted on.
	staleRPCID, rewoundRPCID uint64
	// confirmed is true once the member has accepted a request sent after probeRPCID.
	confirmed  bool
	probeRPCID uint64
	// mustProbe asks for one more reply without doubting the last.
	mustProbe bool

	sentCommit, acknowledgedCommit uint64
	// retransmitAt is when to probe the member if it still owes a reply.
	retransmitAt time.Duration

	// snapshotIndex is nonzero from the start of a snapshot until the member has caught up from it.
	snapshotIndex   uint64
	sendingSnapshot bool
	snapshotRetryAt time.Duration
	// wasOverrun is true from a snapshot whose successor entries were compacted until the member has
	// caught up. needsBackpressure is then set once the log after a snapshot passes largeWriteBacklogFactor.
	wasOverrun, needsBackpressure bool

	// dataBytes is the size of the member's state in its last reply.
	dataBytes uint64
}

func (r *Replica) newProgress() progress {
	return progress{nextIndex: r.log.last.Index + 1, firstIndex: r.log.last.Index, staleRPCID: r.env.LastRPCID}
}

// requestProbe makes the leader contact a member that may have restarted or missed its messages.
func (r *Replica) requestProbe(member *peer) {
	member.confirmed, member.probeRPCID, member.retransmitAt = false, r.env.LastRPCID, 0
}

// replicate sends new entries to the fastest quorum. The other members get them from tickReplication.
func (r *Replica) replicate() {
	if r.savedIndex < r.log.last.Index {
		r.acknowledgeOwnLog()
	}
	if r.commitIndex == r.log.last.Index && r.broadcastIndex < r.commitIndex {
		return
	}
	selected := r.getSelection()
	for index := range r.peers {
		member := &r.peers[index]
		if index == r.selfIndex || max(member.urgentIndex, member.matchIndex) >= r.log.last.Index {
			continue
		}
		if selected.first[quorum.Write].Has(index) || member.urgentIndex < r.broadcastIndex && selected.reachable.Has(index) {
			// An empty urgent append makes the member flush what it has received without urgency.
			if !r.sendEntries(member, true) && member.nextIndex > r.log.last.Index {
				r.sendAppend(member, r.log.last.Index, true)
			}
		}
	}
}

func (r *Replica) tickReplication() {
	reachable := r.getSelection().reachable
	r.replicatedIndex = r.commitIndex
	for index := range r.peers {
		if index != r.selfIndex {
			r.replicatedIndex = min(r.replicatedIndex, r.peers[index].matchIndex, r.peers[index].acknowledgedCommit)
		}
	}
	for index := range r.peers {
		member := &r.peers[index]
		if index == r.selfIndex || r.isUpToDate(member) {
			continue
		}
		receivesLog := reachable.Has(index) || r.canCatchUpWithinLimit(member)
		if receivesLog && r.sendEntries(member, false) {
			continue
		}
		hasNewCommit := receivesLog && member.sentCommit < r.commitIndex && member.nextIndex > r.log.last.Index
		if hasNewCommit || r.env.Now >= member.retransmitAt {
			// The member rejects this if it has missed anything. Unreachable members get
			// it too, because only unanswered requests make them silent.
			member.retransmitAt = 0
			r.sendAppend(member, 0, false)
		}
	}
}

func (r *Replica) isUpToDate(member *peer) bool {
	return member.confirmed && !member.mustProbe && member.flags == 0 && member.matchIndex == r.log.last.Index && member.acknowledgedCommit >= r.commitIndex
}

// sendEntries sends what the member lacks, as far as its window allows, and reports whether it sent anything.
func (r *Replica) sendEntries(member *peer, urgent bool) (sent bool) {
	if member.sendingSnapshot {
		return false
	}
	if member.nextIndex <= r.log.base.Index {
		r.sendSnapshot(member)
		return false
	}
	windowStart := max(member.matchIndex, member.firstIndex, member.snapshotIndex)
	for member.nextIndex <= r.log.last.Index {
		after := member.nextIndex - 1
		if r.log.countBytesAfter(windowStart)-r.log.countBytesAfter(after) >= maxInFlightBytes {
			break
		}
		r.sendAppend(member, r.log.findIndexAtOffset(r.log.getEnd(after)+maxAppendBytes), urgent)
		sent = true
	}
	return sent
}

// sendAppend sends the entries from nextIndex through the given index, which may be none.
func (r *Replica) sendAppend(member *peer, through uint64, urgent bool) {
	after := max(member.nextIndex-1, r.log.base.Index)
	message := r.newLeaderRequest(member, Append, urgent)
	message.Position = r.log.getPosition(after)
	if through > after {
		message.Payload = r.log.getRange(after, through)
		member.nextIndex = through + 1
	}
	if urgent {
		member.urgentIndex = member.nextIndex - 1
	}
	member.sentCommit = r.commitIndex
	if member.retransmitAt == 0 {
		member.retransmitAt = r.env.Now + retransmitInterval
	}
	r.noteRequest(member, quorum.Write)
	r.transmit(member.node, &message)
}

func (r *Replica) newLeaderRequest(member *peer, kind MessageKind, urgent bool) Message {
	message := Message{
		Kind: kind, Urgent: urgent, Shard: r.shard, Term: r.state.Term, RPCID: r.env.newRPCID(),
		Commit: r.commitIndex, Replicated: r.replicatedIndex,
	}
	if member.recoveryEntry != 0 {
		message.BootID, message.RecoveryIndex = member.bootID, member.recoveryEntry
	}
	return message
}

func (r *Replica) handleAppendReply(from quorum.NodeID, reply *Message) {
	if isTransferring := r.leader != 0 && r.leaderCheckAt != 0; !r.IsLeader() && !isTransferring {
		// A delayed append has made the sender follow this replica again. During a transfer, the vote request corrects it.
		r.send(from, Message{Kind: NotLeader})
	}
	member := r.findPeer(from)
	if member == nil {
		r.notifyIfRemoved(from)
	}
	index := reply.Position.Index
	if !r.IsLeader() || member == nil || reply.Term != r.state.Term || reply.RPCID <= member.staleRPCID || reply.RPCID > r.env.LastRPCID {
		return
	}
	r.noteReply(member, quorum.Write, reply)
	member.mustProbe = false
	member.dataBytes = reply.DataBytes
	if reply.BootID != member.bootID {
		r.resetIncarnation(member, reply)
	}
	switch {
	case !reply.Accepted:
		r.rewind(member, reply)
	case index >= member.matchIndex && index <= r.log.last.Index:
		member.matchIndex, member.flags = index, reply.Flags
		member.nextIndex = max(member.nextIndex, index+1)
		member.acknowledgedCommit = max(member.acknowledgedCommit, reply.Commit)
		member.confirmed = member.confirmed || reply.RPCID > member.probeRPCID
		member.retransmitAt = r.env.Now + retransmitInterval
		if reply.Flags == 0 {
			member.recoveryEntry = 0
		} else if reply.Commit >= member.recoveryEntry {
			member.retransmitAt = 0 // it recovered with the flush that followed this reply's creation
		}
		if index >= member.snapshotIndex && r.log.countBytesAfter(index) <= r.env.RetainedLogBytes {
			member.snapshotIndex, member.wasOverrun = 0, false
		}
		r.hasNewAcknowledgement = true
		if r.log.countBytesAfter(member.nextIndex-1) >= maxAppendBytes {
			r.sendCatchUp(member) // a member that is far behind catches up at its own pace
		}
	}
}

// resetIncarnation forgets what an earlier incarnation acknowledged, since its disk may be gone.
func (r *Replica) resetIncarnation(member *peer, reply *Message) {
	if member.bootID != 0 {
		member.staleRPCID = reply.RPCID
	}
	member.bootID, member.recoveryEntry = reply.BootID, 0
	member.matchIndex, member.acknowledgedCommit, member.confirmed = 0, 0, false
	member.firstIndex = member.nextIndex - 1
	if reply.Flags&quorum.Recovering != 0 {
		r.propose(noopEntry, nil)
		member.recoveryEntry, r.broadcastIndex = r.log.last.Index, r.log.last.Index
	}
}

func (r *Replica) rewind(member *peer, reply *Message) {
	if reply.RPCID <= member.rewoundRPCID || member.sendingSnapshot {
		return
	}
	member.firstIndex = max(member.matchIndex, min(reply.Position.Index, r.log.last.Index))
	member.nextIndex, member.urgentIndex, member.snapshotIndex = member.firstIndex+1, 0, 0
	member.rewoundRPCID = r.env.LastRPCID
	r.sendCatchUp(member)
}

// sendCatchUp withholds entries and snapshots from a member at a resource limit,
// unless a write quorum needs it or they do not enlarge its state.
func (r *Replica) sendCatchUp(member *peer) {
	selected := r.getSelection()
	if (selected.reachable | selected.first[quorum.Write]).Has(slices.Index(r.voters.Nodes, member.node)) ||
		!r.env.Node.GetHealth(member.node).Limited || r.canCatchUpWithinLimit(member) {
		r.sendEntries(member, true)
	}
}

func (r *Replica) sendSnapshot(member *peer) {
	if r.env.Now < member.snapshotRetryAt {
		return
	}
	base := r.getAppliedBase()
	message := r.newLeaderRequest(member, Snapshot, true)
	message.Payload = base.appendTo(nil)
	r.env.message = message
	if r.env.Node.StartSnapshot(r, member.node, &r.env.message) {
		member.wasOverrun = member.wasOverrun || member.snapshotIndex != 0
		member.sendingSnapshot, member.snapshotIndex, member.needsBackpressure = true, base.Position.Index, false
		r.env.Counters.SnapshotsSent++
	} else {
		member.snapshotRetryAt = r.env.Now + retransmitInterval/20
	}
}

// NoteSnapshotEnd resumes replication to a member after a transfer.
func (r *Replica) NoteSnapshotEnd(to quorum.NodeID, delivered bool) {
	member := r.findPeer(to)
	if !r.IsLeader() || member == nil || !member.sendingSnapshot {
		return
	}
	member.sendingSnapshot, member.rewoundRPCID = false, r.env.LastRPCID
	if delivered {
		member.nextIndex = max(member.nextIndex, member.snapshotIndex+1)
		member.wasOverrun = member.wasOverrun || member.snapshotIndex < r.log.base.Index
	} else {
		member.snapshotIndex, member.snapshotRetryAt = 0, r.env.Now+retransmitInterval
	}
}

func (r *Replica) isSendingSnapshot() bool {
	return r.IsLeader() && slices.ContainsFunc(r.peers, func(member peer) bool { return member.snapshotIndex != 0 })
}
