package admission

import (
	"slices"
	"testing"
	"time"
)

func TestQueueLimitFollowsTheThroughputButNotAStall(t *testing.T) {
	var throughput Throughput
	var now time.Duration
	complete := func(countPerMillisecond int, duration time.Duration) int {
		for end := now + duration; now < end; now += time.Millisecond {
			throughput.AddCompletion(countPerMillisecond, now)
		}
		return throughput.GetWeight(BurstDelay)
	}
	if limit := complete(100, time.Second); limit != 60000 {
		t.Errorf("the limit is %d, expected the 60000 completions of six intervals", limit)
	}
	now += time.Second
	if limit := complete(100, time.Millisecond); limit != 60000 {
		t.Errorf("the limit after a stall is %d, expected 60000", limit)
	}
	if limit := complete(10, 2*time.Second); limit != 6000 {
		t.Errorf("the limit at a tenth of the throughput is %d, expected 6000", limit)
	}
}

func TestFlowsAreServedInTurnAndMarkedByTheirOwnWait(t *testing.T) {
	var queue Queue[string]
	for _, item := range []string{"a0", "a1", "a2", "a3"} {
		queue.Push(1, item, 1, 0)
	}
	queue.Pop(TargetDelay)
	queue.Push(2, "b1", 5, TargetDelay)
	if !queue.HasShare(2, 9) || queue.HasShare(2, 8) || !queue.HasShare(3, 1) {
		t.Error("expected a share for flow 2 only below the limit, and one for the empty flow 3 above it")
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
	if len(queue.flows) > 0 {
		t.Errorf("the empty queue keeps %d flows", len(queue.flows))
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
	for range 10 * 28 {
		w.NoteResult(false, w.GetPosition(), 3)
	}
	if size := fillWindow(&w, 3); size != 760 {
		t.Errorf("the size after unmarked results is %d, expected 760", size)
	}
	if size := fillWindow(&w, 2+reopenDelay); size != 1520 {
		t.Errorf("the size after reopenDelay without a mark is %d, expected 1520", size)
	}
	if size := fillWindow(&w, time.Hour); size != maxWindowSize {
		t.Errorf("the size after an hour is %d, expected %d", size, maxWindowSize)
	}
}
