package command

import (
	"encoding/binary"
	"math"

	"bunting.example/wqkv/internal/base/codec"
)

// CreditArguments are those of a Credit.
type CreditArguments struct {
	// Delivery has the source shard as its Peer, and neither Reason nor IsUnanswered.
	Delivery Delivery
	Amount   int64
}

func (a *CreditArguments) appendTo(dst []byte) []byte {
	delivery := &a.Delivery
	dst = binary.AppendUvarint(dst, delivery.SnapshotNumber)
	dst = delivery.appendTo(dst)
	dst = binary.AppendUvarint(dst, delivery.Sequence-delivery.Floor)
	dst = binary.AppendUvarint(dst, uint64(a.Amount))
	if delivery.StampMs == 0 {
		return dst
	}
	return codec.AppendUint64(binary.AppendUvarint(dst, uint64(delivery.StampMs)), delivery.IdentityHash)
}

func (a *CreditArguments) readFrom(reader *codec.Reader) {
	delivery := &a.Delivery
	delivery.SnapshotNumber = readSnapshotNumber(reader)
	delivery.readFrom(reader)
	delivery.Floor = delivery.Sequence - uint64(reader.Count(int(min(delivery.Sequence, MaxLinkTransfers-1))))
	a.Amount = readAmount(reader)
	if reader.Len() > 0 {
		delivery.StampMs = int64(reader.Count(math.MaxInt64))
		delivery.IdentityHash = reader.Uint64()
		if delivery.StampMs == 0 {
			reader.Fail()
		}
	}
}
