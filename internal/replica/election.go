package replica

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/quorum"
)

const (
	// campaignStagger separates the members' first attempts, so that votes rarely split.
	campaignStagger = 30 * time.Millisecond
	// A failed attempt is retried after minCampaignRetry, doubled maxRetryDoublings times at most.
	minCampaignRetry  = 8 * time.Millisecond
	maxRetryDoublings = 6
	// suspectCampaignDelay lets healthy members win before a slow one tries.
	suspectCampaignDelay = 500 * time.Millisecond
)

// election is the candidate's side of an election; vote.go has the voter's.
type election struct {
	// campaignAt is when the next attempt starts, replacing any in flight; 0 while none is needed.
	campaignAt   time.Duration
	attemptCount int
	// firstAttemptAt is when the first of these attempts began.
	firstAttemptAt time.Duration
	// yielded is true once this attempt has been postponed for another candidate.
	yielded bool
	// leaderCheckAt is when to ask the presumed leader whether it leads; 0 once it has shown that.
	leaderCheckAt time.Duration

	ballot ballot
}

// ballot is one round of pre-votes or votes.
type ballot struct {
	// Replies to firstRPCID through rpcID count. They differ only for pre-votes, which bind
	// nobody: a member that answers later than the retry interval would otherwise never count.
	firstRPCID, rpcID uint64
	replies           quorum.Replies
	refused           quorum.Set
	// flushed is true once the candidate has flushed its own term, so a stalled disk never takes the lead.
	flushed      bool
	retransmitAt time.Duration
	// betterCandidate is the leaderless voter whose log is furthest ahead of ours.
	betterCandidate quorum.NodeID
	betterPosition  Position
}

