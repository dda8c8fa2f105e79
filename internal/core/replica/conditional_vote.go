package replica

// A voter whose log extends the candidate's would refuse, and a second term would cost another of its round trips.
// From version 5 it spends its vote instead, and sends the entries. The vote counts once the candidate has appended them.
//
// The voter has raised its term, so its log no longer grows under an earlier leader. The candidate's log stays a prefix of
// some leader's, and is then as recent as that of every counted voter, which is all that an election must establish.

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

// canVoteConditionally reports that this voter's log strictly extends one that ends at last, and that the candidate can take the difference.
func (r *Replica) canVoteConditionally(last Position) bool {
	return r.leader == 0 && last != r.log.last && r.canExtendCandidateLog(last)
}

// canExtendCandidateLog reports that one message can bring a log that ends at last up to this one, without invalidating the
// candidate's earlier votes: those are indexed by its members, and their flags are qualified by its incarnations.
func (r *Replica) canExtendCandidateLog(last Position) bool {
	if r.env.ProtocolVersion < protocol.Version5 || r.getFlags() != 0 || r.env.DiskFailed || r.getReportedPosition() != r.log.last ||
		!r.log.contains(last) || r.log.countBytesAfter(last.Index) > maxAppendBytes {
		return false
	}
	for index := last.Index + 1; index <= r.log.last.Index; index++ {
		kind := r.log.getEntry(index).kind
		if kind == incarnationEntry || kind == configEntry && !r.isNewestVoteChange(index) {
			return false
		}
	}
	return true
}

// isNewestVoteChange reports that the entry at index is the newest configuration, and a joint one that keeps the members.
func (r *Replica) isNewestVoteChange(index uint64) bool {
	config := r.members.getConfig()
	return config.position.Index == index && config.Table.HasSameMembers(config.Old)
}

// sendConditionalVote answers request once the vote and the whole log are flushed.
func (r *Replica) sendConditionalVote(to quorum.NodeID, request *Message) {
	if r.disk.savedIndex < r.log.last.Index {
		r.saveEntries()
	}
	r.replyAfterFlush(to, Message{
		Kind: ConditionalVote, Urgent: true, RPCID: request.RPCID, Position: r.log.last, Payload: r.encodeEntriesAfter(request.Position),
	})
}

// handleConditionalVote passes reply on as a vote or a refusal.
func (r *Replica) handleConditionalVote(from quorum.NodeID, reply *Message) {
	if r.role == candidate && reply.RPCID == r.election.ballot.rpcID && !r.IsDiskBehind() {
		r.extendLog(reply.Payload)
		r.notePredecessorVote(from, reply)
	}
	vote := *reply
	vote.Kind = VoteReply
	vote.Accepted = r.log.contains(reply.Position)
	vote.IsLeaderless = true
	vote.Payload = nil
	r.handleVoteReply(from, &vote)
}

// extendLog takes the result of encodeEntriesAfter. Another voter may have sent some of the entries, or others in their place.
func (r *Replica) extendLog(payload []byte) {
	reader := codec.NewReader(payload)
	position := readPosition(&reader)
	if reader.Err() != nil || !checkEntries(payload[len(payload)-reader.Len():]) {
		return
	}
	for reader.Len() > 0 {
		next := readEntry(&reader)
		if position == r.log.last {
			r.appendEntry(next)
		}
		position = Position{next.term, position.Index + 1}
	}
	if r.disk.savedIndex < r.log.last.Index {
		r.saveEntries()
	}
}
