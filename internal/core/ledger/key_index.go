package ledger

import (
	"cmp"
	"iter"
	"slices"
)

// maxInsertionMoves bounds the entries that one insertion moves. Beyond it, as in a load, the list is sorted once, at its next use.
const maxInsertionMoves = 1024

// Position orders the holds of a key by their age.
type Position struct{ Version, Hash uint64 }

// Compare is negative if p is older than other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Version, other.Version), cmp.Compare(p.Hash, other.Hash))
}

type keyEntry[Item any] struct {
	position Position
	// item is nil once it is removed.
	item *Item
}

type keyList[Item any] struct {
	entries []keyEntry[Item]
	// removedCount is at most half of the entries.
	removedCount int32
	isUnsorted   bool
}

func (l *keyList[Item]) findIndex(position Position) int {
	index, _ := slices.BinarySearchFunc(l.entries, position, func(entry keyEntry[Item], target Position) int { return entry.position.Compare(target) })
	return index
}

// KeyIndex lists the holds of each key hash by their position, so that a page of ListHolds costs the same
// however many the key has. It is empty as its zero value.
type KeyIndex[Item any] struct {
	lists map[uint64]keyList[Item]
}

func (x *KeyIndex[Item]) getSortedList(keyHash uint64) keyList[Item] {
	list := x.lists[keyHash]
	if list.isUnsorted {
		slices.SortFunc(list.entries, func(a, b keyEntry[Item]) int { return a.position.Compare(b.position) })
		list.isUnsorted = false
		x.lists[keyHash] = list
	}
	return list
}

// AddItem requires that item is not nil, and not in x.
func (x *KeyIndex[Item]) AddItem(keyHash uint64, position Position, item *Item) {
	if x.lists == nil {
		x.lists = map[uint64]keyList[Item]{}
	}
	list := x.lists[keyHash]
	index := len(list.entries)
	if !list.isUnsorted && index > 0 && position.Compare(list.entries[index-1].position) < 0 {
		index = list.findIndex(position)
	}
	if len(list.entries)-index > maxInsertionMoves {
		index = len(list.entries)
		list.isUnsorted = true
	}
	list.entries = slices.Insert(list.entries, index, keyEntry[Item]{position, item})
	x.lists[keyHash] = list
}

// ReplaceItem puts replacement at the position of item, which x must have. A nil replacement removes item.
func (x *KeyIndex[Item]) ReplaceItem(keyHash uint64, position Position, item, replacement *Item) {
	list := x.getSortedList(keyHash)
	index := list.findIndex(position)
	for list.entries[index].item != item {
		index++
	}
	list.entries[index].item = replacement
	if replacement != nil {
		return
	}
	list.removedCount++
	if int(list.removedCount) == len(list.entries) {
		delete(x.lists, keyHash)
		return
	}
	if 2*int(list.removedCount) > len(list.entries) {
		list = keyList[Item]{entries: slices.Clone(slices.DeleteFunc(list.entries, func(entry keyEntry[Item]) bool { return entry.item == nil }))}
	}
	x.lists[keyHash] = list
}

// IterateItems returns the items of keyHash whose position is after the given one, oldest first.
func (x *KeyIndex[Item]) IterateItems(keyHash uint64, after Position) iter.Seq2[Position, *Item] {
	return func(yield func(Position, *Item) bool) {
		list := x.getSortedList(keyHash)
		for _, entry := range list.entries[list.findIndex(after):] {
			if entry.item != nil && entry.position != after && !yield(entry.position, entry.item) {
				return
			}
		}
	}
}
