package ledger

// A posting or a decision lasts for milliseconds, and every replica creates one for each leg. So the tables reuse their
// items, with their buffers, and in a steady state allocate nothing. An item does not change while it is used, so a view
// shares it, and such an item is never reused.

import "slices"

const (
	// A pool keeps twice as many free items as used ones, or minFreeItems, each with a buffer of up to maxFreeBufferBytes.
	minFreeItems       = 1024
	maxFreeBufferBytes = 1024
)

// slot has an item of a pool.
type slot[Item any] struct {
	item Item
	// position is the index in pool.slots.
	position int32
	// viewCount is that of the pool when the slot was allocated. If they differ, a view may have the item.
	viewCount uint32
}

// pool owns the items of a table. The first count slots are used, in an order that differs among replicas.
type pool[Item any] struct {
	slots []*slot[Item]
	count int
	// viewCount counts the calls of shareItems.
	viewCount uint32
}

// allocateSlot returns a slot whose item is zero, or as it was when the slot was freed.
func (p *pool[Item]) allocateSlot() *slot[Item] {
	if p.count == len(p.slots) {
		p.slots = append(p.slots, new(slot[Item]))
	}
	allocated := p.slots[p.count]
	allocated.position = int32(p.count)
	allocated.viewCount = p.viewCount
	p.count++
	return allocated
}

// freeSlot returns false if a view may have the item of freed, which the caller must then not modify.
func (p *pool[Item]) freeSlot(freed *slot[Item]) (isReusable bool) {
	p.count--
	last := p.slots[p.count]
	p.slots[freed.position] = last
	p.slots[p.count] = freed
	last.position = freed.position
	isReusable = freed.viewCount == p.viewCount
	if !isReusable {
		end := len(p.slots) - 1
		p.slots[p.count] = p.slots[end]
		p.slots = slices.Delete(p.slots, end, end+1)
	}
	if len(p.slots)-p.count > max(2*p.count, minFreeItems) || cap(p.slots) > 8*max(p.count, minFreeItems) {
		p.slots = slices.Clone(p.slots[:max(len(p.slots)/2, p.count)])
	}
	return isReusable
}

// shareItems returns the used slots, whose items then never change. Any goroutine may read those items, and no other field.
func (p *pool[Item]) shareItems() []*slot[Item] {
	p.viewCount++
	return slices.Clone(p.slots[:p.count])
}

func (p *pool[Item]) iterateItems(yield func(*Item) bool) {
	for _, used := range p.slots[:p.count] {
		if !yield(&used.item) {
			return
		}
	}
}

// getItem returns nil if s is nil.
func (s *slot[Item]) getItem() *Item {
	if s == nil {
		return nil
	}
	return &s.item
}

func trimBuffer(buffer []byte) []byte {
	if cap(buffer) > maxFreeBufferBytes {
		return nil
	}
	return buffer[:0]
}
