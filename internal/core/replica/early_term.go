package replica

// If the leader and enough voters turn slow, a pre-vote, a vote and a commit each cost a slow round trip.
// A pre-vote binds nobody and only spares a healthy leader, so a fast candidate need not wait for the slow ones.
// A partition looks the same from here. It then costs one election when it heals, since the term rises only once.

import (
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
// needed for a quorum. The new term ends the belief in a leader, so that no second term follows without pre-votes.
func (r *Replica) maySkipLatePreVotes() bool {
	current := &r.election.ballot
	if r.role != preCandidate || r.env.ProtocolVersion < protocol.Version5 || !current.flushed || current.hasPrecedingRival {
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
	return r.hasOpenVote() && r.env.isDown(r.state.VotedFor)
}
