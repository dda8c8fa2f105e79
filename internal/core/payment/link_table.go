package payment

import (
	"slices"
	"unsafe"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// maxIdleLinkCapacity keeps a past burst from costing memory on thousands of links.
const maxIdleLinkCapacity = 8

// linkTable has one end of each used link, ordered by the shard at the other end. A pointer to an end is valid until the next addition.
type linkTable[End outbox | inbox] struct {
	peers []quorum.ShardID
	ends  []End
}

func (t *linkTable[End]) findEnd(peer quorum.ShardID) *End {
	if index, found := slices.BinarySearch(t.peers, peer); found {
		return &t.ends[index]
	}
	return nil
}

func (t *linkTable[End]) findOrAddEnd(peer quorum.ShardID, initial End) *End {
	index, found := slices.BinarySearch(t.peers, peer)
	if !found {
		t.peers, t.ends = slices.Insert(t.peers, index, peer), slices.Insert(t.ends, index, initial)
	}
	return &t.ends[index]
}

func (t *linkTable[End]) iterateEnds(yield func(quorum.ShardID, *End) bool) {
	for index, peer := range t.peers {
		if !yield(peer, &t.ends[index]) {
			return
		}
	}
}

func (t *linkTable[End]) getMemoryBytes() int64 {
	// An idle end keeps an array of about two transfers or answers.
	const arrayBytes = 16
	var end End
	return int64(cap(t.ends)*int(unsafe.Sizeof(end)+unsafe.Sizeof(quorum.ShardID(0))) + len(t.ends)*arrayBytes)
}

// getOutbox returns a copy of the source's end of the link to destination.
func (t *transitState) getOutbox(destination quorum.ShardID) outbox {
	if link := t.outboxes.findEnd(destination); link != nil {
		return *link
	}
	if destination >= 1 && destination <= t.resetShardCount {
		return outbox{floor: t.resetFloor}
	}
	return outbox{}
}

func (t *transitState) findOrAddOutbox(destination quorum.ShardID) *outbox {
	return t.outboxes.findOrAddEnd(destination, t.getOutbox(destination))
}

// compactOutboxes replaces the outboxes that have only been reset by resetFloor. It changes no result of getOutbox.
func (t *transitState) compactOutboxes() {
	var resetFloor uint64
	var shardCount quorum.ShardID
	for link := t.getOutbox(1); link.floor > 0; link = t.getOutbox(shardCount + 1) {
		shardCount, resetFloor = shardCount+1, max(resetFloor, command.GetLinkEpoch(link.floor).GetFirstSequence())
	}
	var kept linkTable[outbox]
	for _, peer := range t.listPeers() {
		link := t.getOutbox(peer)
		isImplied := link.floor == 0 || peer >= 1 && peer <= shardCount && link.floor == resetFloor
		if !isImplied || len(link.transfers) > 0 || link.outboxFlags != (outboxFlags{}) {
			kept.findOrAddEnd(peer, link)
		}
	}
	t.outboxes, t.resetFloor, t.resetShardCount = kept, resetFloor, shardCount
}

// listPeers returns the shards with which a link was used or reset, in ascending order.
func (t *transitState) listPeers() []quorum.ShardID {
	peers := slices.Concat(t.outboxes.peers, t.inboxes.peers)
	for index := range t.resetShardCount {
		peers = append(peers, index+1)
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}
