package payment

import (
	"container/heap"
	"slices"
	"sort"

	"bunting.example/wqkv/internal/base/sliceutil"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/core/outcome"
)

type holdTable struct {
	byIdentity map[outcome.Identity]*hold
	byDeadline holdHeap
	byKey      ledger.KeyIndex[hold]
	// refundsByKey has those of byKey that are deferred refunds.
	refundsByKey ledger.KeyIndex[hold]
	totals       debitTotals
	refundCount  int64
	// undatedCount counts the holds for which hold.isUndated is true.
	undatedCount int64
	legHoldCount int64
}

func (t *holdTable) addHold(added *hold) {
	if t.byIdentity == nil {
		t.byIdentity = map[outcome.Identity]*hold{}
	}
	t.byIdentity[added.Identity] = added
	heap.Push(&t.byDeadline, added)
	t.byKey.AddItem(added.KeyHash, added.getPosition(), added)
	t.countHold(added, 1)
}

func (t *holdTable) removeHold(removed *hold) {
	delete(t.byIdentity, removed.Identity)
	heap.Remove(&t.byDeadline, removed.heapIndex)
	t.byKey.ReplaceItem(removed.KeyHash, removed.getPosition(), removed, nil)
	if t.countHold(removed, -1); len(t.byDeadline) == 0 {
		*t = holdTable{} // a Go map never shrinks
	}
}

func (t *holdTable) countHold(counted *hold, sign int64) {
	if counted.legs != nil {
		t.legHoldCount += sign
		t.totals.dataBytes += sign * int64(len(counted.legs))
	}
	if t.totals.addDebit(&counted.debit, sign); counted.IsRefund() {
		t.refundCount += sign
		t.indexRefund(counted, sign)
	} else if counted.isUndated() {
		t.undatedCount += sign
	}
}

func (t *holdTable) indexRefund(refund *hold, sign int64) {
	if sign > 0 {
		t.refundsByKey.AddItem(refund.KeyHash, refund.getPosition(), refund)
	} else {
		t.refundsByKey.ReplaceItem(refund.KeyHash, refund.getPosition(), refund, nil)
	}
}

// replaceHold puts a changed copy of a hold in its position. Views share the original, so that must not change.
func (t *holdTable) replaceHold(original, changed *hold) {
	t.countHold(original, -1)
	t.countHold(changed, 1)
	t.byKey.ReplaceItem(original.KeyHash, original.getPosition(), original, changed)
	t.byIdentity[changed.Identity] = changed
	t.byDeadline[changed.heapIndex] = changed
	if changed.deadlineMs != original.deadlineMs {
		heap.Fix(&t.byDeadline, changed.heapIndex)
	}
}

// iterateStarts yields the start of each hold's timeout on the shard's clock, if it has started.
func (t *holdTable) iterateStarts(yield func(int64) bool) {
	for _, open := range t.byDeadline {
		if open.deadlineMs != 0 && !open.IsRefund() && !yield(open.getStartMs()) {
			return
		}
	}
}

func (t *holdTable) getNextDeadlineMs() int64 {
	if len(t.byDeadline) == 0 {
		return noDeadline
	}
	return t.byDeadline[0].deadlineMs
}

// findNextExpiryMs returns the lowest deadline that is set, in the heap below index.
func (t *holdTable) findNextExpiryMs(index int) int64 {
	if index >= len(t.byDeadline) {
		return noDeadline
	} else if deadlineMs := t.byDeadline[index].deadlineMs; deadlineMs != 0 {
		return deadlineMs
	}
	return min(t.findNextExpiryMs(2*index+1), t.findNextExpiryMs(2*index+2))
}

// startTimeouts gives a deadline to each hold that has none.
func (t *holdTable) startTimeouts(clockMs int64) {
	for t.getNextDeadlineMs() == 0 {
		started := *t.byDeadline[0]
		started.deadlineMs = clockMs + started.timeoutMs
		t.replaceHold(t.byDeadline[0], &started)
	}
}

// listDue returns up to limit holds whose deadline is not after clockMs, earliest first, so that a backlog starves none.
func (t *holdTable) listDue(clockMs int64, limit int) (due []*hold) {
	// candidates has the indexes whose parent in the heap was visited, latest deadline first.
	var candidates []int
	addCandidate := func(index int) {
		if index >= len(t.byDeadline) || t.byDeadline[index].deadlineMs > clockMs {
			return
		}
		// A hold goes after those with its deadline, so many equal deadlines move few elements.
		position := sort.Search(len(candidates), func(position int) bool { return t.byDeadline.Less(candidates[position], index) })
		candidates = slices.Insert(candidates, position, index)
	}
	addCandidate(0)
	for len(candidates) > 0 && len(due) < limit {
		index := candidates[len(candidates)-1]
		candidates = candidates[:len(candidates)-1]
		if t.byDeadline[index].isDue(clockMs) {
			due = append(due, t.byDeadline[index])
		}
		addCandidate(2*index + 1)
		addCandidate(2*index + 2)
	}
	return due
}

// holdHeap implements heap.Interface. Its order among equal deadlines differs between replicas, so no result depends on it.
type holdHeap []*hold

func (h holdHeap) Len() int           { return len(h) }
func (h holdHeap) Less(i, j int) bool { return h[i].deadlineMs < h[j].deadlineMs }

func (h holdHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *holdHeap) Push(added any) {
	added.(*hold).heapIndex = len(*h)
	*h = append(*h, added.(*hold))
}

func (h *holdHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	*h = sliceutil.DeleteElements(*h, last, last+1)
	return removed
}
