package engine

import (
	"encoding/binary"
	"math"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
)

// SendClockMessage adds message to the header of the next frame.
func (h *replicaHost) SendClockMessage(to quorum.NodeID, message shard.ClockMessage) {
	receiver := (*Engine)(h).findOrAddPeer(to)
	clocks := (*Engine)(h).getPeerClocks(receiver)
	encoded := codec.AppendBool(binary.AppendUvarint(clocks.messages, uint64(message.Shard)), message.IsReply)
	clocks.messages, receiver.isUrgent = binary.AppendVarint(message.Anchor.AppendTo(encoded), int64(message.Minimum)), true
}

func (e *Engine) receiveClockMessages(from quorum.NodeID, encoded []byte) (isWellFormed bool) {
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		message := shard.ClockMessage{
			Shard: quorum.ShardID(reader.Count(math.MaxInt32)), IsReply: reader.Bool(),
			Anchor: command.ReadClockAnchor(&reader), Minimum: time.Duration(reader.Varint()),
		}
		if reader.Err() != nil {
			return false
		} else if target := e.findShard(message.Shard); target != nil {
			target.ReceiveClockMessage(from, message)
			e.markDirty(target)
		}
	}
	return true
}
