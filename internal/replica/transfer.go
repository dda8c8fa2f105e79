package replica

import (
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/quorum"
)

// TransferLeadership holds new writes, completes those in flight and then makes target campaign.
func (r *Replica) TransferLeadership(target quorum.NodeID) error {
	if !r.IsLeader() {
		return ErrNotLeader
	}
	if r.IsChanging() || target == r.env.Self || !r.IsReady(target) || r.isResigning(target) {
		return fmt.Errorf("%w: a change is in flight or the transfer target has not caught up", ErrBusy)
	}
	r.transferTarget = target
	r.transferDeadline = r.env.Now + holdTimeout/3 + 4*r.getLatency(quorum.Write)
	r.broadcastIndex = r.log.last.Index
	return nil
}

// HasSuccessor reports whether the replica leads and another member may become able to take over.
func (r *Replica) HasSuccessor() bool {
	return r.IsLeader() && r.reachesWriteQuorum() && slices.ContainsFunc(r.voters.Nodes, func(node quorum.NodeID) bool {
		return node != r.env.Self && !r.env.Node.GetHealth(node).Down && !r.isResigning(node)
	})
}

// isResigning reports that node must hand this shard over and must not be given it.
// A resource limit counts only while the shard can accept new data without that node.
func (r *Replica) isResigning(node quorum.NodeID) bool {
	health := r.env.Node.GetHealth(node)
	return health.ShuttingDown || health.Limited && r.HasCapacity()
}

// handOver starts a transfer to the best ready member, if there is one.
func (r *Replica) handOver() {
	var target quorum.NodeID
	for _, node := range r.voters.Nodes {
		if node != r.env.Self && r.IsReady(node) && (target == 0 || r.getPriority(node) > r.getPriority(target)) {
			target = node
		}
	}
	_ = r.TransferLeadership(target) // the next tick retries
}

func (r *Replica) advanceTransfer() {
	target := r.findPeer(r.transferTarget)
	if target == nil {
		return
	}
	settled := target.matchIndex == r.log.last.Index && r.commitIndex == r.log.last.Index
	// A slow leader would block writes for a whole slow round trip, so it relies on message order instead.
	if settled || target.nextIndex > r.log.last.Index && r.env.Node.GetHealth(r.env.Self).Suspect {
		r.send(target.node, Message{Kind: Transfer, Urgent: true, Position: r.log.last})
		r.env.Counters.Transfers++
		r.becomeFollower(target.node)
		r.verifyLeader()
		r.releaseHeldWrites()
	}
}

// yieldToCandidate makes a leader step down on a pre-vote if its outbound frames are late and it has no
// write quorum. It first sends its whole log to every member. Otherwise it would refuse the pre-vote,
// resume proposing once its frames arrive, and leave the healthy candidate's log behind its own.
func (r *Replica) yieldToCandidate(node quorum.NodeID, term uint64) {
	if !r.IsLeader() || term != r.state.Term || r.findPeer(node) == nil || !r.env.Node.GetHealth(node).OutboundCut || r.reachesWriteQuorum() {
		return
	}
	for index := range r.peers {
		if member := &r.peers[index]; index != r.selfIndex && member.nextIndex > r.log.base.Index {
			r.sendEntries(member, true)
		}
	}
	r.becomeFollower(0)
}

func (r *Replica) handleTransfer(message *Message) {
	if message.Term == r.state.Term && message.Position == r.log.last && !r.IsLeader() {
		r.startElection()
	}
}
