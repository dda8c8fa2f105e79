package command

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
)

// RefundArguments are those of a Refund.
type RefundArguments struct {
	// Delivery has the destination shard as its Peer, and its Sequence, Reason, IsUnanswered and SnapshotNumber.
	Delivery Delivery
}

// BuildCommand returns the command that carries a, for the transfer from the key source.
func (a RefundArguments) BuildCommand(source []byte) Command {
	value := binary.AppendUvarint(nil, a.Delivery.SnapshotNumber)
	value = AppendSettlement(value, a.Delivery)
	return Command{Kind: Refund, Key: source, Value: append(value, byte(a.Delivery.Reason))}
}

// GetRefund returns the arguments of a Refund, and zeros for another kind.
func (c *Command) GetRefund() RefundArguments { return getArguments(c, Refund, decodeRefund) }

func decodeRefund(value []byte) (RefundArguments, error) {
	reader := codec.NewReader(value)
	snapshotNumber := readSnapshotNumber(&reader)
	delivery := ReadSettlement(&reader)
	delivery.SnapshotNumber = snapshotNumber
	delivery.Reason = Reason(reader.Byte())
	return RefundArguments{delivery}, reader.Finish()
}
