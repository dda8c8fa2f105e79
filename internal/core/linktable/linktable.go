// Package linktable has a shard's state for each other shard that it exchanges transfers with.
//
// A table is sparse while few links are used, since memory would otherwise be quadratic in the shard count, and it
// becomes a plain array as they fill it. In both forms an end is one cache miss away, which Prefetch can hide.
package linktable

import (
	"cmp"
	"slices"
	"unsafe"

	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/quorum"
)

type slot[End any] struct {
	peer   quorum.ShardID
	isUsed bool
	end    End
}

// Table is empty as its zero value. A pointer to an end is valid until the next addition.
type Table[End any] struct {
	// slots is searched by linear probing from the peer modulo its size. At most three quarters are used, unless
	// maxPeer is below that size: no two peers then start at the same slot.
	slots    []slot[End]
	endCount int
	maxPeer  quorum.ShardID
}

// findSlot returns the slot that has peer, or else a free one. It requires that peer is at most maxPeer.
func (t *Table[End]) findSlot(peer quorum.ShardID) *slot[End] {
	index := t.getFirstIndex(peer)
	for t.slots[index].isUsed && t.slots[index].peer != peer {
		index++
		if index == len(t.slots) {
			index = 0
		}
	}
	return &t.slots[index]
}

func (t *Table[End]) getFirstIndex(peer quorum.ShardID) int {
	return int(uint32(peer) % uint32(len(t.slots)))
}

// Prefetch prepares the next use of the end for peer.
func (t *Table[End]) Prefetch(peer quorum.ShardID) {
	if t.endCount > 0 {
		prefetch.Value(&t.slots[t.getFirstIndex(peer)])
	}
}

// FindEnd returns the end for peer, or nil.
func (t *Table[End]) FindEnd(peer quorum.ShardID) *End {
	if t.endCount == 0 || peer > t.maxPeer {
		return nil
	}
	found := t.findSlot(peer)
	if !found.isUsed {
		return nil
	}
	return &found.end
}

// FindOrAddEnd returns the end for peer, which is a copy of initial if it was missing.
func (t *Table[End]) FindOrAddEnd(peer quorum.ShardID, initial End) *End {
	found := t.FindEnd(peer)
	if found != nil {
		return found
	}
	t.endCount++
	t.maxPeer = max(t.maxPeer, peer)
	if int(t.maxPeer) >= len(t.slots) && 4*t.endCount > 3*len(t.slots) {
		t.grow()
	}
	added := t.findSlot(peer)
	*added = slot[End]{peer, true, initial}
	return &added.end
}

func (t *Table[End]) grow() {
	previous := t.slots
	// The margin above maxPeer keeps additions in ascending order from taking quadratic time.
	t.slots = make([]slot[End], min(2*t.endCount, int(t.maxPeer+t.maxPeer/8)+1))
	for _, moved := range previous {
		if moved.isUsed {
			*t.findSlot(moved.peer) = moved
		}
	}
}

// IterateEnds yields the ends in the order of their peers.
func (t *Table[End]) IterateEnds(yield func(quorum.ShardID, *End) bool) {
	used := make([]*slot[End], 0, t.endCount)
	for index := range t.slots {
		if t.slots[index].isUsed {
			used = append(used, &t.slots[index])
		}
	}
	slices.SortFunc(used, func(a, b *slot[End]) int { return cmp.Compare(a.peer, b.peer) })
	for _, next := range used {
		if !yield(next.peer, &next.end) {
			return
		}
	}
}

// Len returns the number of ends.
func (t *Table[End]) Len() int { return t.endCount }

// CountMemoryBytes returns the allocated memory, without what the ends point to.
func (t *Table[End]) CountMemoryBytes() int64 {
	return int64(len(t.slots)) * int64(unsafe.Sizeof(slot[End]{}))
}
