package replica

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

// MessageKind is the type of a message between replicas.
type MessageKind uint8

// The message kinds, with the fields that each uses besides Shard, RPCID and Term.
const (
	// ReadRequest asks for the replica's position. It has no Term.
	ReadRequest MessageKind = iota + 1
	// ReadReply has Position, BootID and Flags, and no Term.
	ReadReply
	// Append has the Position before its entries (Payload), Commit, Replicated, SuccessorNumber and the recovery fields.
	Append
	// AppendReply has BootID, Flags, Commit, DataBytes and, in Position.Index, the last matching
	// index or, if not Accepted, the index after which to retry.
	AppendReply
	// StateCopy is the header of a copy of the applied state. Payload is a Base.
	StateCopy
	// PreVote asks whether the sender, at Position, could win the term after Term. With IsPoll it is a successor's poll.
	PreVote
	// PreVoteReply has Position, BootID and Flags. IsLeaderless is set if only Position can have prevented acceptance. For Payload, see log_sharing.go.
	PreVoteReply
	// Vote has the candidate's Position and BootID. From version 5, Payload may be a Config; see requested_change.go.
	Vote
	// VoteReply is like PreVoteReply.
	VoteReply
	// CampaignHint tells the replica with the newest log that it is the better candidate; with NamesSuccessor, the better successor.
	CampaignHint
	// Handover makes its receiver campaign without a pre-vote if its log ends at Position.
	Handover
	// LeaderCheck asks the presumed leader for an Append, a NotLeader or a Remove. With Commit,
	// it asks for that Append as soon as the index Commit is committed.
	LeaderCheck
	// NotLeader denies that the sender leads.
	NotLeader
	// Remove names a committed Position and the Config (Payload) in force there, which excludes the receiver.
	Remove
	// Probe is between nodes, which answer it at once with Accepted and the same RPCID. It has no shard and no Term.
	Probe
	// RecoveryQuery has the sender's Position, and is Urgent if the sender needs a quorum; see recovery_query.go.
	// With IsAwaited, that quorum needs to observe the receiver. RPCID is the sender's TrustID.
	// From version 6, Accepted asks for volatile replies, and Payload may be the sender's shutdown record, with BootID and LineageID. The kinds from here on are extensions.
	RecoveryQuery
	// RecoveryReply has a later Position that is committed, with IsRelayed if the sender lacks it too, or a Payload like PreVoteReply.
	RecoveryReply
	// CatchUpNotice asks to keep the entries after Position.Index. With Accepted, the sender has or is receiving the state at that index. It has no Term.
	CatchUpNotice
	// TrustReply answers a RecoveryQuery whose TrustID (RPCID) the sender shares. It has BootID and LineageID; see trust.go.
	TrustReply MessageKind = 56
	// ConditionalVote answers a Vote, from version 5. It counts if the candidate's log reaches Position, for which Payload has the entries.
	ConditionalVote MessageKind = 80
	// EarlyVote, from version 6, is a Vote for the term in Commit if IsAwaited, and otherwise only announces that ballot; see early_term.go.
	EarlyVote MessageKind = 160
)

// Message is a request or reply between two replicas of a shard.
type Message struct {
	Kind MessageKind
	// Urgent messages are sent, flushed and answered at once; the others wait to share a frame and a flush.
	Urgent   bool
	Accepted bool
	// Each of these belongs to the kinds that name it above. They share variantBit with SuccessorNumber.
	IsPoll, IsLeaderless, NamesSuccessor, IsRelayed, IsAwaited bool
	Flags                                                      quorum.Flags
	Shard                                                      quorum.ShardID
	RPCID, Term, BootID                                        uint64
	Position                                                   Position
	Commit                                                     uint64
	// Replicated is an index that every member has, up to which logs can be compacted.
	Replicated uint64
	// RecoveryIndex, if nonzero, is an entry that the leader appended after it saw the receiver's BootID.
	RecoveryIndex uint64
	// SuccessorNumber is one more than the successor's index in the leader's members, or 0.
	SuccessorNumber uint8
	// LineageID is the sender's Env.LineageID if it is recovering, from protocol version 4 on, and otherwise 0.
	LineageID uint64
	// DataBytes is the size of the sender's applied state.
	DataBytes uint64
	Payload   []byte
}

