package replica

// Quorum rule C proceeds without the voters that are silent to one coordinator. Such a voter may only be slow, or reach only
// other members, and know of a write that a wrongly verified disk lacks. So while a recovery is late, the members ask each
// other for the latest committed position that they know of. The answer needs no flush, and passes from member to member.
//
// A replica whose log ends before that position neither leads nor coordinates reads. Among current disks it would gather no quorum anyway.

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// recoveryQuerySpacing separates the queries of a node's replicas. With thousands, the queries would otherwise keep the recovery late.
const recoveryQuerySpacing = time.Millisecond

type recoveryQueries struct {
	// sendAt is 0 unless a recovery is late.
	sendAt time.Duration
	// lateUntil follows the last query of a member that needs a quorum.
	lateUntil time.Duration
	// volatileUntil follows the last such query that asked for volatile replies.
	volatileUntil time.Duration
	// committed is the latest position that a peer has reported. The log has ended before it since behindSince.
	committed   Position
	behindSince time.Duration
}

func (r *Replica) lacksCommittedEntry() bool { return r.queries.committed.IsAfter(r.log.last) }

// OverruleCommitReports forgets the reported position on an operator's word, until a member that has the entry reports it again.
func (r *Replica) OverruleCommitReports() {
	r.queries.committed = Position{}
	r.recovery.ignoresRelays = true
}

func (r *Replica) hasRecoveringMember() bool {
	for index := range r.members.peers {
		if r.getLatestFlags(index)&quorum.Recovering != 0 {
			return true
		}
	}
	return false
}

// getMaxQueryInterval lets a position be reported and relayed before a voter counts as silent.
func (e *Env) getMaxQueryInterval() time.Duration { return e.RecoveryTimeout / 3 }

// scheduleRecoveryQuery returns the time of a replica's next query, at least minDelay from now.
func (e *Env) scheduleRecoveryQuery(minDelay time.Duration) time.Duration {
	e.lastRecoveryQueryAt = min(max(e.lastRecoveryQueryAt, e.Now)+recoveryQuerySpacing, e.Now+e.getMaxQueryInterval())
	return max(e.lastRecoveryQueryAt, e.Now+minDelay)
}

func (r *Replica) tickRecoveryQueries() {
	needsQuorum := r.isCampaignDue() || r.isCommitLate(QueueTimeout)
	switch {
	case r.env.RecoveryTimeout == 0 || !r.recovery.recovering && (!needsQuorum || !r.hasRecoveringMember()):
		r.queries.sendAt = 0
	case r.queries.sendAt == 0:
		r.queries.sendAt = r.env.scheduleRecoveryQuery(leaderCheckDelay)
	case r.env.Now >= r.queries.sendAt:
		r.queries.sendAt = r.env.scheduleRecoveryQuery(retransmitInterval)
		r.sendRecoveryQueries(needsQuorum)
	}
}

func (r *Replica) sendRecoveryQueries(needsQuorum bool) {
	awaited, volatile := r.findVotersToObserve()
	for index := range r.members.peers {
		member := &r.members.peers[index]
		if index == r.members.selfIndex {
			continue
		}
		// A candidate that yields to another sends no request for seconds, which must not restart its wait for a faulty member.
		if policy := r.getPolicy(); (policy.Down | policy.Overdue).Has(index) && member.silence.unanswered[quorum.Write].firstAt != 0 {
			member.silence.noteRequest(r.env, quorum.Write)
		}
		query := Message{
			Kind: RecoveryQuery, Urgent: needsQuorum, IsAwaited: needsQuorum && awaited.Has(index), Accepted: needsQuorum && volatile.Has(index),
			RPCID: uint64(r.recovery.trust.id), Position: r.log.last,
		}
		r.attachShutdown(&query)
		r.send(member.node, query)
	}
}

// isQuorumLate reports that a peer waits for a quorum with a recovering member.
func (r *Replica) isQuorumLate() bool { return r.env.Now < r.queries.lateUntil }

func (r *Replica) handleRecoveryQuery(from quorum.NodeID, query *Message) {
	if query.Urgent {
		r.queries.lateUntil = r.env.Now + max(RoundTimeout, r.env.getMaxQueryInterval())
	}
	if query.Accepted {
		r.queries.volatileUntil = r.queries.lateUntil
	}
	if query.IsAwaited && r.isFlushOverdue() && !canBeObserved(r.getFlags()) && r.getFlags()&quorum.Recorded == 0 {
		r.revokeVerification()
	}
	if !r.HasData() {
		return
	}
	r.noteReportedShutdown(from, query)
	r.answerTrustQuery(from, TrustID(query.RPCID))
	committed := r.log.getPosition(r.log.commitIndex)
	switch count := len(r.incarnations); {
	case committed.IsAfter(query.Position):
		r.send(from, Message{Kind: RecoveryReply, Position: committed})
	case r.lacksCommittedEntry() && r.queries.committed.IsAfter(query.Position):
		r.send(from, Message{Kind: RecoveryReply, Position: r.queries.committed, IsRelayed: true})
	case count > 0 && r.incarnations[count-1].position.IsAfter(query.Position) && r.isCampaignDue() && r.log.contains(query.Position):
		// This replica may have missed the commit of an entry that supersedes a process.
		r.send(from, Message{Kind: RecoveryReply, Payload: r.encodeEntriesAfter(query.Position)})
	}
}

func (r *Replica) handleRecoveryReply(reply *Message) {
	if len(reply.Payload) > 0 && !r.env.DiskFailed {
		r.observeTerm(reply.Term)
		r.appendEntriesOfVoter(reply.Payload)
	}
	// Members that an operator has vouched for would otherwise keep reminding each other.
	if !reply.Position.IsAfter(r.log.last) || reply.IsRelayed && r.recovery.ignoresRelays {
		return
	}
	if !r.lacksCommittedEntry() {
		r.queries.behindSince = r.env.Now
	}
	if reply.Position.IsAfter(r.queries.committed) {
		r.queries.committed = reply.Position
	}
	if r.IsLeader() {
		r.becomeFollower(0)
	}
}

// awaitsCommittedEntry reports that no member has supplied a committed entry for longer than a recovery and an election take.
func (r *Replica) awaitsCommittedEntry() bool {
	return r.lacksCommittedEntry() && r.env.Now-r.queries.behindSince > 2*r.env.RecoveryTimeout+RoundTimeout
}
