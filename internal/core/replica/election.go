package replica

// An election is a ballot of pre-votes and then one of votes, so a candidate that cannot win raises no term.
// Members campaign in the order of getPriority, which avoids most split votes without a long random timeout.
//
// Invariants:
//   - A ballot is won only by a write quorum under the rules of package quorum, and only after the
//     candidate's own reply, which follows its flush.
//   - A reply counts only for an RPC ID of the current ballot. Only a retried pre-vote keeps earlier IDs.

import (
	"cmp"
	"math"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shardpolicy"
)

// election is the candidate's side of an election; vote.go has the voter's.
type election struct {
	campaignTimer campaignTimer
	attemptCount  int
	// firstAttemptAt is when the first of these attempts began.
	firstAttemptAt time.Duration
	// yielded is true once this attempt has been postponed for another candidate.
	yielded bool
	// wasIsolated is true if every peer was Down at some time since the campaign became due.
	wasIsolated bool
	// leaderCheckAt is when to ask the presumed leader whether it leads; 0 once it has shown that.
	leaderCheckAt time.Duration
	// voteOpenUntil bounds the ballot of the candidate that has this replica's vote; 0 once that ballot is known to have ended.
	voteOpenUntil time.Duration
	// A ballot that starts before rivalUntil has a preceding rival, whose own may still be open.
	rivalUntil time.Duration

	// earlyCandidate has announced an early ballot for announcedTerm, which is after the current term, or is 0.
	// It stands for a vote until voteOpenUntil.
	earlyCandidate quorum.NodeID
	announcedTerm  uint64
	// hasTriedEarlyBallot is true if this replica has started one in the current term, and has not had a healthy leader since.
	hasTriedEarlyBallot bool

	ballot ballot
}

// campaignTimer runs while a campaign is needed. When it expires, the next attempt replaces any in flight.
type campaignTimer struct{ expiresAt time.Duration }

func (t *campaignTimer) isRunning() bool             { return t.expiresAt != 0 }
func (t *campaignTimer) stop()                       { t.expiresAt = 0 }
func (t *campaignTimer) reset(at time.Duration)      { t.expiresAt = at }
func (t *campaignTimer) postponeTo(at time.Duration) { t.expiresAt = max(t.expiresAt, at) }

// isCampaignDue reports that this replica campaigns, or will unless a leader appears.
func (r *Replica) isCampaignDue() bool { return r.election.campaignTimer.isRunning() }

// ballot is one round of pre-votes or votes.
type ballot struct {
	// Replies to firstRPCID through rpcID count. They differ only for pre-votes, which bind
	// nobody: a member that answers later than the retry interval would otherwise never count.
	firstRPCID, rpcID uint64
	replies           quorum.Replies
	refused           quorum.Set
	// flushed is true once the candidate has flushed its own term, so a stalled disk never takes the lead.
	flushed         bool
	retransmitAt    time.Duration
	betterCandidate candidateChoice
	startedAt       time.Duration
	// hasRival is true after a refusal that the voter's log does not explain.
	hasRival bool
	// hasPrecedingRival is true once this replica has granted the pre-vote of a member that may skip the late ones instead.
	hasPrecedingRival bool
	// reserveDeadline ends the wait for the pre-votes of reserves. It is 0 until the late ones could be skipped, and a retry keeps it.
	reserveDeadline time.Duration
	change          requestedChange
	// isEarly is true while the candidate asks for the votes of earlyTerm, which it has not entered. It cannot win meanwhile.
	isEarly   bool
	earlyTerm uint64
	// lateVoters are asked for their votes while isEarly. The other members must not raise their terms.
	lateVoters quorum.Set
	// position is where the candidate's log ended at the start.
	position Position
}

// candidateChoice is the leaderless voter whose log is furthest ahead of this replica's.
type candidateChoice struct {
	node     quorum.NodeID
	position Position
}

func (c *candidateChoice) consider(voter quorum.NodeID, refusal *Message, own Position) {
	if refusal.IsLeaderless && refusal.Position.IsAfter(own) && refusal.Position.IsAfter(c.position) {
		*c = candidateChoice{voter, refusal.Position}
	}
}

// getPriority orders the members as leaders. A non-member comes last. A healthy successor comes
// first, since a takeover of its own would otherwise split the vote with an ordinary campaign.
func (r *Replica) getPriority(node quorum.NodeID) uint64 {
	if node == r.takeover.successor && r.env.isFitSuccessor(node) {
		return math.MaxUint64
	}
	if index := r.members.findIndex(node); index >= 0 {
		return r.getPolicy().Priorities[index]
	}
	return 0
}

func (r *Replica) getCampaignDelay() time.Duration {
	own, rank := r.getPriority(r.env.Self), 0
	for _, node := range r.members.voters.Nodes {
		if node != r.leader && r.getPriority(node) > own {
			rank++
		}
	}
	step := campaignStagger + 2*r.GetLatency(quorum.Write)
	if r.state.VotedFor != 0 && r.leader == 0 {
		rank++ // the candidate that has our vote needs time to win
	}
	delay := time.Duration(rank) * step
	if r.getPolicy().IsSelfSuspect {
		delay += suspectCampaignDelay
	}
	return delay
}

