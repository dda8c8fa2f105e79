package replica

// A takeover replaces a stalled leader within milliseconds. It is an ordinary election, with both of its
// flushed rounds; only the waiting around it is gone, so nothing here bears on safety.
//
//  1. The leader names a successor in its eager write quorum, whose log is therefore current.
//  2. A request that waits for the leader makes the successor probe the leader's node.
//  3. If the probe is late, the successor polls the voters. Each probes the leader's node itself, and
//     agrees only if its own probe is late too, so one bad link deposes nobody.
//  4. If the probe has stalled, and members that are not recovering agree with a write quorum, the successor campaigns.
//
// A timely answer ends the attempt at any step. Only shards with waiting requests take part, and the poll
// never feeds a silence timer. journal/takeover.md has the measurements.

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// ProbeState is the result of Node.Probe so far.
type ProbeState uint8

const (
	// ProbeAnswered means that the node has answered in time.
	ProbeAnswered ProbeState = iota
	// ProbePending means that the answer is not due yet.
	ProbePending
	// ProbeLate means that half the stall timeout has passed.
	ProbeLate
	// ProbeStalled means that all of it has.
	ProbeStalled
)

// takeover is a follower's state. It refers to one leader and term, and ends with them.
type takeover struct {
	// successor is the member that the leader named, or 0.
	successor quorum.NodeID
	poll      takeoverPoll
	// retryAt follows a poll that failed.
	retryAt  time.Duration
	remindAt time.Duration
	// request is the successor's poll, while this voter's own probe is pending.
	request takeoverRequest
}

// takeoverPoll is the successor's round of pre-votes.
type takeoverPoll struct {
	// rpcID is zero unless a poll is in flight.
	rpcID           uint64
	startedAt       time.Duration
	agreed, refused quorum.Set
	ahead           candidateChoice
}

type takeoverRequest struct {
	from       quorum.NodeID
	rpcID      uint64
	position   Position
	receivedAt time.Duration
}

// GetSuccessor returns the member that would replace a stalled leader, or 0.
func (r *Replica) GetSuccessor() quorum.NodeID {
	if !r.IsLeader() {
		return r.takeover.successor
	}
	if index := r.getPolicy().successorIndex; index >= 0 {
		return r.members.voters.Nodes[index]
	}
	return 0
}

// remindSuccessor precedes the requests that are passed to the successor. The leader may have stalled before it told that member.
func (r *Replica) remindSuccessor() {
	if r.env.Now >= r.takeover.remindAt {
		r.takeover.remindAt = r.env.Now + pollRetryInterval
		r.send(r.takeover.successor, Message{Kind: CampaignHint, Urgent: true, NamesSuccessor: true})
	}
}

func (r *Replica) canTakeOver() bool {
	return (r.role == follower || r.role == preCandidate) && !r.recovery.recovering && !r.isLoading && !r.env.DiskFailed && r.env.Now >= r.takeover.retryAt &&
		r.members.selfIndex >= 0 && r.getPolicy().Eligible.Has(r.members.selfIndex) && !r.getPolicy().IsSelfSuspect && !r.seesAllPeersStalled()
}

func (r *Replica) startPoll() {
	r.takeover.poll = takeoverPoll{rpcID: r.env.newRPCID(), startedAt: r.env.Now, agreed: quorum.Set(0).With(r.members.selfIndex)}
	r.env.Counters.TakeoverPolls++
	voters := r.members.voters.WithVotes()
	for index, node := range r.members.voters.Nodes {
		if index != r.members.selfIndex && node != r.leader && voters.Has(index) {
			r.send(node, Message{Kind: PreVote, Urgent: true, IsPoll: true, RPCID: r.takeover.poll.rpcID, BootID: r.recovery.bootID, Position: r.log.last})
		}
	}
}

