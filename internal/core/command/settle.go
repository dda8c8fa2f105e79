package command

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
)

// SettleArguments are those of a Settle, beside the deliveries in Command.Value.
type SettleArguments struct {
	// SnapshotNumber is at least that of the destinations' answers.
	SnapshotNumber uint64
}

func (a *SettleArguments) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(dst, a.SnapshotNumber)
}

func (a *SettleArguments) readFrom(reader *codec.Reader) {
	a.SnapshotNumber = readSnapshotNumber(reader)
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
