package replica

// Beside a dead voter, observing a stalled one does not suffice: it could later serve with the dead one and two old disks.
// So from protocol version 6 a stalled replica that is known to be current vouches for what it has in memory. Its unflushed
// replies are then volatile: this process remembers them, and a next one starts unverified unless they were flushed.
// They take their sender out of the sum in quorum rule C, and count toward no threshold.

import (
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

// isKnownCurrent reports that a replica with these flags remembers every reply of its node, and that no image of its disk can count.
func isKnownCurrent(flags quorum.Flags) bool {
	const doubts = quorum.Lost | quorum.Waiting | quorum.Recorded
	return flags&doubts == 0 && flags&(quorum.Recovering|quorum.Verified) != quorum.Recovering
}

func isVolatile(flags quorum.Flags) bool { return flags&quorum.Volatile != 0 && isKnownCurrent(flags) }

// markVolatile flags an unflushed reply if a quorum has asked for that.
func (r *Replica) markVolatile(reply *Message) {
	if r.env.Now >= r.queries.volatileUntil || r.env.DiskFailed || !isKnownCurrent(reply.Flags) {
		return
	}
	r.env.VolatileBatch = max(r.env.VolatileBatch, r.disk.lastBatch)
	r.env.Node.MarkDiskUnverified()
	reply.Flags |= quorum.Volatile
}

// noteVolatileAcknowledgement takes an unflushed reply to an append of the current term.
func (r *Replica) noteVolatileAcknowledgement(member *peer, reply *Message) {
	switch {
	case !r.IsLeader() || !isVolatile(reply.Flags) || reply.RPCID <= member.staleRPCID:
	case !reply.Accepted:
		r.rewind(member, reply)
	case reply.Position.Index <= r.log.last.Index:
		member.volatileIndex = max(member.volatileIndex, reply.Position.Index)
		// The member's flushed acknowledgements cannot open its send window.
		member.firstIndex = max(member.firstIndex, min(member.volatileIndex, member.nextIndex-1))
	}
}

// selectKnownCurrent returns the members of stalled that would send volatile replies.
func (r *Replica) selectKnownCurrent(stalled quorum.Set) (selected quorum.Set) {
	if r.env.ProtocolVersion < protocol.Version6 {
		return 0
	}
	for index := range r.members.peers {
		if stalled.Has(index) && isKnownCurrent(r.getLatestFlags(index)) {
			selected = selected.With(index)
		}
	}
	return selected
}

// collectVolatile returns the members that have index in memory, by a volatile reply.
func (m *membership) collectVolatile(index uint64) (volatile quorum.Set) {
	for memberIndex := range m.peers {
		if m.peers[memberIndex].volatileIndex >= index {
			volatile = volatile.With(memberIndex)
		}
	}
	return volatile
}
