package replica

// If every write quorum includes a slow member, each round of an election costs a slow round trip.
// These rules let a fast candidate finish, so that no slow member wins and is then replaced.

import (
	"cmp"

	"bunting.example/wqkv/internal/core/quorum"
)

// awaitsLateVotes keeps a ballot open beyond its timeout, which was predicted before its voters turned slow.
// A new attempt would need the same voters, and two more of their round trips. A rival ends it only if fast voters could decide the next.
func (r *Replica) awaitsLateVotes() bool {
	current := &r.election.ballot
	return r.role == candidate && (!current.hasRival || r.LacksFastQuorum()) && r.env.Now-current.startedAt < current.getLateVoteTimeout() && r.members.voters.ReachesThreshold(quorum.Write, ^current.refused)
}

// awaitsOtherCandidate keeps a voter from campaigning while its fast candidate waits for slow votes.
// The slow members would grant its pre-votes, and it would depose that candidate just after the election.
func (r *Replica) awaitsOtherCandidate() bool {
	return r.hasOpenVote() && !r.isTooSlowToLead(r.getChosenCandidate()) && r.LacksFastQuorum()
}

// hasOpenVote reports that another member has this replica's vote, and may still win with it.
func (r *Replica) hasOpenVote() bool {
	chosen := r.getChosenCandidate()
	return chosen != 0 && chosen != r.env.Self && r.leader == 0 && r.env.Now < r.election.voteOpenUntil
}

// getChosenCandidate returns the member that has this replica's vote, or will get it once its early ballot is confirmed, or 0.
func (r *Replica) getChosenCandidate() quorum.NodeID {
	return cmp.Or(r.election.earlyCandidate, r.state.VotedFor)
}

// encodeEntriesForRefusal returns the Payload of a VoteReply to a candidate whose log ends at last: the entries that are this voter's only objection.
func (r *Replica) encodeEntriesForRefusal(last Position) []byte {
	if r.state.VotedFor != 0 || r.leader != 0 || last == r.log.last || !r.log.contains(last) {
		return nil
	}
	return r.encodeEntriesAfter(last)
}

// retryWithEntriesOfVoter starts the next term at once if the refusal of a slow voter has lost the ballot and brings the missing entries.
// A healthy voter is the better candidate itself. It reports whether the ballot has ended.
func (r *Replica) retryWithEntriesOfVoter(voter quorum.NodeID, refusal *Message) bool {
	if r.role != candidate || len(refusal.Payload) == 0 || !r.env.isSuspect(voter) || r.members.voters.ReachesThreshold(quorum.Write, ^r.election.ballot.refused) {
		return false
	}
	previous := r.log.last
	r.becomeWaitingFollower()
	if r.appendEntriesOfVoter(refusal.Payload); r.log.last != previous && r.members.isInAnyConfig(r.env.Self) {
		r.startElection()
	}
	return true
}
