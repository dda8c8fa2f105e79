// Package admission decides which requests wait and which are refused when there are more than can be served.
// It reads no clock and is not safe for concurrent use.
//
// A node and a router each keep a Queue. The node starts a bounded number of requests per iteration, and marks
// the results of those that waited as congested. Marks shrink the router's Window for the shard, so the
// excess waits in the router and is refused there, where that costs the cluster nothing.
// journal/overload.md has the measurements.
package admission

import (
	"maps"
	"math"
	"time"

	"github.com/gammazero/deque"
)

const (
	// Interval is the period over which a flow's service rate is measured. No burst that drains within it is refused.
	Interval = 100 * time.Millisecond
	// A flow may hold what it is served in maxBurstIntervals at first, and in one once the backlog has persisted.
	maxBurstIntervals = 4
	// TargetDelay is the wait above which a request is congested.
	TargetDelay = 25 * time.Millisecond
)

// FlowID names the requests of one caller. A Queue keeps their order, and serves the flows in turn.
type FlowID uint64

// Queue is a fair queue that bounds the wait of each flow. The zero Queue is empty.
type Queue[Item any] struct {
	flows map[FlowID]*flow[Item]
	// rotation has the flows that are not empty.
	rotation deque.Deque[*flow[Item]]
	weight   int
	// serviceTime is the clock of all other times here, as of clockReadAt. It counts at most maxStep between two
	// items, so that a stall does not pass for overload. Repeated stalls do: each doubles maxStep until the queue is empty.
	serviceTime, clockReadAt, maxStep time.Duration
	sweepAt                           time.Duration
}

type flow[Item any] struct {
	entries deque.Deque[entry[Item]]
	weight  int
	// maxWeight follows servedWeight, which is counted since intervalStart.
	maxWeight, servedWeight int
	intervalStart           time.Duration
	hasDrained              bool
}

type entry[Item any] struct {
	item     Item
	weight   int
	queuedAt time.Duration
}

// IsEmpty reports whether no item waits.
func (q *Queue[Item]) IsEmpty() bool { return q.weight == 0 }

// GetWeight returns the weight of all waiting items.
func (q *Queue[Item]) GetWeight() int { return q.weight }

// GetFlowWeight returns the weight of one flow's waiting items.
func (q *Queue[Item]) GetFlowWeight(id FlowID) int {
	if found := q.flows[id]; found != nil {
		return found.weight
	}
	return 0
}

// IsFull reports whether a further item of the flow would wait for too long.
// Refusing on arrival tells the caller at once, and spends nothing on the request.
func (q *Queue[Item]) IsFull(id FlowID) bool {
	f := q.flows[id]
	return f != nil && f.weight > f.maxWeight
}

// Push adds item, which has a positive weight, whether or not its flow is full.
func (q *Queue[Item]) Push(id FlowID, item Item, weight int, now time.Duration) {
	if q.IsEmpty() {
		q.serviceTime, q.clockReadAt, q.maxStep = q.serviceTime+now-q.clockReadAt, now, TargetDelay
	}
	if q.serviceTime >= q.sweepAt {
		q.sweepAt = q.serviceTime + Interval
		maps.DeleteFunc(q.flows, func(_ FlowID, f *flow[Item]) bool {
			return f.weight == 0 && q.serviceTime-f.intervalStart >= 2*Interval
		})
	}
	f := q.flows[id]
	if f == nil {
		if q.flows == nil {
			q.flows = map[FlowID]*flow[Item]{}
		}
		f = &flow[Item]{maxWeight: math.MaxInt32, intervalStart: q.serviceTime}
		q.flows[id] = f
	}
	if f.weight == 0 {
		q.rotation.PushBack(f)
	}
	f.entries.PushBack(entry[Item]{item, weight, q.serviceTime})
	f.weight += weight
	q.weight += weight
}

// Pop removes the oldest item of the next flow. The queue must not be empty.
func (q *Queue[Item]) Pop(now time.Duration) (item Item, isCongested bool) {
	// Concurrent callers of a router read the clock before they take their turn.
	if step := now - q.clockReadAt; step > 0 {
		if step > q.maxStep {
			step, q.maxStep = q.maxStep, 2*q.maxStep
		}
		q.serviceTime, q.clockReadAt = q.serviceTime+step, now
	}
	f := q.rotation.PopFront()
	first := f.entries.PopFront()
	f.servedWeight += first.weight
	q.weight -= first.weight
	if f.weight -= first.weight; f.weight > 0 {
		q.rotation.PushBack(f)
	} else {
		f.hasDrained = true
	}
	if elapsed := q.serviceTime - f.intervalStart; elapsed >= Interval {
		if f.hasDrained {
			// Lifting the limit at once would admit a whole interval of a continuing overload.
			f.maxWeight += min(f.maxWeight+1, math.MaxInt32-f.maxWeight)
		} else {
			intervalWeight := int(time.Duration(f.servedWeight) * Interval / elapsed)
			f.maxWeight = max(intervalWeight, min(f.maxWeight/4*3, maxBurstIntervals*intervalWeight))
		}
		f.intervalStart, f.servedWeight, f.hasDrained = q.serviceTime, 0, false
	}
	return first.item, q.serviceTime-first.queuedAt > TargetDelay
}