// handlePollReply reports whether reply belongs to the poll.
func (r *Replica) handlePollReply(from quorum.NodeID, reply *Message) bool {
	poll := &r.takeover.poll
	if poll.rpcID == 0 || reply.RPCID != poll.rpcID {
		return false
	}
	switch index := r.members.findIndex(from); {
	case index < 0:
	case reply.Accepted && reply.Flags == 0:
		poll.agreed = poll.agreed.With(index)
	default:
		poll.refused = poll.refused.With(index)
		poll.ahead.consider(from, reply, r.log.last)
	}
	return true
}

// advanceTakeover acts on the probes and replies so far.
func (r *Replica) advanceTakeover() {
	r.answerPoll()
	poll := &r.takeover.poll
	if poll.rpcID == 0 {
		return
	}
	if r.leader == 0 || !r.canTakeOver() {
		*poll = takeoverPoll{}
		return
	}
	switch state := r.env.Node.Probe(r.leader, poll.startedAt); {
	case state == ProbeAnswered:
		*poll = takeoverPoll{}
	case state == ProbeStalled && r.members.voters.ReachesThreshold(quorum.Write, poll.agreed):
		r.env.Counters.Takeovers++
		r.startElection()
	case !r.members.voters.ReachesThreshold(quorum.Write, r.getPolicy().Responsive&^poll.refused) && (state == ProbeStalled || poll.ahead.node == 0),
		r.env.Now-poll.startedAt > pollTimeout+4*r.GetLatency(quorum.Write):
		r.abandonPoll()
	}
}

// abandonPoll passes the attempt to a voter whose log is ahead, if there is one. The waiting requests follow it.
func (r *Replica) abandonPoll() {
	if ahead := r.takeover.poll.ahead.node; ahead != 0 {
		r.takeover.successor, r.takeover.remindAt = ahead, 0
		r.remindSuccessor()
	}
	r.takeover.poll, r.takeover.retryAt = takeoverPoll{}, r.env.Now+pollRetryInterval
}

// answerPoll replies once this voter's probe has a result. A pre-vote binds nobody, so the reply waits for no flush.
func (r *Replica) answerPoll() {
	request := r.takeover.request
	if request.from == 0 {
		return
	}
	isLeaderless := !r.IsLeader()
	if isLeaderless && r.leader != 0 {
		state := r.env.Node.Probe(r.leader, request.receivedAt)
		if state == ProbePending {
			return
		}
		isLeaderless = state != ProbeAnswered
	}
	position := r.getReportedPosition()
	r.takeover.request = takeoverRequest{}
	r.send(request.from, Message{
		Kind: PreVoteReply, Urgent: true, RPCID: request.rpcID, BootID: r.recovery.bootID, Flags: r.getFlags(), Position: position,
		Accepted: isLeaderless && !position.IsAfter(request.position), IsLeaderless: isLeaderless && r.HasData(),
	})
}

func (r *Replica) handlePoll(from quorum.NodeID, message *Message) {
	if message.Term < r.state.Term {
		r.send(from, Message{
			Kind: PreVoteReply, Urgent: true, RPCID: message.RPCID, BootID: r.recovery.bootID, Flags: r.getFlags(), Position: r.getReportedPosition(),
		})
		return
	}
	r.forgetLeader(from)
	r.takeover.request = takeoverRequest{from: from, rpcID: message.RPCID, position: message.Position, receivedAt: r.env.Now}
}

// noteSuccessor adopts the successor that an Append names. A delayed leader sees its own
// delay in every peer, and its changes of mind would arrive in the middle of its replacement.
func (r *Replica) noteSuccessor(message *Message) {
	number := int(message.SuccessorNumber)
	if number == 0 || number > len(r.members.voters.Nodes) || r.members.voters.Nodes[number-1] == r.takeover.successor {
		return
	}
	if r.takeover.successor == 0 || !r.env.isStalled(r.leader) {
		r.takeover.successor = r.members.voters.Nodes[number-1]
	}
}

// probeMembers has the node check the members that a late round waits for, so that the next rounds avoid a stalled one.
func (r *Replica) probeMembers(members quorum.Set) {
	for index, node := range r.members.voters.Nodes {
		if index != r.members.selfIndex && members.Has(index) {
			r.env.Node.Probe(node, r.env.Now)
		}
	}
}
