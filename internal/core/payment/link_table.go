package payment

import (
	"slices"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/linktable"
	"bunting.example/wqkv/internal/core/quorum"
)

// maxIdleLinkCapacity keeps a past burst from costing memory on thousands of links.
const maxIdleLinkCapacity = 8

// ImpliedLinks stands for the links that have only been reset, which would otherwise be one for each pair of shards.
// The outbox of each unlisted link to the shards 1 to ShardCount is empty, and has Floor.
type ImpliedLinks struct {
	Floor      uint64
	ShardCount quorum.ShardID
}

// getFloor returns the floor of the outbox to destination, if that link is not listed.
func (l ImpliedLinks) getFloor(destination quorum.ShardID) uint64 {
	if destination < 1 || destination > l.ShardCount {
		return 0
	}
	return l.Floor
}

// isImplied reports whether link, the outbox to destination, need not be listed.
func (l ImpliedLinks) isImplied(destination quorum.ShardID, link *outbox) bool {
	return link.floor == l.getFloor(destination) && len(link.transfers) == 0 && link.outboxFlags == outboxFlags{}
}

// buildLink returns the link with peer, if that is not listed.
func (l ImpliedLinks) buildLink(peer quorum.ShardID) Link {
	floor := l.getFloor(peer)
	return Link{Peer: peer, OutboxFloor: floor, OutboxNext: floor}
}

// countLinkBytes returns about the memory of both tables of links.
func (t *transitState) countLinkBytes() int64 {
	// An idle end keeps an array of about two transfers or answers.
	const arrayBytes = 16
	return t.outboxes.CountMemoryBytes() + t.inboxes.CountMemoryBytes() + int64(t.outboxes.Len()+t.inboxes.Len())*arrayBytes
}

// CountOutboxes returns the number of links whose source end takes memory.
func (s *State) CountOutboxes() int { return s.transit.outboxes.Len() }

// HasOutbox reports whether the link to destination is one of those.
func (s *State) HasOutbox(destination quorum.ShardID) bool {
	return s.transit.outboxes.FindEnd(destination) != nil
}

// getOutbox returns a copy of the source's end of the link to destination.
func (t *transitState) getOutbox(destination quorum.ShardID) outbox {
	if link := t.outboxes.FindEnd(destination); link != nil {
		return *link
	}
	return outbox{floor: t.implied.getFloor(destination)}
}

func (t *transitState) findOrAddOutbox(destination quorum.ShardID) *outbox {
	link := t.outboxes.FindEnd(destination)
	if link == nil {
		link = t.outboxes.FindOrAddEnd(destination, t.getOutbox(destination))
	}
	return link
}

// addOutboxes lists the outboxes to the shards 1 to shardCount. It changes no result of getOutbox.
func (t *transitState) addOutboxes(shardCount quorum.ShardID) {
	for index := range shardCount {
		t.findOrAddOutbox(index + 1)
	}
}

// compactOutboxes drops the outboxes that have only been reset. It changes no result of getOutbox.
// Afterwards t.implied depends only on the epochs of the outboxes, and only a reset changes those. So a replica
// that has loaded its state has the same value, and the same digest, as one that has applied the reset.
func (t *transitState) compactOutboxes() {
	implied := t.findHighestEpoch()
	if implied != t.implied {
		t.addOutboxes(max(implied.ShardCount, t.implied.ShardCount))
	}
	var kept linktable.Table[outbox]
	for peer, link := range t.outboxes.IterateEnds {
		if !implied.isImplied(peer, link) {
			kept.FindOrAddEnd(peer, *link)
		}
	}
	t.outboxes = kept
	t.implied = implied
}

// findHighestEpoch returns the first sequence of the outboxes' highest epoch, and the last destination with that epoch.
// It is zero before the first reset.
func (t *transitState) findHighestEpoch() ImpliedLinks {
	highest := t.implied
	for highest.ShardCount > 0 && t.outboxes.FindEnd(highest.ShardCount) != nil {
		highest.ShardCount--
	}
	if highest.ShardCount == 0 {
		highest.Floor = 0
	}
	for peer, link := range t.outboxes.IterateEnds {
		floor := command.GetLinkEpoch(link.floor).GetFirstSequence()
		if floor > highest.Floor || floor == highest.Floor && floor > 0 && peer > highest.ShardCount {
			highest = ImpliedLinks{Floor: floor, ShardCount: peer}
		}
	}
	return highest
}

// listPeers returns the shards that have a listed outbox or an inbox, in ascending order.
func (t *transitState) listPeers() []quorum.ShardID {
	var peers []quorum.ShardID
	for peer := range t.outboxes.IterateEnds {
		peers = append(peers, peer)
	}
	for peer := range t.inboxes.IterateEnds {
		peers = append(peers, peer)
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}
