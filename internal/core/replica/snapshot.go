package replica

import (
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

func (r *Replica) sendSnapshot(member *peer) {
	if r.env.Now < member.snapshotRetryAt {
		return
	}
	base := r.getAppliedBase()
	message := r.newLeaderRequest(member, Snapshot, true)
	message.Payload = base.appendTo(nil)
	r.env.message = message
	if r.application.StartSnapshot(member.node, &r.env.message) {
		member.wasOverrun = member.wasOverrun || member.snapshotIndex != 0
		member.state, member.snapshotIndex, member.needsBackpressure = sendingSnapshot, base.Position.Index, false
		r.env.Counters.SnapshotsSent++
	} else {
		member.snapshotRetryAt = r.env.Now + retransmitInterval/20
	}
}

// NoteSnapshotEnd resumes replication to a member after Application.StartSnapshot.
func (r *Replica) NoteSnapshotEnd(to quorum.NodeID, delivered bool) {
	member := r.members.findPeer(to)
	if !r.IsLeader() || member == nil || member.state != sendingSnapshot {
		return
	}
	member.state, member.rewoundRPCID = unconfirmed, r.env.LastRPCID
	if delivered {
		member.nextIndex = max(member.nextIndex, member.snapshotIndex+1)
		member.wasOverrun = member.wasOverrun || member.snapshotIndex < r.log.base.Index
	} else {
		member.snapshotIndex, member.snapshotRetryAt = 0, r.env.Now+retransmitInterval
	}
}

func (r *Replica) isSendingSnapshot() bool {
	return r.IsLeader() && slices.ContainsFunc(r.members.peers, func(member peer) bool { return member.snapshotIndex != 0 })
}

// ReceiveSnapshot offers a leader's state, which the node has already saved as checkpointID.
// It calls install if the application must replace its state by that one.
func (r *Replica) ReceiveSnapshot(from quorum.NodeID, message *Message, checkpointID uint64, install func()) error {
	reader := codec.NewReader(message.Payload)
	base := readBase(&reader)
	// A snapshot from before the replica's removal is a delayed duplicate, and must not revive it.
	if err := reader.Finish(); err != nil || r.env.DiskFailed || r.IsHalted() || base.Position.Index < r.state.Tombstone.Index {
		return err
	}
	r.observeTerm(message.Term)
	if !r.acceptLeader(from, message) || !r.checkCommitted(base.Position) {
		return nil
	}
	// Entries that follow a matching position may have been acknowledged, so they must stay.
	if base.Position.Index > r.log.commitIndex && !r.log.contains(base.Position) {
		install()
		r.replaceState(base, checkpointID)
		r.env.Counters.SnapshotsInstalled++
	}
	r.replyToLeader(from, message, true, base.Position.Index)
	return nil
}
