package shard

// maxIdleWindowSlots keeps a past burst from costing memory on thousands of links.
const maxIdleWindowSlots = 64

// deliveryWindow finds a link's deliveries by sequence. Those lie in a short range, so a ring that doubles at a collision needs no probing.
type deliveryWindow struct {
	// slots has a power of two of elements.
	slots []*delivery
	count int
}

func (w *deliveryWindow) getSlot(sequence uint64) **delivery {
	return &w.slots[sequence&uint64(len(w.slots)-1)]
}

func (w *deliveryWindow) findDelivery(sequence uint64) *delivery {
	if w.count > 0 {
		if found := *w.getSlot(sequence); found != nil && found.sequence == sequence {
			return found
		}
	}
	return nil
}

// addDelivery requires a sequence that w does not have.
func (w *deliveryWindow) addDelivery(added *delivery) {
	for len(w.slots) == 0 || *w.getSlot(added.sequence) != nil {
		old := w.slots
		w.slots = make([]*delivery, max(2*len(old), 4))
		for _, moved := range old {
			if moved != nil {
				*w.getSlot(moved.sequence) = moved
			}
		}
	}
	*w.getSlot(added.sequence) = added
	w.count++
}

func (w *deliveryWindow) removeDelivery(removed *delivery) {
	*w.getSlot(removed.sequence) = nil
	if w.count--; w.count == 0 && len(w.slots) > maxIdleWindowSlots {
		w.slots = nil
	}
}
