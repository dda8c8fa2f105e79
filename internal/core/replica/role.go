package replica

import (
	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/quorum"
)

// role changes only in this file:
//
//	follower -> preCandidate -> candidate -> leader, and from each back to follower
//
// A failed candidate becomes a preCandidate again, and the target of a handover skips that role.
type role uint8

const (
	follower role = iota
	preCandidate
	candidate
	leader
)

func (r *Replica) becomeFollower(newLeader quorum.NodeID) {
	wasLeader := r.IsLeader()
	if newLeader == 0 || newLeader != r.leader {
		r.takeover = takeover{}
	}
	r.role, r.leader = follower, newLeader
	r.election.campaignTimer.stop()
	if wasLeader {
		r.env.windowDemandBytes -= r.leadership.windowDemandBytes
		r.leadership = leadership{}
		r.application.NoteStepDown()
	}
}

// becomeWaitingFollower ends a ballot. The belief about the leader and the campaign timer remain.
func (r *Replica) becomeWaitingFollower() {
	r.requireNotLeader()
	r.role = follower
}

func (r *Replica) becomePreCandidate() {
	r.requireNotLeader()
	r.role = preCandidate
}

func (r *Replica) becomeCandidate(term uint64) {
	r.requireNotLeader()
	r.setTerm(term)
	r.state.VotedFor, r.state.VotedBootID = r.env.Self, r.recovery.bootID
	r.saveState()
	r.becomeEarlyCandidate()
}

// becomeEarlyCandidate keeps the term. Only becomeCandidate lets the ballot be won.
func (r *Replica) becomeEarlyCandidate() {
	r.requireNotLeader()
	r.role, r.leader, r.takeover = candidate, 0, takeover{}
}

func (r *Replica) becomeLeader() {
	if r.role != candidate || r.state.VotedFor != r.env.Self || !r.election.ballot.flushed || r.election.ballot.isEarly {
		invariant.Failf("shard %d: leading term %d from role %d, without a flushed vote for itself", r.shard, r.state.Term, r.role)
	}
	change := r.election.ballot.change
	r.role, r.leader = leader, r.env.Self
	r.election, r.ownCatchUp.isBehind = election{}, false
	r.leadership = leadership{}
	for index := range r.members.peers {
		r.members.peers[index].progress = r.newProgress()
		r.members.peers[index].seedProgress(&r.log)
	}
	r.countPredecessorVote(change)
	if r.recovery.recovering {
		r.proposeRecoveryEntry(incarnation{r.env.Self, r.recovery.bootID, r.env.LineageID})
	} else {
		r.propose(noopEntry, nil)
	}
	r.leadership.termStartIndex, r.leadership.broadcastIndex = r.log.last.Index, r.log.last.Index
	r.recovery.recoveryIndex = r.leadership.termStartIndex
	r.env.Counters.Elections++
}

func (r *Replica) requireNotLeader() {
	if r.IsLeader() {
		invariant.Failf("shard %d: the leader of term %d changes its role without stepping down", r.shard, r.state.Term)
	}
}

// observeTerm follows a later term, whose leader is not yet known.
func (r *Replica) observeTerm(term uint64) {
	if term > r.state.Term {
		r.setTerm(term)
		r.saveState()
		if r.hasEarlyBallot() && term < r.election.ballot.earlyTerm {
			return // the ballot was started to replace that term's candidate
		}
		if r.IsLeader() {
			// The new leader does not contact a follower that has been removed meanwhile.
			for _, node := range r.members.voters.Nodes {
				if node != r.env.Self {
					r.send(node, Message{Kind: NotLeader})
				}
			}
		}
		r.becomeFollower(0)
	}
}

func (r *Replica) setTerm(term uint64) {
	if term <= r.state.Term {
		invariant.Failf("shard %d: the term falls from %d to %d", r.shard, r.state.Term, term)
	}
	r.state.Term, r.state.VotedFor, r.state.VotedBootID = term, 0, 0
	r.election.hasTriedEarlyBallot = false
	if term >= r.election.announcedTerm {
		r.election.earlyCandidate = 0
	}
	// Both refer to the log of the previous term's leader.
	r.recovery.recoveryIndex, r.recovery.flushedIndex = 0, 0
}
