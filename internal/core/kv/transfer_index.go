package kv

const (
	minIndexBuckets = 64
	// maxIdleIndexBuckets keeps a past burst from costing memory.
	maxIdleIndexBuckets = 1024
)

// transferIndex finds the unsettled transfers by identity. Every write looks here, and every transfer passes
// through within two ticks, so it is a chained hash table whose operations usually touch one cache line.
type transferIndex struct {
	// buckets has a power of two of elements, at least twice count.
	buckets []*Transfer
	count   int
}

// findSlot returns the pointer to the transfer with id, or else the end of its chain. buckets must not be empty.
func (x *transferIndex) findSlot(id identity) **Transfer {
	slot := &x.buckets[id.hash&uint64(len(x.buckets)-1)]
	for *slot != nil && (*slot).identity != id {
		slot = &(*slot).nextInBucket
	}
	return slot
}

func (x *transferIndex) findTransfer(id identity) *Transfer {
	if x.count == 0 {
		return nil
	}
	return *x.findSlot(id)
}

// addTransfer does nothing if the index has the identity of added.
func (x *transferIndex) addTransfer(added *Transfer) {
	if 2*x.count >= len(x.buckets) {
		old := x.buckets
		*x = transferIndex{buckets: make([]*Transfer, max(2*len(old), minIndexBuckets))}
		for _, moved := range old {
			for moved != nil {
				next := moved.nextInBucket
				x.addTransfer(moved)
				moved = next
			}
		}
	}
	if slot := x.findSlot(added.identity); *slot == nil {
		*slot, added.nextInBucket, x.count = added, nil, x.count+1
	}
}

func (x *transferIndex) removeTransfer(removed *Transfer) {
	if slot := x.findSlot(removed.identity); *slot == removed {
		*slot, removed.nextInBucket, x.count = removed.nextInBucket, nil, x.count-1
	}
	if x.count == 0 && len(x.buckets) > maxIdleIndexBuckets {
		x.buckets = make([]*Transfer, maxIdleIndexBuckets)
	}
}
