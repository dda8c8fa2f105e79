package replica

// In a partial partition, the only member that reaches a write quorum may have a log that log_sharing.go cannot extend:
// it ends with entries of a lost term, or before those that the voters retain. It then asks one voter for a repair.
//   - If the voter has applied a later position, it sends a state copy. That replaces only entries that it includes or that cannot commit.
//   - Otherwise it sends its uncommitted entries. They equal a delayed Append of the leader of their last term, which is later than the candidate's.
//     A still later leader commits only by acknowledgements of its own term, of which the candidate's log has no entry.
//
// Neither is acknowledged, so neither commits anything. The request is a PreVote with Accepted, the copy has
// Accepted too, and the entries are a PreVoteReply without BootID. Earlier releases ignore the request.

import (
	"math"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

// repairDelay lets an ordinary election end before a state copy begins, and a candidate install one before the next.
const repairDelay = RoundTimeout

// repairCopy is a voter's state copy to one candidate.
type repairCopy struct {
	isSending bool
	retryAt   time.Duration
	// sentIndex is the end of the last chunk of uncommitted entries that was sent instead.
	sentIndex uint64
}

// selectRepairSource returns the reachable member whose log is furthest ahead, or 0 if no repair is due.
func (r *Replica) selectRepairSource() quorum.NodeID {
	if r.role != preCandidate || r.env.Now-r.election.firstAttemptAt < repairDelay || !r.reachesWriteQuorum() {
		return 0
	}
	source := candidateChoice{position: r.log.last}
	for index := range r.members.peers {
		if member := &r.members.peers[index]; member.electionPosition.IsAfter(source.position) && !r.getPolicy().Down.Has(index) {
			source = candidateChoice{member.node, member.electionPosition}
		}
	}
	return source.node
}

// sendRepair answers a PreVote with Accepted from a log that ends at last, unless this voter can be elected itself.
func (r *Replica) sendRepair(to quorum.NodeID, last Position) {
	member := r.members.findPeer(to)
	switch {
	case member == nil || r.IsLeader() || r.isLoading || !r.log.last.IsAfter(last) || r.log.contains(last) || r.reachesWriteQuorum():
	case !r.log.getPosition(r.log.appliedIndex).IsAfter(last):
		r.send(to, Message{Kind: PreVoteReply, Urgent: true, Position: r.log.last, Payload: r.encodeNextRepairChunk(&member.repair)})
	case !member.repair.isSending && r.env.Now >= member.repair.retryAt:
		r.env.message = Message{Kind: StateCopy, Accepted: true, Shard: r.shard, Term: r.state.Term, Payload: encodeStateCopyBase(r.getAppliedBase())}
		if member.repair.isSending = r.application.StartStateCopy(to, &r.env.message); member.repair.isSending {
			r.env.Counters.StateCopiesSent++
		}
	}
}

// encodeNextRepairChunk cycles through the uncommitted entries, since the voter does not know at which of them the logs diverge.
func (r *Replica) encodeNextRepairChunk(repair *repairCopy) []byte {
	after := repair.sentIndex
	if after < r.log.commitIndex || after >= r.log.last.Index {
		after = r.log.commitIndex
	}
	repair.sentIndex = r.log.findIndexAtOffset(r.log.getEnd(after) + maxAppendBytes)
	return r.encodeEntriesAfter(r.log.getPosition(after))
}

// acceptsRepair reports that this replica campaigns, has no vote open, and is behind position.
func (r *Replica) acceptsRepair(position Position) bool {
	return r.isCampaignDue() && r.role != candidate && position.IsAfter(r.log.last)
}

// replaceEntriesByVoters takes a PreVoteReply of sendRepair.
func (r *Replica) replaceEntriesByVoters(reply *Message) {
	reader := codec.NewReader(reply.Payload)
	previous := readPosition(&reader)
	entries := reply.Payload[len(reply.Payload)-reader.Len():]
	if reader.Err() != nil || !r.acceptsRepair(reply.Position) || !r.log.contains(previous) || r.IsDiskBehind() || !checkEntries(entries) ||
		r.contradictsCommittedEntry(previous.Index, entries) {
		return
	}
	if _, isMerged := r.mergeEntries(previous.Index, entries, math.MaxUint64); isMerged && r.disk.savedIndex < r.log.last.Index {
		r.saveEntries()
		if reply.Position.Term < r.state.Term {
			// The current term may have a leader, which would never resend the entries that this replica has acknowledged to it.
			r.observeTerm(r.state.Term + 1)
		}
	}
}

// contradictsCommittedEntry reports that a later leader has committed other entries than a voter's, which follow index.
func (r *Replica) contradictsCommittedEntry(index uint64, entries []byte) bool {
	for reader := codec.NewReader(entries); reader.Len() > 0 && index < r.log.commitIndex; {
		if index++; !r.log.contains(Position{readEntry(&reader).term, index}) {
			return true
		}
	}
	return false
}
