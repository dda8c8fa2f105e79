package replica

// A fast candidate that replaces a slow leader needs one slow round trip for its votes, and would need a second for the joint
// entry that gives the fast members a write quorum. From version 5 both share the first:
//
//  1. The candidate's Vote to its predecessor, the leader of the previous term, carries the new table.
//  2. The predecessor appends the joint entry as the last of its term, flushes it, and returns it in a ConditionalVote.
//  3. The winner counts that vote as an acknowledgement of the entry, and the fast members acknowledge it in the new term.
//
// Raft counts acknowledgements only for entries of the leader's term, because a log that ends in an intermediate term
// could lack an older entry and still win. No term lies between these two. docs/failover.md has the argument.

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
)

// TablePlanner chooses the table that a candidate requests.
type TablePlanner interface {
	// PlanFastTable returns a table of the same members in which those of fastVoters have W votes, and only they gain any.
	PlanFastTable(shard quorum.ShardID, fastVoters []quorum.NodeID) (table quorum.Table, reason string, found bool)
}

// requestedChange is the part of a ballot that concerns the predecessor.
type requestedChange struct {
	// predecessor is 0 unless the ballot requests a change.
	predecessor quorum.NodeID
	// payload is the encoded Config, for each Vote to the predecessor.
	payload []byte
	// waitDeadline is nonzero once the ballot has its quorum without the predecessor's reply.
	waitDeadline time.Duration
	// jointIndex is the requested entry, which the predecessor's incarnation bootID has flushed, or 0.
	jointIndex, bootID uint64
}

// predecessorWaitDivisor bounds the wait for the predecessor's reply to this fraction of the ballot's duration.
const predecessorWaitDivisor = 8

// planRequestedChange precedes an election that skips the late pre-votes. The accepted ones came from members that are not recovering.
// If the fast voters are too few, it adds the reserves, and mustWait is true while one has yet to answer.
func (r *Replica) planRequestedChange() (change requestedChange, mustWait bool) {
	if r.env.Planner == nil || r.leader == 0 || r.members.getConfig().isJoint() {
		return requestedChange{}, false
	}
	fastVoters := r.members.voters.WithVotes() &^ r.getPolicy().Suspect
	if change = r.planChangeFor(fastVoters); change.predecessor != 0 {
		return change, false
	}
	ready, awaited := r.findReserves(fastVoters)
	if ready != 0 {
		change = r.planChangeFor(fastVoters | ready)
	}
	return change, change.predecessor == 0 && awaited != 0
}

// findReserves classifies the other members that answer far sooner than a slow round: those that have lost their vote
// to an earlier fault, and those whose fault is mild. A ready one has granted the pre-vote, and has the current table.
func (r *Replica) findReserves(fastVoters quorum.Set) (ready, awaited quorum.Set) {
	for index := range r.members.peers {
		member := &r.members.peers[index]
		switch {
		case fastVoters.Has(index) || index == r.members.selfIndex || member.node == r.leader || !r.env.mayServeAsReserve(member.node):
		case !r.election.ballot.replies.Accepted.Has(index): // one that has refused will soon find the leader down too
			awaited = awaited.With(index)
		case r.log.contains(member.electionPosition) && !r.members.getConfig().position.IsAfter(member.electionPosition):
			ready = ready.With(index)
		}
	}
	return ready, awaited
}

func (r *Replica) planChangeFor(members quorum.Set) requestedChange {
	var nodes []quorum.NodeID
	for index, node := range r.members.voters.Nodes {
		if members.Has(index) {
			nodes = append(nodes, node)
		}
	}
	table, reason, found := r.env.Planner.PlanFastTable(r.shard, nodes)
	if !found {
		return requestedChange{}
	}
	config := Config{Table: table, Reason: reason}
	return requestedChange{predecessor: r.leader, payload: config.appendTo(nil)}
}

// appendRequestedChange lets a leader act on a Vote before it observes that message's term.
func (r *Replica) appendRequestedChange(from quorum.NodeID, vote *Message) {
	if len(vote.Payload) == 0 || vote.Term != r.state.Term+1 || !r.HasCommittedInTerm() || r.IsChanging() || r.IsDiskBehind() {
		return
	}
	// A table that gives W votes to members that cannot hear the others would stop the shard until the links return.
	if r.hasCurrentFastQuorum() || r.env.hasStaleEcho(from) && r.listEchoingPeers() != 0 {
		return
	}
	current := r.members.getConfig()
	requested, err := decodeConfig(vote.Payload)
	// If the candidate can take the entries after its own, none of them is a table, so it has planned for the current one.
	if err != nil || !requested.Table.HasSameMembers(current.Table) || !r.canExtendCandidateLog(vote.Position) {
		return
	}
	requested.Table.Epoch = current.Table.Epoch + 1
	r.proposeConfig(Config{Table: requested.Table, Old: current.Table, Reason: requested.Reason})
	r.env.Counters.Reweights++
}

// notePredecessorVote records a ConditionalVote of the current ballot that ends with a joint entry of the previous term.
func (r *Replica) notePredecessorVote(from quorum.NodeID, vote *Message) {
	change := &r.election.ballot.change
	config := r.members.getConfig()
	isJointEntry := config.isJoint() && config.position == vote.Position
	if from == change.predecessor && isJointEntry && vote.Position.Term+1 == r.state.Term && r.qualifyFlags(buildReadReply(from, vote)) == 0 {
		change.jointIndex = vote.Position.Index
		change.bootID = vote.BootID
	}
}

// awaitsPredecessor delays the end of a ballot that has its quorum, since the slow members reply at about the same time.
func (r *Replica) awaitsPredecessor() bool {
	current := &r.election.ballot
	index := r.members.findIndex(current.change.predecessor)
	if index < 0 || (current.replies.Accepted | current.refused).Has(index) {
		return false
	}
	if current.change.waitDeadline == 0 {
		current.change.waitDeadline = r.env.Now + (r.env.Now-current.startedAt)/predecessorWaitDivisor
	}
	current.retransmitAt = min(current.retransmitAt, current.change.waitDeadline)
	return r.env.Now < current.change.waitDeadline
}

// countPredecessorVote makes a new leader treat the vote that brought the joint entry as its acknowledgement.
func (r *Replica) countPredecessorVote(change requestedChange) {
	if change.jointIndex == 0 {
		return
	}
	predecessor := r.members.findPeer(change.predecessor)
	predecessor.matchIndex = change.jointIndex
	predecessor.bootID = change.bootID
	r.leadership.requestedIndex = change.jointIndex
}

// canCommitRequestedChange reports that the requested joint entry is uncommitted, and flushed on a write quorum by rule A.
func (r *Replica) canCommitRequestedChange() bool {
	if r.leadership.requestedIndex <= r.log.commitIndex {
		return false
	}
	replies := r.collectAcknowledgements(r.leadership.requestedIndex)
	return r.members.voters.ReachesThreshold(quorum.Write, replies.Accepted&^replies.Recovering)
}

// HasRequestedChange reports that this leader's election brought the table that it had requested.
func (r *Replica) HasRequestedChange() bool { return r.leadership.requestedIndex != 0 }
