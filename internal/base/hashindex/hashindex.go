// Package hashindex finds items by a hash that the caller has computed. Unlike a Go map, whose lookup is a chain of
// three cache misses, an Index has one, and can prefetch it.
package hashindex

import (
	"unsafe"

	"bunting.example/wqkv/internal/base/prefetch"
)

const (
	minSlotCount = 8
	// retainedSlotCount keeps an index whose size swings with every batch from shrinking and growing again.
	retainedSlotCount = 512
)

type slot[Item any] struct {
	hash uint64
	// item is nil in a free slot.
	item *Item
}

// Index is empty as its zero value. The low bits of the hashes must be uniform.
type Index[Item any] struct {
	// slots is searched by linear probing. Its size is a power of two, and at most half of it is used.
	slots     []slot[Item]
	itemCount int
}

// Len returns the number of items.
func (x *Index[Item]) Len() int { return x.itemCount }

// CountMemoryBytes returns the allocated memory, without that of the items.
func (x *Index[Item]) CountMemoryBytes() int64 {
	return int64(len(x.slots)) * int64(unsafe.Sizeof(slot[Item]{}))
}

// Prefetch prepares the next use of hash.
func (x *Index[Item]) Prefetch(hash uint64) {
	if len(x.slots) > 0 {
		prefetch.Value(&x.slots[hash&x.getMask()])
	}
}

func (x *Index[Item]) getMask() uint64 { return uint64(len(x.slots) - 1) }

// Find returns an item with hash for which isMatch is true, or nil.
func (x *Index[Item]) Find(hash uint64, isMatch func(*Item) bool) *Item {
	if x.itemCount == 0 {
		return nil
	}
	mask := x.getMask()
	for index := hash & mask; x.slots[index].item != nil; index = (index + 1) & mask {
		if x.slots[index].hash == hash && isMatch(x.slots[index].item) {
			return x.slots[index].item
		}
	}
	return nil
}

// Add requires that item is not nil, and not in x.
func (x *Index[Item]) Add(hash uint64, item *Item) {
	x.itemCount++
	if 2*x.itemCount > len(x.slots) {
		x.resize(max(2*len(x.slots), minSlotCount))
	}
	x.insertSlot(slot[Item]{hash, item})
}

func (x *Index[Item]) insertSlot(inserted slot[Item]) {
	mask := x.getMask()
	index := inserted.hash & mask
	for x.slots[index].item != nil {
		index = (index + 1) & mask
	}
	x.slots[index] = inserted
}

func (x *Index[Item]) resize(slotCount int) {
	previous := x.slots
	x.slots = make([]slot[Item], slotCount)
	for _, moved := range previous {
		if moved.item != nil {
			x.insertSlot(moved)
		}
	}
}

// Remove reports whether x had item under hash.
func (x *Index[Item]) Remove(hash uint64, item *Item) bool {
	if x.itemCount == 0 {
		return false
	}
	mask := x.getMask()
	free := hash & mask
	for ; x.slots[free].item != item; free = (free + 1) & mask {
		if x.slots[free].item == nil {
			return false
		}
	}
	// A later slot of the run moves into the free one unless its search starts after that.
	for index := (free + 1) & mask; x.slots[index].item != nil; index = (index + 1) & mask {
		if (index-x.slots[index].hash)&mask >= (index-free)&mask {
			x.slots[free] = x.slots[index]
			free = index
		}
	}
	x.slots[free] = slot[Item]{}
	x.itemCount--
	if len(x.slots) > retainedSlotCount && 16*x.itemCount < len(x.slots) {
		x.resize(len(x.slots) / 2)
	}
	return true
}
