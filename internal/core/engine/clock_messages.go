package engine

import (
	"encoding/binary"
	"math"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/payment"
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

func (h *replicaHost) EstimateUnixMs() shard.WallTime {
	c, nowMs := &h.clock, h.now.Monotonic.Milliseconds()
	lowerMs, upperMs := c.computeNarrowedBounds()
	return shard.WallTime{LowerMs: nowMs + lowerMs, EstimateMs: nowMs + min(max(c.offsetMs, lowerMs), upperMs), UpperMs: nowMs + c.upperBoundMs}
}

// EstimateClock returns the present time on the clock that anchor defines, and the wall time.
func (e *Engine) EstimateClock(anchor command.ClockAnchor) payment.ClockEstimate {
	nowMs := e.now.Monotonic.Milliseconds()
	estimate := payment.ClockEstimate{LowerUnixMs: nowMs + e.clock.lowerBoundMs, UpperUnixMs: nowMs + e.clock.upperBoundMs}
	if bounds, found := (*replicaHost)(e).FindClockBounds(anchor.BootID); found && anchor.BootID != 0 {
		estimate.MinimumMs = (e.now.Monotonic + anchor.Offset + bounds.MinOffset).Milliseconds()
		estimate.DriftMs = ((e.now.Monotonic - bounds.ReceivedAt) / shard.DriftDivisor).Milliseconds()
		estimate.MaxLoggedMs = bounds.GetMaxLoggedMs(anchor)
	}
	return estimate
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
