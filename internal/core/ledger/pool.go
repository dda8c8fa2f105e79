package ledger

// A posting or a decision lasts for milliseconds, and every replica creates one for each leg. So the tables reuse their
// items, with their buffers, and in a steady state allocate nothing.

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
	position int
}

// pool owns the items of a table. The first count slots are used, in an order that differs among replicas.
type pool[Item any] struct {
	slots []*slot[Item]
	count int
}

// allocateSlot returns a slot whose item is zero, or as it was when the slot was freed.
func (p *pool[Item]) allocateSlot() *slot[Item] {
	if p.count == len(p.slots) {
		p.slots = append(p.slots, &slot[Item]{position: p.count})
	}
	p.count++
	return p.slots[p.count-1]
}

func (p *pool[Item]) freeSlot(freed *slot[Item]) {
	p.count--
	last := p.slots[p.count]
	p.slots[freed.position] = last
	p.slots[p.count] = freed
	last.position = freed.position
	freed.position = p.count
	if len(p.slots)-p.count > max(2*p.count, minFreeItems) {
		p.slots = slices.Clone(p.slots[:len(p.slots)/2])
	}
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
