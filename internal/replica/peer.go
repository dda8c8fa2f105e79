package replica

import (
	"time"

	"bunting.example/wqkv/internal/quorum"
)

// peer is what a replica knows of one member, itself included.
type peer struct {
	node quorum.NodeID
	// lastBootID and lastFlags come from the latest reply of any kind. They restart
	// timers and steer the selection; quorums use the flags stored with each reply.
	lastBootID uint64
	lastFlags  quorum.Flags
	// electionPosition is the log position in the latest reply to a vote request or a poll.
	electionPosition Position
	// silence is indexed by quorum.Kind: a member that cannot flush still answers reads.
	silence [2]silenceTimer
	progress
}

// silenceTimer measures an unbroken run of unanswered requests.
type silenceTimer struct{ firstRequestAt, lastRequestAt time.Duration }

func (r *Replica) findPeer(node quorum.NodeID) *peer {
	for index := range r.peers {
		if r.peers[index].node == node {
			return &r.peers[index]
		}
	}
	return nil
}

// getLatestFlags returns the flags of a member's latest reply, or this replica's present ones.
func (r *Replica) getLatestFlags(index int) quorum.Flags {
	if index == r.selfIndex {
		return r.getFlags()
	}
	return r.peers[index].lastFlags
}

// noteRequest restarts the timer after a gap in our own requests: one lost request,
// or a pause of this process, says nothing about the member.
func (r *Replica) noteRequest(member *peer, kind quorum.Kind) {
	timer := &member.silence[kind]
	if timer.firstRequestAt == 0 || r.env.Now-timer.lastRequestAt > r.env.RecoveryTimeout/2 {
		timer.firstRequestAt = r.env.Now
	}
	timer.lastRequestAt = r.env.Now
}

func (r *Replica) noteReply(member *peer, kind quorum.Kind, reply *Message) {
	member.silence[kind] = silenceTimer{}
	member.silence[quorum.Read] = silenceTimer{}
	if reply.BootID != member.lastBootID {
		member.lastBootID = reply.BootID
		r.restartSilenceTimers()
	}
	if reply.Flags != member.lastFlags {
		member.lastFlags = reply.Flags
		r.selection.valid = false
	}
}

func (r *Replica) restartSilenceTimers() {
	for index := range r.peers {
		r.peers[index].silence = [2]silenceTimer{}
	}
}

// hasQuorum adds the silent members to replies, which matter only if a recovering member replied.
func (r *Replica) hasQuorum(kind quorum.Kind, replies quorum.Replies) bool {
	if timeout := r.env.RecoveryTimeout; replies.Recovering != 0 && timeout > 0 {
		for index := range r.peers {
			timer := r.peers[index].silence[kind]
			if timer.lastRequestAt-timer.firstRequestAt >= timeout && r.env.Now-timer.lastRequestAt <= timeout/2 {
				replies.Silent = replies.Silent.With(index)
			}
		}
	}
	return r.voters.HasQuorum(kind, replies)
}
