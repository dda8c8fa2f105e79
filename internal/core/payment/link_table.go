package payment

import (
	"slices"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/linktable"
	"bunting.example/wqkv/internal/core/quorum"
)

// maxIdleLinkCapacity keeps a past burst from costing memory on thousands of links.
const maxIdleLinkCapacity = 8

// countLinkBytes returns about the memory of both tables of links.
func (t *transitState) countLinkBytes() int64 {
	// An idle end keeps an array of about two transfers or answers.
	const arrayBytes = 16
	return t.outboxes.CountMemoryBytes() + t.inboxes.CountMemoryBytes() + int64(t.outboxes.Len()+t.inboxes.Len())*arrayBytes
}

// getOutbox returns a copy of the source's end of the link to destination.
func (t *transitState) getOutbox(destination quorum.ShardID) outbox {
	if link := t.outboxes.FindEnd(destination); link != nil {
		return *link
	}
	if destination >= 1 && destination <= t.resetShardCount {
		return outbox{floor: t.resetFloor}
	}
	return outbox{}
}

func (t *transitState) findOrAddOutbox(destination quorum.ShardID) *outbox {
	link := t.outboxes.FindEnd(destination)
	if link == nil {
		link = t.outboxes.FindOrAddEnd(destination, t.getOutbox(destination))
	}
	return link
}

// compactOutboxes replaces the outboxes that have only been reset by resetFloor. It changes no result of getOutbox.
func (t *transitState) compactOutboxes() {
	var resetFloor uint64
	var shardCount quorum.ShardID
	for link := t.getOutbox(1); link.floor > 0; link = t.getOutbox(shardCount + 1) {
		shardCount, resetFloor = shardCount+1, max(resetFloor, command.GetLinkEpoch(link.floor).GetFirstSequence())
	}
	var kept linktable.Table[outbox]
	for _, peer := range t.listPeers() {
		link := t.getOutbox(peer)
		isImplied := link.floor == 0 || peer >= 1 && peer <= shardCount && link.floor == resetFloor
		if !isImplied || len(link.transfers) > 0 || link.outboxFlags != (outboxFlags{}) {
			kept.FindOrAddEnd(peer, link)
		}
	}
	t.outboxes, t.resetFloor, t.resetShardCount = kept, resetFloor, shardCount
}

// listPeers returns the shards with which a link was used or reset, in ascending order.
func (t *transitState) listPeers() []quorum.ShardID {
	var peers []quorum.ShardID
	for peer := range t.outboxes.IterateEnds {
		peers = append(peers, peer)
	}
	for peer := range t.inboxes.IterateEnds {
		peers = append(peers, peer)
	}
	for index := range t.resetShardCount {
		peers = append(peers, index+1)
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}
