package engine

import (
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// CreditCarrier is the host's end of package creditchannel, whose messages travel in the engine's frames.
type CreditCarrier interface {
	// ReceiveCreditMessage borrows payload, and returns an error if that is malformed. It must not call the engine.
	ReceiveCreditMessage(from quorum.NodeID, kind replica.MessageKind, payload []byte) error
	// SendCreditMessages precedes the frames of each iteration. It may call SendCreditMessage.
	SendCreditMessages()
	// GetRoundTrip returns the time in which the node of the leader of destination answers this node, or 0 if that is unknown.
	GetRoundTrip(destination quorum.ShardID) time.Duration
}

// SendCreditMessage adds payload to this iteration's frame for another node. It may be lost.
func (e *Engine) SendCreditMessage(to quorum.NodeID, kind replica.MessageKind, payload []byte) {
	e.queueMessage(to, &replica.Message{Kind: kind, Urgent: true, Payload: payload})
}

// FindLeader returns the leader that the node's replica of a shard knows, or else the preferred one, or 0.
// Host.SendCredit may call it.
func (e *Engine) FindLeader(id quorum.ShardID) quorum.NodeID {
	hosted := e.findShard(id)
	switch {
	case hosted != nil && hosted.GetLeader() != 0:
		return hosted.GetLeader()
	case e.clusterMap == nil || int(id) >= len(e.clusterMap.Shards):
		return 0
	}
	return e.clusterMap.Shards[id].Members[0]
}

// IsResponsivePeer reports whether node is this one, or one that it exchanges heartbeats with in any case and that has no
// known fault. Host.SendCredit may call it.
func (e *Engine) IsResponsivePeer(node quorum.NodeID) bool {
	known := e.findPeer(node)
	if known == nil {
		return node == e.self
	}
	return known.isNeeded && !known.health.Down && !known.health.Suspect && !known.health.Stalled && !known.health.Late
}
