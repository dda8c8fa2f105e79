package replica

// If the leader and enough voters turn slow, a pre-vote, a vote and a commit each cost a slow round trip.
// A pre-vote binds nobody and only spares a healthy leader, so a fast candidate need not wait for the slow ones.
//
// But a candidate that only cannot hear the others sees the same. So it asks the late voters for their votes of the next term
// without entering that term: an early ballot. Each of them knows what the candidate cannot, whether the leader still works,
// and raises the term only if it does not. The first message of the new term confirms the ballot, which is then an ordinary one.
//
// Invariants:
//   - An early vote is an ordinary vote: its voter has raised its term and flushed.
//   - The candidate enters the term with the log for which it has asked, or else abandons the ballot.
//   - It counts its own vote, and so can win, only after it has entered the term and flushed.

import (
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

// noteGrantedPreVote keeps two pre-candidates that grant each other's requests from both raising the term.
// They may disagree on their priorities, so the lower node ID decides.
func (r *Replica) noteGrantedPreVote(to quorum.NodeID) {
	if to < r.env.Self && !r.env.isSuspect(to) {
		r.election.ballot.hasPrecedingRival = true
		r.election.rivalUntil = r.env.Now + minCampaignRetry + 4*r.env.Node.GetHealth(to).RoundTrip
	}
}

// maySkipLatePreVotes reports that every voter that answers in time has granted the pre-vote, and that the others are
// needed for a quorum.
func (r *Replica) maySkipLatePreVotes() bool {
	current := &r.election.ballot
	if r.role != preCandidate || r.env.ProtocolVersion < protocol.Version6 || !current.flushed || current.hasPrecedingRival || r.election.hasTriedEarlyBallot {
		return false
	}
	// The peers of a node that was isolated return one by one, so the others only seem to be slower.
	if !r.replacesSlowLeader() || r.election.wasIsolated || !r.env.hasFastPeers() || r.members.selfIndex < 0 || current.replies.Recovering != 0 {
		return false
	}
	policy := r.getPolicy()
	fastVoters := r.members.voters.WithVotes() &^ policy.Suspect
	// Only another member's reply proves that this node's own frames are not late.
	hasFastReply := fastVoters&^quorum.Set(0).With(r.members.selfIndex) != 0
	return !policy.IsSelfSuspect && hasFastReply && fastVoters&^current.replies.Accepted == 0 && r.LacksFastQuorum()
}

// replacesSlowLeader also covers a candidate that has turned slow, since it would win with the late votes.
func (r *Replica) replacesSlowLeader() bool {
	if r.leader != 0 {
		return r.isTooSlowToLead(r.leader)
	}
	return r.hasOpenVote() && r.env.isDown(r.getChosenCandidate())
}

// startEarlyBallot replaces a ballot of pre-votes.
func (r *Replica) startEarlyBallot(change requestedChange) {
	if r.isLoading {
		return
	}
	lateVoters := r.getPolicy().Suspect &^ r.election.ballot.replies.Accepted
	term := r.state.Term + 1
	if r.election.earlyCandidate != 0 {
		term = r.election.announcedTerm + 1 // the late voters have spent their votes on the candidate that has turned slow
	}
	r.becomeEarlyCandidate()
	r.election.hasTriedEarlyBallot, r.election.earlyCandidate = true, 0
	r.startBallot(4*minCampaignRetry, ballot{change: change, isEarly: true, earlyTerm: term, lateVoters: lateVoters})
}

// confirmEarlyBallot precedes observeTerm, for a message that is from neither a leader nor a candidate of term.
func (r *Replica) confirmEarlyBallot(term uint64) {
	current := &r.election.ballot
	if !r.hasEarlyBallot() || term != current.earlyTerm || r.log.last != current.position || r.isLoading {
		return
	}
	current.isEarly = false
	r.becomeCandidate(term)
	r.requestVotes()
	r.sendOwnReply()
}

func (r *Replica) hasEarlyBallot() bool { return r.role == candidate && r.election.ballot.isEarly }

// getLateVoteTimeout applies from the start of the ballot, also after its confirmation.
func (b *ballot) getLateVoteTimeout() time.Duration {
	if b.earlyTerm != 0 {
		return earlyBallotTimeout
	}
	return lateVoteTimeout
}

// prefersEarlyBallotTo reports that an early ballot is open, this replica's own or an announced one, and that node is a slow leader or rival.
// Its entries or its vote request are then dropped: they would end the ballot just before the late votes arrive.
func (r *Replica) prefersEarlyBallotTo(node quorum.NodeID) bool {
	isAnnounced := r.election.earlyCandidate != 0 && r.election.earlyCandidate != node && r.hasOpenVote()
	return (r.hasEarlyBallot() || isAnnounced) && (r.isTooSlowToLead(node) || r.env.isStalled(node))
}

func (r *Replica) handleEarlyVote(from quorum.NodeID, request *Message) {
	r.observeTerm(request.Term)
	term := request.Commit
	switch {
	case !request.IsAwaited:
		r.noteEarlyBallot(from, term)
	case term > r.state.Term && r.hasWorkingLeader():
		if member := r.members.findPeer(from); r.IsLeader() && member != nil {
			member.requestConfirmation(r.env.LastRPCID) // ends the ballot once the candidate hears this leader again
		}
	default:
		vote := *request
		vote.Kind, vote.Term = Vote, term
		r.Receive(from, &vote)
	}
}

// noteEarlyBallot makes a member that would grant the candidate's pre-vote wait as if it had voted. That binds it to nothing.
func (r *Replica) noteEarlyBallot(from quorum.NodeID, term uint64) {
	if term <= r.state.Term || r.role == candidate || r.election.earlyCandidate == from && r.election.announcedTerm == term || !r.acceptsCandidate(from) {
		return
	}
	r.becomeFollower(0)
	r.election.earlyCandidate, r.election.announcedTerm = from, term
	r.election.voteOpenUntil = r.env.Now + earlyBallotTimeout
}

// hasWorkingLeader reports that, as far as this replica can see, the shard commits quickly without a new leader.
// It relies on echoes, since the verdicts of a node whose own frames have just turned slow can be later than the candidate's.
func (r *Replica) hasWorkingLeader() bool {
	if r.IsLeader() {
		return r.hasCurrentFastQuorum()
	}
	return r.leader != 0 && !r.env.hasStaleEcho(r.leader) && !r.isTooSlowToLead(r.leader)
}

// hasCurrentFastQuorum reports that this replica and the peers that have just echoed its frames have W votes without a suspect member.
func (r *Replica) hasCurrentFastQuorum() bool {
	policy, reached := r.getPolicy(), r.listEchoingPeers()
	if r.members.selfIndex >= 0 {
		reached = reached.With(r.members.selfIndex)
	}
	return !policy.IsSelfSuspect && r.members.voters.ReachesThreshold(quorum.Write, reached&^policy.Suspect)
}

// listEchoingPeers returns the other members that are not Down and have just echoed this node's frames.
func (r *Replica) listEchoingPeers() (peers quorum.Set) {
	for index, node := range r.members.voters.Nodes {
		if node != r.env.Self && !r.env.isDown(node) && !r.env.hasStaleEcho(node) {
			peers = peers.With(index)
		}
	}
	return peers
}
