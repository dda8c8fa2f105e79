package filesync

// A member at its disk limit may not be sent the log, and so never applies the expiry that would give it room.
// It asks the leader what has expired, and treats those files as superseded. Expiry is committed and never reverts,
// so any replica's answer is valid however late it arrives. Files that a merge has replaced stay: this disk may be
// the only one from which the shard is salvaged.

import (
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

const expiryRequestInterval = time.Second

// expiry describes the files that a replica no longer lists because of their age. The zero value describes none.
type expiry struct {
	// index is that replica's applied index.
	index uint64
	// firstTails has, by kind, the oldest tail that a file may still have.
	firstTails [archive.KindCount]uint64
	// outcomeHorizon is the result of archive.Catalog.GetRemovalHorizon.
	outcomeHorizon archive.Time
}

// expiryFollower is the state of a member that knows of a later expiry than it has applied.
type expiryFollower struct {
	known     expiry
	requestAt time.Duration
}

func (e *expiry) appendTo(dst []byte) []byte {
	return appendUvarints(appendUvarints(dst, e.index, uint64(e.outcomeHorizon)), e.firstTails[:]...)
}

func decodeExpiry(encoded []byte) (expiry, error) {
	reader := codec.NewReader(encoded)
	decoded := expiry{index: reader.Uvarint(), outcomeHorizon: archive.ReadTime(&reader)}
	for kind := range decoded.firstTails {
		decoded.firstTails[kind] = reader.Uvarint()
	}
	return decoded, reader.Finish()
}

// requestExpiry sends at most one request for each offer, unless an answer is lost.
func (s *Shard) requestExpiry() {
	leader := s.replica.GetLeader()
	isBehind := s.offer.index > max(s.state.AppliedIndex, s.expiry.known.index)
	if !isBehind || leader == 0 || s.node.env.ProtocolVersion < protocol.Version6 || !s.getHealth(s.getSelf()).Limited || s.getNow() < s.expiry.requestAt {
		return
	}
	s.expiry.requestAt = s.getNow() + expiryRequestInterval
	s.send(leader, replica.Message{Kind: ExpiryRequest, Term: s.term})
}

func (s *Shard) answerExpiryRequest(from quorum.NodeID, term uint64) {
	if !s.replica.IsLeader() || term != s.replica.GetTerm() {
		return
	}
	applied := expiry{index: s.state.AppliedIndex, outcomeHorizon: s.state.Catalog.GetRemovalHorizon()}
	applied.firstTails[archive.OutcomeKind] = s.state.Catalog.GetFirstTail()
	applied.firstTails[archive.HistoryKind] = s.state.History.Catalog.GetFirstTail()
	s.send(from, replica.Message{Kind: ExpiryReply, Term: term, Payload: applied.appendTo(nil)})
}

func (s *Shard) receiveExpiry(message *replica.Message) {
	received, err := decodeExpiry(message.Payload)
	if err != nil || message.Term != s.replica.GetTerm() || received.index <= s.expiry.known.index {
		return
	}
	received.outcomeHorizon = max(received.outcomeHorizon, s.expiry.known.outcomeHorizon)
	s.expiry.known = received
}

// omitExpiredFiles changes state, which is a copy, and not the replicated catalogs.
func (s *Shard) omitExpiredFiles(state *State) {
	known := &s.expiry.known
	// A salvage can make a replica the leader without the entries up to known.index.
	if known.index <= state.AppliedIndex || s.replica.IsLeader() {
		*known = expiry{}
		return
	}
	state.Catalog.ExpireTails(known.firstTails[archive.OutcomeKind])
	state.Catalog.Expire(known.outcomeHorizon)
	state.History.Catalog.ExpireTails(known.firstTails[archive.HistoryKind])
}

// hasExpired is for a file that the member has fetched for a task, and whose AddFile it has not applied.
func (s *Shard) hasExpired(unlisted *file) bool {
	described := unlisted.descriptor
	return described != nil && described.Tails.Last < s.expiry.known.firstTails[described.Kind]
}
