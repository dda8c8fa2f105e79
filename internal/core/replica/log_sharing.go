package replica

// After a power loss an election may need every voter. If the voter with the longest log cannot reach one of them or any write quorum, or cannot flush, it can neither
// win nor vote for another. So it sends a pre-candidate the entries that it lacks. They only extend a log that they
// match, and are not acknowledged, so they commit nothing and the candidate's log stays a prefix of some leader's.

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

// encodeEntriesForCandidate returns the Payload of the reply to a pre-vote from a log that ends at last: nothing, or last and the next entries.
func (r *Replica) encodeEntriesForCandidate(last Position) []byte {
	if last == r.log.last || !r.log.contains(last) || !r.repliesBeforeFlush() && r.reachesWriteQuorum() && len(r.ListAwaitedVoters(quorum.Write)) == 0 {
		return nil
	}
	return r.encodeEntriesAfter(last)
}

func (r *Replica) encodeEntriesAfter(last Position) []byte {
	return append(last.appendTo(nil), r.log.getRange(last.Index, r.log.findIndexAtOffset(r.log.getEnd(last.Index)+maxAppendBytes))...)
}

// appendEntriesOfVoter takes the Payload of a PreVoteReply or a RecoveryReply.
func (r *Replica) appendEntriesOfVoter(payload []byte) {
	reader := codec.NewReader(payload)
	previous := readPosition(&reader)
	if reader.Err() != nil || !r.isCampaignDue() || r.role == candidate || previous != r.log.last || r.IsDiskBehind() || !checkEntries(payload[len(payload)-reader.Len():]) {
		return
	}
	for reader.Len() > 0 {
		r.appendEntry(readEntry(&reader))
	}
	r.saveEntries()
}
