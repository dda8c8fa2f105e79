package replica

import (
	"bunting.example/wqkv/internal/core/quorum"
)

func (r *Replica) handlePreVote(from quorum.NodeID, message *Message) {
	if message.IsPoll {
		r.handlePoll(from, message)
		return
	}
	if from == r.getChosenCandidate() && message.Term == r.state.Term {
		r.election.voteOpenUntil = 0
	}
	r.forgetLeader(from)
	r.notifyIfRemoved(from)
	hasYielded := r.yieldToCandidate(from, message.Term)
	if message.Accepted {
		r.sendRepair(from, message.Position)
	}
	position := r.getReportedPosition()
	leaderless := r.acceptsCandidate(from)
	accepted := (leaderless || hasYielded) && message.Term == r.state.Term && !position.IsAfter(message.Position) && !r.outranksSuspect(from, message.Position)
	if member := r.members.findPeer(from); r.IsLeader() && member != nil {
		member.requestConfirmation(r.env.LastRPCID)
	} else if !leaderless {
		r.verifyLeader()
	}
	if accepted {
		r.noteGrantedPreVote(from)
	}
	if accepted && !r.election.yielded && r.HasData() && r.role != candidate && !r.IsLeader() &&
		(r.role == follower || message.Position.IsAfter(position) || r.getPriority(from) > r.getPriority(r.env.Self)) {
		r.becomeWaitingFollower()
		r.election.yielded = true
		r.election.campaignTimer.postponeTo(r.env.Now + campaignStagger + r.getCampaignDelay())
	}
	r.replyAfterFlush(from, Message{
		Kind: PreVoteReply, Urgent: true, RPCID: message.RPCID, Accepted: accepted, IsLeaderless: leaderless && r.HasData(), Position: position,
		Payload: r.encodeEntriesForCandidate(message.Position),
	})
}

// outranksSuspect reports that this replica is healthy and campaigns with a log as good as a slow
// competitor's. Electing the competitor would cost several slow round trips, and then a second election.
func (r *Replica) outranksSuspect(competitor quorum.NodeID, competitorPosition Position) bool {
	return r.isCampaignDue() && r.election.attemptCount > 0 && r.env.Now-r.election.firstAttemptAt < suspectRefusalDuration+6*r.GetLatency(quorum.Write) &&
		!competitorPosition.IsAfter(r.log.last) && r.env.isSuspect(competitor) && !r.getPolicy().IsSelfSuspect && !r.isIsolated()
}

func (r *Replica) handleVote(from quorum.NodeID, message *Message) {
	position := r.getReportedPosition()
	// The vote names an incarnation: a candidate that forgot its term must not win it twice.
	unused := r.state.VotedFor == 0 || r.state.VotedFor == from && r.state.VotedBootID == message.BootID
	accepted := message.Term == r.state.Term && unused && !position.IsAfter(message.Position)
	isConditional := message.Term == r.state.Term && unused && r.canVoteConditionally(message.Position)
	if (accepted || isConditional) && r.state.VotedFor == 0 {
		r.state.VotedFor, r.state.VotedBootID = from, message.BootID
		r.election.voteOpenUntil = r.env.Now + lateVoteTimeout
		r.saveState()
	} else if message.Term == r.state.Term && r.role == follower && r.leader == 0 && r.HasData() {
		// The candidate may win without this vote, and sends a CampaignHint if it cannot.
		r.election.campaignTimer.postponeTo(r.env.Now + campaignStagger + r.getCampaignDelay())
	}
	if isConditional {
		r.sendConditionalVote(from, message)
		return
	}
	r.replyAfterFlush(from, Message{
		Kind: VoteReply, Urgent: true, RPCID: message.RPCID, Accepted: accepted, IsLeaderless: r.HasData(), Position: position,
		Payload: r.encodeEntriesForRefusal(message.Position),
	})
}
