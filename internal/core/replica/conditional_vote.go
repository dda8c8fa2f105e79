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

// canVoteConditionally reports that one message can bring a log that ends at last up to this one.
// The entries must not change how the candidate counts the votes that it already has.
func (r *Replica) canVoteConditionally(last Position) bool {
	if r.env.ProtocolVersion < protocol.Version5 || r.getFlags() != 0 || r.env.DiskFailed || r.leader != 0 ||
		last == r.log.last || !r.log.contains(last) || r.log.countBytesAfter(last.Index) > maxAppendBytes {
		return false
	}
	for index := last.Index + 1; index <= r.log.last.Index; index++ {
		if kind := r.log.getEntry(index).kind; kind == configEntry || kind == incarnationEntry {
			return false
		}
	}
	return true
}

// handleConditionalVote passes reply on as a vote or a refusal.
func (r *Replica) handleConditionalVote(from quorum.NodeID, reply *Message) {
	if r.role == candidate && reply.RPCID == r.election.ballot.rpcID && !r.IsDiskBehind() {
		r.extendLog(reply.Payload)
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
