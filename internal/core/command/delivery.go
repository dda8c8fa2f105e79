package command

import (
	"encoding/binary"
	"math"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// MaxLinkTransfers bounds the distance from a link's floor to its newest delivery, and so the state at both ends.
	MaxLinkTransfers = 8192
	// maxShardID is placement.MaxShardCount.
	maxShardID = 1 << 16
)

// Delivery names the credit of one transfer. A link is the ordered pair of a source shard and a destination shard.
type Delivery struct {
	// Peer is the other end of the link: the source in a Credit, and otherwise the destination.
	Peer quorum.ShardID
	// Reason is the destination's refusal, in a Refund.
	Reason Reason
	// IsUnanswered, in a Settle or a Refund, means that no caller was waiting. The outcome
	// is then kept for idempotency_retention, since a request ID may have expired by now.
	IsUnanswered bool
	// Sequence counts the link's transfers from the first sequence of its LinkEpoch.
	Sequence uint64
	// Floor, in a Credit, is a sequence below which the source has committed every transfer as settled.
	Floor uint64
	// SnapshotNumber is the source's in a Credit, whose result has the destination's.
	// In a Settle or a Refund it is at least that of the destinations' answers.
	SnapshotNumber uint64
	// StampMs and IdentityHash, in a Credit, tell its transfer from another with the same sequence.
	// Both are 0 for a transfer that was debited before protocol version 3.
	StampMs      int64
	IdentityHash uint64
}

func (d *Delivery) appendStamp(dst []byte) []byte {
	if d.StampMs == 0 {
		return dst
	}
	return codec.AppendUint64(binary.AppendUvarint(dst, uint64(d.StampMs)), d.IdentityHash)
}

func (d *Delivery) readStamp(reader *codec.Reader) {
	if reader.Len() > 0 {
		if d.StampMs, d.IdentityHash = int64(reader.Count(math.MaxInt64)), reader.Uint64(); d.StampMs == 0 {
			reader.Fail()
		}
	}
}

func (d Delivery) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(d.Peer)), d.Sequence)
}

func readDelivery(reader *codec.Reader) Delivery {
	return Delivery{Peer: quorum.ShardID(reader.Count(maxShardID)), Sequence: reader.Uvarint()}
}

// AppendSettlement appends one delivery to the Value of a Settle.
func AppendSettlement(dst []byte, delivery Delivery) []byte {
	return codec.AppendBool(delivery.appendTo(dst), delivery.IsUnanswered)
}

// ReadSettlement reads what AppendSettlement wrote.
func ReadSettlement(reader *codec.Reader) Delivery {
	delivery := readDelivery(reader)
	delivery.IsUnanswered = reader.Bool()
	return delivery
}