// isIsolated reports that every peer is Down, as in the first 2 s of a long delay of this node's
// own frames. The fault is then probably local, so the replica votes but does not campaign.
func (r *Replica) isIsolated() bool {
	return r.env.isIsolated() && !r.reachesWriteQuorum()
}

func (r *Replica) tickElection() {
	r.checkLeader()
	switch {
	case !r.isCampaignDue():
	case r.env.DiskFailed || !r.HasData():
		r.election.campaignTimer.stop()
	case r.role != candidate && r.isIsolated():
		r.becomeWaitingFollower() // late pre-votes could otherwise complete the ballot just as the isolation ends
		r.election.wasIsolated = true
		r.election.campaignTimer.postponeTo(r.env.Now + r.getCampaignDelay())
	case r.env.Now >= r.election.campaignTimer.expiresAt && !r.awaitsLateVotes() && !r.awaitsOtherCandidate():
		r.sendCampaignHint()
		r.startPreVote()
	case r.role != follower && r.env.Now >= r.election.ballot.retransmitAt:
		r.requestVotes()
		r.countVotes() // a member may have become silent
	}
}

func (r *Replica) startPreVote() {
	if r.isLoading {
		return
	}
	if r.election.attemptCount == 0 {
		r.election.firstAttemptAt = r.env.Now
	}
	next := ballot{hasPrecedingRival: r.env.Now < r.election.rivalUntil}
	if r.role == preCandidate {
		next.firstRPCID = r.election.ballot.firstRPCID
		if !r.election.ballot.hasPrecedingRival {
			next.reserveDeadline = r.election.ballot.reserveDeadline
		}
	}
	r.becomePreCandidate()
	r.election.yielded = false
	r.startBallot(minCampaignRetry, next)
	r.election.attemptCount++
	if r.election.attemptCount > maxRetryDoublings {
		// If this replica was removed long ago, no member of its table may be left to say so.
		for _, node := range r.members.intended {
			if node != r.env.Self && r.members.findPeer(node) == nil {
				r.send(node, Message{Kind: LeaderCheck})
			}
		}
	}
}

func (r *Replica) startElection() {
	if r.isLoading { // a handover or a takeover has no pre-vote
		return
	}
	r.becomeCandidate(r.state.Term + 1)
	r.startBallot(4*minCampaignRetry, ballot{})
}

// startBallot may count the replica's own reply at once, so the ballot and the role can have changed again when it returns.
func (r *Replica) startBallot(timeout time.Duration, next ballot) {
	timeout = timeout<<min(r.election.attemptCount, maxRetryDoublings) + 4*r.GetLatency(quorum.Write)
	r.election.campaignTimer.reset(r.env.Now + timeout + r.env.drawJitter(timeout/2))
	next.rpcID = r.env.newRPCID()
	next.firstRPCID = cmp.Or(next.firstRPCID, next.rpcID)
	next.startedAt = r.env.Now
	next.position = r.log.last
	r.election.ballot = next
	r.requestVotes()
	if !next.isEarly {
		r.sendOwnReply()
	}
}

func (r *Replica) sendOwnReply() {
	kind := PreVoteReply
	if r.role == candidate {
		kind = VoteReply
	}
	r.replyAfterFlush(r.env.Self, Message{Kind: kind, Urgent: true, RPCID: r.election.ballot.rpcID, Accepted: r.getReportedPosition() == r.log.last})
}

func (r *Replica) requestVotes() {
	kind := PreVote
	if r.role == candidate {
		kind = Vote
	}
	r.election.ballot.retransmitAt = r.env.Now + retransmitInterval
	repairSource := r.selectRepairSource()
	for index := range r.members.peers {
		if member := &r.members.peers[index]; index != r.members.selfIndex && !(r.election.ballot.replies.Accepted | r.election.ballot.refused).Has(index) {
			request := Message{Kind: kind, Urgent: true, RPCID: r.election.ballot.rpcID, BootID: r.recovery.bootID, Position: r.log.last, Accepted: member.node == repairSource}
			if r.election.ballot.isEarly {
				// A member that declines sends no reply, so the request says nothing about its silence.
				request.Kind, request.IsAwaited = EarlyVote, r.election.ballot.lateVoters.Has(index)
				request.Commit = r.election.ballot.earlyTerm
			} else {
				member.silence.noteRequest(r.env, quorum.Write)
			}
			if member.node == r.election.ballot.change.predecessor {
				request.Payload = r.election.ballot.change.payload
			}
			r.send(member.node, request)
		}
	}
}

