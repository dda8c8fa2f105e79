package admission

import (
	"slices"
	"testing"
	"time"
)

// queueDriver numbers the items of one flow, and checks that they leave the queue in order.
type queueDriver struct {
	t                        *testing.T
	queue                    Queue[int]
	now                      time.Duration
	pushedCount, poppedCount int
}

// pushItems returns how many of count items were accepted.
func (d *queueDriver) pushItems(count int) (acceptedCount int) {
	for ; acceptedCount < count && !d.queue.IsFull(1); acceptedCount++ {
		d.queue.Push(1, d.pushedCount, 1, d.now)
		d.pushedCount++
	}
	return acceptedCount
}

// serveItems pops up to 100 items in one millisecond.
func (d *queueDriver) serveItems() {
	d.now += time.Millisecond
	for count := 0; count < 100 && !d.queue.IsEmpty(); count++ {
		if number, _ := d.queue.Pop(d.now); number != d.poppedCount {
			d.t.Fatalf("popped item %d, expected %d", number, d.poppedCount)
		}
		d.poppedCount++
	}
}

func TestPersistentBacklogIsCutToOneInterval(t *testing.T) {
	d := &queueDriver{t: t}
	for range 2000 {
		d.pushItems(500)
		d.serveItems()
	}
	if d.poppedCount != 2000*100 {
		t.Fatalf("popped %d items, expected the queue never to be empty", d.poppedCount)
	}
	start := d.now
	for !d.queue.IsEmpty() {
		d.serveItems()
	}
	if delay := d.now - start; delay > Interval {
		t.Fatalf("the backlog took %v to drain, expected at most %v", delay, Interval)
	}
	d.now += 2 * Interval
	if count := d.pushItems(100_000); count != 100_000 {
		t.Fatalf("accepted %d items of a burst after the overload, expected all", count)
	}
}

func TestPauseDuringABacklogRefusesNothing(t *testing.T) {
	d := &queueDriver{t: t}
	d.pushItems(800)
	d.serveItems()
	d.now += time.Second
	d.serveItems()
	if count := d.pushItems(9000); count != 9000 {
		t.Fatalf("accepted %d of the 9000 items that arrived during the pause", count)
	}
}

func TestFlowsAreServedInTurnAndMarkedByTheirOwnWait(t *testing.T) {
	var queue Queue[string]
	for _, item := range []string{"a0", "a1", "a2", "a3"} {
		queue.Push(1, item, 1, 0)
	}
	queue.Pop(TargetDelay)
	queue.Push(2, "b1", 5, TargetDelay)
	if queue.GetWeight() != 8 || queue.GetFlowWeight(2) != 5 {
		t.Errorf("the weights are %d and %d, expected 8 and 5", queue.GetWeight(), queue.GetFlowWeight(2))
	}
	var order []string
	for !queue.IsEmpty() {
		item, isCongested := queue.Pop(TargetDelay + 1)
		if order = append(order, item); isCongested != (item != "b1") {
			t.Errorf("isCongested is %t for item %s", isCongested, item)
		}
	}
	if expected := []string{"a1", "b1", "a2", "a3"}; !slices.Equal(order, expected) {
		t.Errorf("the order is %v, expected %v", order, expected)
	}
}

func TestIdleFlowsAreForgotten(t *testing.T) {
	var queue Queue[int]
	for id := range FlowID(1000) {
		now := time.Duration(id) * Interval
		queue.Push(id, 0, 1, now)
		queue.Pop(now)
	}
	if len(queue.flows) > 3 {
		t.Errorf("the queue keeps %d flows, expected at most 3", len(queue.flows))
	}
}

func TestHoldersThatNeverReleaseLeaveAShare(t *testing.T) {
	const limit = 10000
	for _, holderCount := range []int{1, 2, 100, 1000} {
		held, total := make([]int, holderCount), 0
		for range 2 * limit {
			for index := range held {
				if HasShare(held[index], total, limit) {
					held[index]++
					total++
				}
			}
		}
		if total < limit || total > limit+limit/4 || !HasShare(0, total, limit) {
			t.Errorf("%d holders took %d of limit %d; expected at least the limit, and a share for another holder", holderCount, total, limit)
		}
	}
}

func fillWindow(w *Window, now time.Duration) int {
	for w.HasPermit(now) {
		w.AcquirePermit()
	}
	return w.permitCount
}

func TestWindowShrinksOncePerRoundTripAndReopens(t *testing.T) {
	var w Window
	for range 5000 {
		w.AcquirePermit()
	}
	for index := range 5000 {
		w.NoteResult(index >= 999, 0, 2)
		w.ReleasePermit()
	}
	if size := fillWindow(&w, 2); size != 750 {
		t.Errorf("the size is %d, expected three quarters of the 1000 results up to the first mark", size)
	}
	for range 10 * increaseDivisor {
		w.NoteResult(false, w.GetPosition(), 3)
	}
	if size := fillWindow(&w, 3); size != 760 {
		t.Errorf("the size after unmarked results is %d, expected 760", size)
	}
	if size := fillWindow(&w, 2+Interval); size != 1520 {
		t.Errorf("the size after an interval without a mark is %d, expected 1520", size)
	}
	if size := fillWindow(&w, time.Hour); size != maxWindowSize {
		t.Errorf("the size after an hour is %d, expected %d", size, maxWindowSize)
	}
}
