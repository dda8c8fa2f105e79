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
	// In a Refund it is at least that of the destination's answer.
	SnapshotNumber uint64
	// StampMs and IdentityHash, in a Credit, tell its transfer from another with the same sequence.
	// Both are 0 for a transfer that was debited before protocol version 3.
	StampMs      int64
	IdentityHash uint64
}

func (d Delivery) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(d.Peer)), d.Sequence)
}

// readFrom sets the fields that appendTo wrote.
func (d *Delivery) readFrom(reader *codec.Reader) {
	d.Peer = quorum.ShardID(reader.Count(maxShardID))
	d.Sequence = reader.Uvarint()
}

func readDelivery(reader *codec.Reader) (delivery Delivery) {
	delivery.readFrom(reader)
	return delivery
}

func readSnapshotNumber(reader *codec.Reader) uint64 { return uint64(reader.Count(math.MaxInt64)) }