const (
	kindMask    = 0x0f
	urgentBit   = 0x10
	acceptedBit = 0x20
	// variantBit has a meaning that depends on the kind; see decodeVariant.
	variantBit = 0x40
	bootIDBit  = 0x80
	// lineageBit is in the byte of Flags, and announces LineageID.
	lineageBit = 0x80
)

func selectBit(condition bool, bit byte) byte {
	if condition {
		return bit
	}
	return 0
}

// appendFields stops early for read messages, the most frequent.
func (m *Message) appendFields(dst []byte) []byte {
	dst = append(dst, byte(m.Kind)&kindMask|selectBit(m.Urgent, urgentBit)|selectBit(m.Accepted, acceptedBit)|
		selectBit(m.IsPoll || m.IsLeaderless || m.NamesSuccessor || m.IsRelayed || m.IsAwaited || m.SuccessorNumber != 0, variantBit)|selectBit(m.BootID != 0, bootIDBit))
	dst = binary.AppendUvarint(dst, uint64(m.Shard))
	dst = codec.AppendUint64(dst, m.RPCID)
	if m.Kind == ReadRequest || m.Kind == Probe {
		return dst
	}
	if m.BootID != 0 {
		dst = append(codec.AppendUint64(dst, m.BootID), byte(m.Flags)|selectBit(m.LineageID != 0, lineageBit))
		if m.LineageID != 0 {
			dst = codec.AppendUint64(dst, m.LineageID)
		}
	}
	dst = m.Position.appendTo(dst)
	if m.Kind == ReadReply {
		return dst
	}
	dst = binary.AppendUvarint(dst, m.Term)
	dst = binary.AppendUvarint(dst, m.Commit)
	dst = binary.AppendUvarint(dst, m.Replicated)
	dst = binary.AppendUvarint(dst, m.RecoveryIndex)
	if m.Kind == AppendReply {
		dst = binary.AppendUvarint(dst, m.DataBytes)
	}
	if m.SuccessorNumber != 0 {
		dst = append(dst, m.SuccessorNumber)
	}
	return codec.AppendBytes(dst, m.Payload)
}

func (m *Message) decodeFields(reader *codec.Reader, highKindBits byte) {
	header := reader.Byte()
	*m = Message{
		Kind:     MessageKind(highKindBits | header&kindMask),
		Urgent:   header&urgentBit != 0,
		Accepted: header&acceptedBit != 0,
		Shard:    readShardID(reader),
		RPCID:    reader.Uint64(),
	}
	if m.Kind == 0 {
		reader.Fail()
	}
	if m.Kind == ReadRequest || m.Kind == Probe {
		return
	}
	if header&bootIDBit != 0 {
		m.BootID, m.Flags = reader.Uint64(), quorum.Flags(reader.Byte())
		if m.Flags&lineageBit != 0 {
			m.Flags, m.LineageID = m.Flags&^lineageBit, reader.Uint64()
		}
	}
	m.Position = readPosition(reader)
	if m.Kind == ReadReply {
		return
	}
	m.Term = reader.Uvarint()
	m.Commit = reader.Uvarint()
	m.Replicated = reader.Uvarint()
	m.RecoveryIndex = reader.Uvarint()
	if m.Kind == AppendReply {
		m.DataBytes = reader.Uvarint()
	}
	if header&variantBit != 0 {
		m.decodeVariant(reader)
	}
	m.Payload = reader.Bytes()
}

func (m *Message) decodeVariant(reader *codec.Reader) {
	switch m.Kind {
	case Append:
		m.SuccessorNumber = reader.Byte()
	case PreVote:
		m.IsPoll = true
	case PreVoteReply, VoteReply:
		m.IsLeaderless = true
	case CampaignHint:
		m.NamesSuccessor = true
	case RecoveryQuery, EarlyVote:
		m.IsAwaited = true
	case RecoveryReply:
		m.IsRelayed = true
	}
}

func readShardID(reader *codec.Reader) quorum.ShardID {
	return quorum.ShardID(reader.Count(1<<31 - 1))
}
