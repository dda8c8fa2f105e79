package replica

import "bunting.example/wqkv/internal/core/quorum"

// peer is what a replica knows of one member, itself included.
type peer struct {
	node quorum.NodeID
	progress
	// lastBootID and lastFlags come from the latest reply of any kind. They restart
	// timers and steer the policy; quorums use the flags stored with each reply.
	lastBootID uint64
	lastFlags  quorum.Flags
	// electionPosition is the log position in the latest reply to a vote request or a poll.
	electionPosition Position
	// voteBootID is that of the member's accepted reply in the current ballot.
	voteBootID uint64
	// shutdown is the last record that the member has reported, or nil.
	shutdown *reportedShutdown
	silence  silenceTimers
	repair   repairCopy
	notice   catchUpNotice
}

// getLatestFlags returns the flags of a member's latest reply, or this replica's present ones.
func (r *Replica) getLatestFlags(index int) quorum.Flags {
	if index == r.members.selfIndex {
		return r.getFlags()
	}
	return r.members.peers[index].lastFlags
}
