// Package admission decides which requests wait and which are refused when there are more than can be served.
// It reads no clock and is not safe for concurrent use.
//
// A node and a router each keep a Queue. The node starts a bounded number of requests per iteration, and marks
// the results of those that waited as congested. Marks shrink the router's Window for the shard, so the
// excess waits in the router and is refused there, where that costs the cluster nothing.
// journal/admission.md has the measurements.
package admission

import (
	"time"

	"github.com/gammazero/deque"
)

// TargetDelay is the wait above which a request is congested. A lower one takes scheduling delays for overload.
const TargetDelay = 25 * time.Millisecond

// maxLightFlowWeight bounds what each flow may add to a full Queue.
const maxLightFlowWeight = 32

// FlowID names the requests of one caller. A Queue keeps their order, and serves the flows in turn.
type FlowID uint64

// Queue is a fair queue. The zero Queue is empty.
type Queue[Item any] struct {
	// Quantum is the weight that a flow is served per turn. If it is 0, a turn is one item of any weight.
	Quantum int
	// flows and rotation have the flows that are not empty.
	flows    map[FlowID]*flow[Item]
	rotation deque.Deque[*flow[Item]]
	weight   int
}

type flow[Item any] struct {
	id      FlowID
	entries deque.Deque[entry[Item]]
	weight  int
	// servedWeight has not been paid for with turns. The flow is passed over while that is a Quantum or more.
	servedWeight int
}

type entry[Item any] struct {
	item     Item
	weight   int
	queuedAt time.Duration
}

// IsEmpty reports whether no item waits.
func (q *Queue[Item]) IsEmpty() bool { return q.weight == 0 }

// GetFlowWeight returns the weight of one flow's waiting items.
func (q *Queue[Item]) GetFlowWeight(id FlowID) int {
	if found := q.flows[id]; found != nil {
		return found.weight
	}
	return 0
}

// HasShare reports whether a flow may add an item, given a limit on the weight of all. A light one within an equal share always may,
// since the others can exceed a limit that has just fallen.
func (q *Queue[Item]) HasShare(id FlowID, limit int) bool {
	flowWeight := q.GetFlowWeight(id)
	return flowWeight == 0 || flowWeight < maxLightFlowWeight && flowWeight*len(q.flows) < limit || HasShare(flowWeight, q.weight, limit)
}

// Push adds item, which has a positive weight.
func (q *Queue[Item]) Push(id FlowID, item Item, weight int, now time.Duration) {
	f := q.flows[id]
	if f == nil {
		if q.flows == nil {
			q.flows = map[FlowID]*flow[Item]{}
		}
		f = &flow[Item]{id: id}
		q.flows[id] = f
		q.rotation.PushBack(f)
	}
	f.entries.PushBack(entry[Item]{item, weight, now})
	f.weight += weight
	q.weight += weight
}

// Pop removes the oldest item of the next flow. The queue must not be empty.
func (q *Queue[Item]) Pop(now time.Duration) (item Item, isCongested bool) {
	f := q.rotation.Front()
	for q.Quantum > 0 && f.servedWeight >= q.Quantum {
		q.endTurn()
		f = q.rotation.Front()
	}
	first := f.entries.PopFront()
	q.weight -= first.weight
	f.weight -= first.weight
	f.servedWeight += first.weight
	switch {
	case f.weight == 0:
		q.rotation.PopFront()
		delete(q.flows, f.id)
	case f.servedWeight >= q.Quantum:
		q.endTurn()
	}
	return first.item, now-first.queuedAt > TargetDelay
}

// endTurn moves the first flow to the end of the rotation.
func (q *Queue[Item]) endTurn() {
	f := q.rotation.PopFront()
	f.servedWeight -= q.Quantum
	q.rotation.PushBack(f)
}
