package replica

import (
	"fmt"

	"bunting.example/wqkv/internal/core/quorum"
)

// HandOverTo stops new proposals, completes those in flight and then makes target campaign.
func (r *Replica) HandOverTo(target quorum.NodeID) error {
	if !r.IsLeader() {
		return ErrNotLeader
	}
	if r.IsChanging() || target == r.env.Self || !r.IsReady(target) || !r.getPolicy().Eligible.Has(r.members.findIndex(target)) {
		return fmt.Errorf("%w: a change is in flight or the handover target has not caught up", ErrBusy)
	}
	r.leadership.handoverTarget = target
	r.leadership.handoverDeadline = r.env.Now + handoverTimeout + 4*r.GetLatency(quorum.Write)
	r.leadership.broadcastIndex = r.log.last.Index
	return nil
}

// HasSuccessor reports whether the replica leads and another member may become able to take over.
func (r *Replica) HasSuccessor() bool {
	return r.IsLeader() && r.reachesWriteQuorum() && r.selectSuccessor(^r.getPolicy().Down) != 0
}

// selectSuccessor returns the policy's choice among the other members in candidates, or 0.
func (r *Replica) selectSuccessor(candidates quorum.Set) quorum.NodeID {
	if r.members.selfIndex >= 0 {
		candidates &^= quorum.Set(0).With(r.members.selfIndex)
	}
	if index := r.getPolicy().SelectSuccessor(candidates); index >= 0 {
		return r.members.voters.Nodes[index]
	}
	return 0
}

// handOver starts a handover to the best ready member, if there is one.
func (r *Replica) handOver() {
	var ready quorum.Set
	for index, node := range r.members.voters.Nodes {
		if r.IsReady(node) {
			ready = ready.With(index)
		}
	}
	_ = r.HandOverTo(r.selectSuccessor(ready)) // the next tick retries
}

func (r *Replica) advanceHandover() {
	target := r.members.findPeer(r.leadership.handoverTarget)
	if target == nil {
		return
	}
	settled := target.matchIndex == r.log.last.Index && r.log.commitIndex == r.log.last.Index
	// A slow leader would block writes for a whole slow round trip, so it relies on message order instead.
	if settled || target.nextIndex > r.log.last.Index && r.getPolicy().IsSelfSuspect {
		r.send(target.node, Message{Kind: Handover, Urgent: true, Position: r.log.last})
		r.env.Counters.Handovers++
		r.becomeFollower(target.node)
		r.verifyLeader()
	}
}

// yieldToCandidate reports whether a leader grants a pre-vote: its outbound frames are late and it has no write quorum.
// It then sends its whole log to every member, which would otherwise leave the healthy candidate's log behind its own.
// It leads until the term rises, since the candidate may turn slow too, and an election would then take three slow round trips.
func (r *Replica) yieldToCandidate(node quorum.NodeID, term uint64) (hasYielded bool) {
	index := r.members.findIndex(node)
	if !r.IsLeader() || term != r.state.Term || index < 0 || !r.getPolicy().OutboundCut.Has(index) || r.reachesWriteQuorum() {
		return false
	}
	for index := range r.members.peers {
		if member := &r.members.peers[index]; index != r.members.selfIndex && member.nextIndex > r.log.base.Index {
			r.sendEntries(member, true)
		}
	}
	return true
}

// WasHandedOver reports whether this replica began the current term at its predecessor's request.
func (r *Replica) WasHandedOver() bool { return r.handoverTerm == r.state.Term }

func (r *Replica) handleHandover(message *Message) {
	if message.Term == r.state.Term && message.Position == r.log.last && !r.IsLeader() {
		r.startElection()
		r.handoverTerm = r.state.Term
	}
}
