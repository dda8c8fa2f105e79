package replica

// A follower decides here where its requests go. A target of 0 means that they
// should wait, and the caller then repeats the call after each input and FastTick.

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// RouteWrite returns the leader, its successor or a candidate. isDown means that target is a leader that this node cannot reach, and that no election is imminent.
func (r *Replica) RouteWrite(receivedAt time.Duration) (target quorum.NodeID, isDown bool) {
	if r.leader == 0 {
		return r.routeToCandidate(), false
	}
	switch target = r.routeToLeader(receivedAt); {
	case target == 0:
		return 0, false
	// While all peers have just turned slow, this node's verdict says nothing about the client's path to the leader.
	case target != r.leader || !r.env.isDown(target) || r.env.isUnsettled() && r.env.isLate(target):
		r.verifyLeader()
		return target, false
	case r.isCampaignDue() && r.env.Now-receivedAt < QueueTimeout/3:
		return 0, false
	}
	return target, true
}

// GetQueueTimeout returns how long a write may wait for a leader or a quorum, beyond the predicted latency. Just after most peers
// fell silent, a leader or candidate waits for their first late frames: a refusal and a paced resend would outlast the call.
func (r *Replica) GetQueueTimeout() time.Duration {
	if (r.IsLeader() || r.role == candidate) && r.env.isUnsettled() {
		return RoundTimeout
	}
	return QueueTimeout
}

// routeToCandidate returns the candidate that has this replica's vote, if all peers have just turned slow.
// Its first Append would name it two delays later, and a write that waited for that would time out.
func (r *Replica) routeToCandidate() quorum.NodeID {
	if r.hasOpenVote() && r.env.isUnsettled() {
		return r.getChosenCandidate()
	}
	return 0
}

// RouteRead returns the successor of a stalled leader, for a read that waits for the commit of index. It asks the leader to report that commit.
func (r *Replica) RouteRead(index uint64, receivedAt time.Duration) (target quorum.NodeID) {
	r.requestCommit(index)
	if r.seesAllPeersStalled() {
		return 0 // a redirect would cost the read another slow round
	}
	// The leader may have answered a probe and stalled since.
	if target = r.routeToLeader(max(receivedAt, r.env.Now-r.getHedgeDelay(quorum.Write))); target == r.leader {
		return 0
	}
	return target
}

// seesAllPeersStalled reports that most peers have just turned slow, so that a stall is no evidence against the leader.
func (r *Replica) seesAllPeersStalled() bool {
	return r.GetLatency(quorum.Read) >= slowRoundLatency && r.env.isUnsettled()
}

// routeToLeader returns the target of a request that has needed the leader since the given time.
func (r *Replica) routeToLeader(since time.Duration) quorum.NodeID {
	successor := r.takeover.successor
	if successor == 0 || successor == r.leader {
		return r.leader
	}
	state := r.env.Node.Probe(r.leader, since)
	switch {
	case state == ProbeAnswered:
		r.takeover.poll = takeoverPoll{}
		return r.leader
	case successor != r.env.Self:
		if state >= ProbeLate && r.env.isFitSuccessor(successor) {
			r.remindSuccessor()
			return successor
		}
		return r.leader
	case !r.canTakeOver():
		return r.leader
	case state >= ProbeLate && r.takeover.poll.rpcID == 0:
		r.startPoll()
	}
	return 0
}
