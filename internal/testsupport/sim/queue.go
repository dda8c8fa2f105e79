package sim

import "time"

// event is a callback or, if run is nil, the arrival of a frame.
type event struct {
	at time.Duration
	// sequence orders the events of one instant.
	sequence uint64
	run      func()
	frame    *frame
}

func (e *event) isBefore(other *event) bool {
	return e.at < other.at || e.at == other.at && e.sequence < other.sequence
}

// eventQueue is a binary min-heap. container/heap would allocate for every event.
type eventQueue struct {
	events       []event
	lastSequence uint64
}

func (q *eventQueue) push(added event) {
	q.lastSequence++
	added.sequence = q.lastSequence
	index := len(q.events)
	q.events = append(q.events, added)
	for ; index > 0 && added.isBefore(&q.events[(index-1)/2]); index = (index - 1) / 2 {
		q.events[index] = q.events[(index-1)/2]
	}
	q.events[index] = added
}

func (q *eventQueue) pop() event {
	count := len(q.events) - 1
	first, moved, index := q.events[0], q.events[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && q.events[child+1].isBefore(&q.events[child]) {
			child++
		}
		if !q.events[child].isBefore(&moved) {
			break
		}
		q.events[index], index = q.events[child], child
	}
	q.events[index] = moved
	q.events = q.events[:count]
	return first
}