// noteRival follows a refusal that the voter's log does not explain. A candidate's timeout has the backoff of its failed
// pre-votes, which is seconds after an outage. The refusal measures a round trip, so a split vote needs none of that.
func (r *Replica) noteRival() {
	if r.role == candidate && !r.election.ballot.hasRival {
		timeout := 4 * (minCampaignRetry + max(r.GetLatency(quorum.Write), r.env.Now-r.election.ballot.startedAt))
		r.election.campaignTimer.reset(min(r.election.campaignTimer.expiresAt, r.env.Now+timeout+r.env.drawJitter(timeout/2)))
	}
	r.election.ballot.hasRival = true
}

// isReplyToBallot checks the kind too, so that no mistake in the range of IDs can make a pre-vote count as a vote.
func (r *Replica) isReplyToBallot(reply *Message) bool {
	matchesRole := r.role == preCandidate && reply.Kind == PreVoteReply || r.role == candidate && reply.Kind == VoteReply
	return matchesRole && reply.RPCID >= r.election.ballot.firstRPCID && reply.RPCID <= r.election.ballot.rpcID
}

func (r *Replica) handleVoteReply(from quorum.NodeID, reply *Message) {
	if reply.BootID == 0 && len(reply.Payload) > 0 {
		r.replaceEntriesByVoters(reply)
		return
	}
	index := r.members.findIndex(from)
	if index >= 0 && from != r.env.Self {
		r.members.peers[index].electionPosition = reply.Position
		qualified := *reply
		qualified.Flags = r.qualifyFlags(buildReadReply(from, reply))
		reply = &qualified
	}
	if r.handlePollReply(from, reply) {
		return
	}
	if index >= 0 && from != r.env.Self {
		r.noteReply(&r.members.peers[index], quorum.Write, reply)
	}
	if !r.isReplyToBallot(reply) {
		return
	}
	if from == r.env.Self {
		r.election.ballot.flushed = true
	}
	switch {
	case index < 0:
	case reply.Accepted && !r.election.ballot.replies.Accepted.Has(index):
		r.election.ballot.replies.Add(index, reply.Flags)
		r.members.peers[index].voteBootID = reply.BootID
		if r.isTrusted(from, reply.BootID) {
			r.election.ballot.replies.Trusted = r.election.ballot.replies.Trusted.With(index)
		}
	case !reply.Accepted:
		r.election.ballot.refused = r.election.ballot.refused.With(index)
		if !reply.Position.IsAfter(r.log.last) {
			r.noteRival()
		}
		r.election.ballot.betterCandidate.consider(from, reply, r.log.last)
		if r.retryWithEntriesOfVoter(from, reply) {
			return
		}
	}
	r.countVotes()
}

func (r *Replica) countVotes() {
	r.completeReplies(&r.election.ballot.replies, getVoteBootID)
	switch {
	case r.maySkipLatePreVotes():
		change, mustWait := r.planRequestedChange()
		// Each attempt needs the reserve's pre-vote again, so the time in which a rival held this replica back must not count.
		waitDeadline := cmp.Or(r.election.ballot.reserveDeadline, r.env.Now+shardpolicy.MaxReserveLatency)
		r.election.ballot.reserveDeadline = waitDeadline
		if !mustWait || r.env.Now >= waitDeadline {
			r.startEarlyBallot(change)
		} else {
			r.election.ballot.retransmitAt = min(r.election.ballot.retransmitAt, waitDeadline)
		}
	case !r.election.ballot.flushed || r.lacksCommittedEntry() || !r.members.hasQuorum(r.env, quorum.Write, r.election.ballot.replies):
		if !r.members.voters.ReachesThreshold(quorum.Write, r.getPolicy().Responsive&^r.election.ballot.refused) {
			r.sendCampaignHint()
		}
	case r.role == candidate:
		if !r.awaitsPredecessor() {
			r.becomeLeader()
		}
	case r.isIsolated():
		// Delayed members grant each other's late pre-votes, and would depose a healthy leader.
		r.becomeWaitingFollower()
	case r.awaitsOtherCandidate():
		r.becomeWaitingFollower()
	case r.members.isInAnyConfig(r.env.Self):
		// A replica that knows of its removal only asks, so that it is told to delete its data.
		r.startElection()
	}
}

// sendCampaignHint passes a lost attempt to one better candidate, instead of letting all of them race.
func (r *Replica) sendCampaignHint() {
	if r.election.ballot.betterCandidate.node != 0 {
		r.send(r.election.ballot.betterCandidate.node, Message{Kind: CampaignHint, Urgent: true})
		r.election.ballot.betterCandidate.node = 0
		r.election.campaignTimer.postponeTo(r.env.Now + campaignStagger + 4*r.GetLatency(quorum.Write))
	}
}

func (r *Replica) handleCampaignHint(message *Message) {
	if message.NamesSuccessor {
		if message.Term == r.state.Term && !r.IsLeader() {
			r.takeover.successor = r.env.Self
		}
	} else if r.role == follower && r.HasData() && r.acceptsCandidate(r.env.Self) {
		r.startPreVote()
	}
}
