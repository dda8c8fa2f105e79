package replica

// An idle shard sends nothing, so a wrong belief about its leader lasts until an event corrects it.
// Only progress depends on these; stale_leader_test.go has the schedules.
//   - The node's health monitor reports the leader as Suspect or Down.
//   - The leader's node restarts, or its replica sends a LeaderCheck, a PreVote or a NotLeader.
//     It sends NotLeader when it is deposed, and in reply to a late acknowledgement.
//   - A request waits on the leader, a connection to a member is reset, or the replica lacks
//     entries that it is owed. It then sends LeaderCheck until an Append, NotLeader or Remove arrives.

import (
	"bunting.example/wqkv/internal/core/quorum"
)

// acceptsCandidate reports whether this replica would let node replace its leader.
// Each voter decides from its own view, so one bad link deposes nobody.
func (r *Replica) acceptsCandidate(node quorum.NodeID) bool {
	// A replica without data never checks its leader, so it must not defend one.
	if r.leader == 0 || r.IsLeader() || !r.HasData() {
		return !r.IsLeader()
	}
	// After an isolation every peer counts as stalled, so a stall is no evidence against the leader.
	return r.env.prefersToLeader(node, r.leader, r.isCampaignDue() && !r.election.wasIsolated) && !r.isRetained(r.leader)
}

func (r *Replica) isRetained(node quorum.NodeID) bool {
	index := r.members.findIndex(node)
	return index >= 0 && r.getPolicy().Retained.Has(index)
}

func (r *Replica) isTooSlowToLead(node quorum.NodeID) bool {
	return r.env.isSuspect(node) && !r.isRetained(node)
}

// checkLeader starts or cancels the election timer to match the leader's health.
func (r *Replica) checkLeader() {
	r.updateLatencyLimit()
	if r.IsLeader() || r.env.DiskFailed || !r.HasData() || r.IsHalted() {
		return
	}
	if r.leader != 0 && !r.env.isSuspect(r.leader) {
		r.election.hasTriedEarlyBallot = false
	}
	if r.acceptsCandidate(r.env.Self) {
		if !r.isCampaignDue() {
			r.election.campaignTimer.reset(r.env.Now + r.getCampaignDelay())
			r.election.wasIsolated = false
		}
	} else if r.isCampaignDue() {
		r.becomeFollower(r.leader)
		r.election.attemptCount = 0
		r.verifyLeader()
	}
	if r.recovery.recovering || r.IsChanging() || r.state.Tombstone.IsAfter(r.log.last) {
		// A leader owes this replica more. If none sends it, the replica was removed and missed the notice.
		r.verifyLeader()
	}
	if r.election.leaderCheckAt != 0 && r.env.Now >= r.election.leaderCheckAt && r.leader != 0 {
		r.election.leaderCheckAt = r.env.Now + retransmitInterval
		r.send(r.leader, Message{Kind: LeaderCheck})
	}
}

// verifyLeader makes a follower ask its leader for a sign of leadership, unless one arrives soon.
func (r *Replica) verifyLeader() {
	if r.election.leaderCheckAt == 0 {
		r.election.leaderCheckAt = r.env.Now + leaderCheckDelay
	}
}

func (r *Replica) handleLeaderCheck(from quorum.NodeID, message *Message) {
	r.forgetLeader(from) // only followers ask
	if member := r.members.findPeer(from); !r.IsLeader() {
		r.send(from, Message{Kind: NotLeader, Urgent: true})
	} else if member != nil && message.Commit != 0 {
		member.awaitedCommit = min(message.Commit, r.log.last.Index)
		r.commitRequests.hasWaiters = true
	} else if member != nil {
		member.requestConfirmation(r.env.LastRPCID)
	}
	r.notifyIfRemoved(from)
}

func (r *Replica) forgetLeader(node quorum.NodeID) {
	if r.leader == node && !r.IsLeader() {
		r.leader = 0
	}
}

type commitRequests struct {
	// lastSent is the term and index of the last requestCommit.
	lastSent Position
	// hasWaiters is set while a member may have made one.
	hasWaiters bool
}

// requestCommit makes a follower ask its leader to report at once when index is committed. The commit index otherwise waits for the next append or tick.
func (r *Replica) requestCommit(index uint64) {
	if r.IsLeader() || r.leader == 0 {
		return
	}
	r.verifyLeader()
	if request := (Position{r.state.Term, index}); request != r.commitRequests.lastSent && r.env.FastTakeover {
		r.commitRequests.lastSent = request
		r.send(r.leader, Message{Kind: LeaderCheck, Urgent: true, Commit: index})
	}
}

// notifyCommitWaiters answers the requests of requestCommit.
func (r *Replica) notifyCommitWaiters() {
	if !r.commitRequests.hasWaiters {
		return
	}
	r.commitRequests.hasWaiters = false
	for index := range r.members.peers {
		switch member := &r.members.peers[index]; {
		case member.awaitedCommit > r.log.commitIndex:
			r.commitRequests.hasWaiters = true
		case member.awaitedCommit > member.sentCommit && member.nextIndex > r.log.base.Index:
			member.awaitedCommit = 0
			r.sendAppend(member, 0, true)
		default:
			member.awaitedCommit = 0
		}
	}
}