// getPriority orders the members as leaders, in the same way on every replica and differently in every shard.
func (r *Replica) getPriority(node quorum.NodeID) uint64 {
	priority := (uint64(node) ^ uint64(r.shard+1)*0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	priority = (priority ^ priority>>29) * 0x94d049bb133111eb >> 3
	if len(r.IntendedMembers) > 0 && node == r.IntendedMembers[0] {
		priority |= 1 << 61
	}
	if r.getConfig().Table.GetVotes(node) > 0 {
		priority |= 1 << 62
	}
	if health := r.env.Node.GetHealth(node); !health.Suspect && !health.Down && !health.ShuttingDown && !health.Limited {
		priority |= 1 << 63
	}
	return priority
}

func (r *Replica) getCampaignDelay() time.Duration {
	own, rank := r.getPriority(r.env.Self), 0
	for _, node := range r.voters.Nodes {
		if node != r.leader && r.getPriority(node) > own {
			rank++
		}
	}
	step := campaignStagger + 2*r.getLatency(quorum.Write)
	if r.state.VotedFor != 0 && r.leader == 0 {
		rank++ // the candidate that has our vote needs time to win
	}
	delay := time.Duration(rank) * step
	if r.env.Node.GetHealth(r.env.Self).Suspect {
		delay += suspectCampaignDelay
	}
	return delay
}

// isIsolated reports that every peer is Down, as in the first 2 s of a long delay of this node's
// own frames. The fault is then probably local, so the replica votes but does not campaign.
func (r *Replica) isIsolated() bool {
	return r.env.Node.GetHealth(r.env.Self).Isolated && !r.reachesWriteQuorum()
}

func (r *Replica) tickElection() {
	r.checkLeader()
	switch {
	case r.campaignAt == 0:
	case r.env.DiskFailed || !r.HasData():
		r.campaignAt = 0
	case r.role != candidate && r.isIsolated():
		r.campaignAt = max(r.campaignAt, r.env.Now+r.getCampaignDelay())
	case r.env.Now >= r.campaignAt:
		r.sendCampaignHint()
		r.startPreVote()
	case r.role != follower && r.env.Now >= r.ballot.retransmitAt:
		r.requestVotes()
		r.countVotes() // a member may have become silent
	}
}

func (r *Replica) startPreVote() {
	if r.attemptCount == 0 {
		r.firstAttemptAt = r.env.Now
	}
	isRetry, firstRPCID := r.role == preCandidate, r.ballot.firstRPCID
	r.role, r.yielded = preCandidate, false
	r.startBallot(minCampaignRetry)
	if isRetry {
		r.ballot.firstRPCID = firstRPCID
	}
	r.attemptCount++
	if r.attemptCount > maxRetryDoublings {
		// If this replica was removed long ago, no member of its table may be left to say so.
		for _, node := range r.IntendedMembers {
			if node != r.env.Self && r.findPeer(node) == nil {
				r.send(node, Message{Kind: LeaderCheck})
			}
		}
	}
}

func (r *Replica) startElection() {
	r.setTerm(r.state.Term + 1)
	r.state.VotedFor, r.state.VotedBootID = r.env.Self, r.bootID
	r.saveState()
	r.role, r.leader = candidate, 0
	r.startBallot(4 * minCampaignRetry)
}

func (r *Replica) startBallot(timeout time.Duration) {
	timeout = timeout<<min(r.attemptCount, maxRetryDoublings) + 4*r.getLatency(quorum.Write)
	r.campaignAt = r.env.Now + timeout + r.env.drawJitter(timeout/2)
	rpcID := r.env.newRPCID()
	r.ballot = ballot{firstRPCID: rpcID, rpcID: rpcID}
	r.requestVotes()
	kind := PreVoteReply
	if r.role == candidate {
		kind = VoteReply
	}
	r.replyAfterFlush(r.env.Self, Message{Kind: kind, Urgent: true, RPCID: r.ballot.rpcID, Accepted: r.getReportedPosition() == r.log.last})
}

func (r *Replica) requestVotes() {
	kind := PreVote
	if r.role == candidate {
		kind = Vote
	}
	r.ballot.retransmitAt = r.env.Now + retransmitInterval
	for index := range r.peers {
		if member := &r.peers[index]; index != r.selfIndex && !(r.ballot.replies.Accepted | r.ballot.refused).Has(index) {
			r.noteRequest(member, quorum.Write)
			r.send(member.node, Message{Kind: kind, Urgent: true, RPCID: r.ballot.rpcID, BootID: r.bootID, Position: r.log.last})
		}
	}
}

func (r *Replica) handleVoteReply(from quorum.NodeID, reply *Message) {
	index := slices.Index(r.voters.Nodes, from)
	if index >= 0 && from != r.env.Self {
		r.noteReply(&r.peers[index], quorum.Write, reply)
	}
	if r.role != preCandidate && r.role != candidate || reply.RPCID < r.ballot.firstRPCID || reply.RPCID > r.ballot.rpcID {
		return
	}
	if from == r.env.Self {
		r.ballot.flushed = true
	}
	switch {
	case index < 0:
	case reply.Accepted && !r.ballot.replies.Accepted.Has(index):
		r.ballot.replies.Add(index, reply.Flags)
	case !reply.Accepted:
		r.ballot.refused = r.ballot.refused.With(index)
		if reply.Leaderless && reply.Position.IsAfter(r.log.last) && reply.Position.IsAfter(r.ballot.betterPosition) {
			r.ballot.betterCandidate, r.ballot.betterPosition = from, reply.Position
		}
	}
	r.countVotes()
}

func (r *Replica) countVotes() {
	switch {
	case !r.ballot.flushed || !r.hasQuorum(quorum.Write, r.ballot.replies):
		if !r.voters.HoldsThreshold(quorum.Write, r.getSelection().reachable&^r.ballot.refused) {
			r.sendCampaignHint()
		}
	case r.role == candidate:
		r.becomeLeader()
	case r.isIsolated():
		// Delayed members grant each other's late pre-votes, and would depose a healthy leader.
		r.role = follower
	case r.isInAnyConfig(r.env.Self):
		// A replica that knows of its removal only asks, so that it is told to delete its data.
		r.startElection()
	}
}

// sendCampaignHint passes a lost attempt to one better candidate, instead of letting all of them race.
func (r *Replica) sendCampaignHint() {
	if r.ballot.betterCandidate != 0 {
		r.send(r.ballot.betterCandidate, Message{Kind: CampaignHint, Urgent: true})
		r.ballot.betterCandidate = 0
		r.campaignAt = max(r.campaignAt, r.env.Now+campaignStagger+4*r.getLatency(quorum.Write))
	}
}

func (r *Replica) handleCampaignHint() {
	if r.role == follower && r.HasData() && r.acceptsCandidate(r.env.Self) {
		r.startPreVote()
	}
}
