package replica

// After a power loss every voter is needed, since any minority of the disks may be old. One that cannot store the log still knows
// what its disk has. So it also replies before its flush, and is then observed: it has shown that no quorum of itself and
// old disks has passed the coordinator. Such a reply is never counted toward a threshold.
//
// Only a replica that is itself unverified is observed. Any other could complete a quorum with replaced
// processes, and might never store the entries that supersede them.

import "bunting.example/wqkv/internal/core/quorum"

func canBeObserved(flags quorum.Flags) bool {
	return flags&quorum.Lost != 0 || flags&(quorum.Recovering|quorum.Verified) == quorum.Recovering
}

// sendUnflushedCopy precedes the deferral of reply. An older protocol version would take the copy for the reply.
func (r *Replica) sendUnflushedCopy(to quorum.NodeID, reply Message) {
	if to != r.env.Self && r.repliesBeforeFlush() {
		reply.Flags |= quorum.Unflushed
		r.transmit(to, &reply)
	}
}

func (r *Replica) repliesBeforeFlush() bool {
	return len(r.deferred) > 0 && r.env.Now-r.disk.deferringSince >= RoundTimeout && canBeObserved(r.getFlags()) && r.namesIncarnations()
}

func (r *Replica) handleUnflushedReply(from quorum.NodeID, reply *Message) {
	index, ballot := r.members.findIndex(from), &r.election.ballot
	switch {
	case index < 0 || reply.Term != r.state.Term || reply.RPCID > r.env.LastRPCID:
	case reply.Kind == AppendReply:
		r.observeMember(&r.members.peers[index], reply)
	case reply.Accepted && (r.role == preCandidate || r.role == candidate) && reply.RPCID >= ballot.firstRPCID && reply.RPCID <= ballot.rpcID:
		ballot.replies.Observed = ballot.replies.Observed.With(index)
		r.countVotes()
	default:
		r.appendEntriesOfVoter(reply.Payload)
	}
}

// observeMember takes any reply to an append of the current term. It shows that the member has voted in no later one.
func (r *Replica) observeMember(member *peer, reply *Message) {
	if r.IsLeader() && reply.RPCID > r.leadership.lastRestartRPCID {
		member.isObserved = canBeObserved(reply.Flags)
	}
}

// forgetObservations follows a new incarnation, whose disk may have forgotten a term that began after them.
func (r *Replica) forgetObservations() {
	r.leadership.lastRestartRPCID = r.env.LastRPCID
	for index := range r.members.peers {
		r.members.peers[index].isObserved = false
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
