package engine

// An iteration starts a bounded number of requests, so peers are answered promptly at any load.
// The remainder waits in a queue that serves the clients in turn; see package admission.

import (
	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// The queue takes minQueuedIterations even if the node has been idle, which covers the largest BatchGet.
	minQueuedIterations = 10
	// maxQueueWeight bounds its memory.
	maxQueueWeight = 64 << 10
	// bodyChunkBytes is the unit in which the bodies of queued requests are allocated.
	bodyChunkBytes = 64 << 10
	// congestedBit marks the ticket of a request that has waited, while its shard holds it.
	congestedBit Ticket = 1 << 63
)

// ClientID names the connection that a request arrived on.
type ClientID = admission.FlowID

// Request is a validated client request.
type Request struct {
	// Ticket is below 2^62.
	Ticket  Ticket
	Client  ClientID
	Shard   quorum.ShardID
	KeyHash uint64
	// Body is the encoded command.
	Body []byte
}

type requestQueue struct {
	admission.Queue[Request]
	// startedWeight is counted since SetTime.
	startedWeight int
	throughput    admission.Throughput
	bodyChunk     []byte
}

// Submit starts request, now or in a later iteration. Host.Respond is called exactly once for its ticket.
func (e *Engine) Submit(request Request) {
	q, now := &e.queue, e.now.Monotonic
	e.finishPrefetches()
	switch {
	case q.IsEmpty() && q.startedWeight < e.options.MaxIterationWeight:
		q.startedWeight += request.getWeight()
		e.routeRequest(&request)
	case !q.HasShare(request.Client, e.getQueueLimit()):
		e.scratch.result = buildExhausted(command.RefusalQueueFull, command.QueueFullMessage)
		e.host.Respond(request.Ticket, &e.scratch.result)
	default:
		if cap(q.bodyChunk)-len(q.bodyChunk) < len(request.Body) {
			q.bodyChunk = make([]byte, 0, max(bodyChunkBytes, len(request.Body)))
		}
		q.bodyChunk = append(q.bodyChunk, request.Body...)
		request.Body = q.bodyChunk[len(q.bodyChunk)-len(request.Body):]
		q.Push(request.Client, request, request.getWeight(), now)
	}
}

// getQueueLimit matters at the onset of an overload, and for clients that ignore the marks.
func (e *Engine) getQueueLimit() int {
	return min(max(e.queue.throughput.GetWeight(admission.OverloadDelay), minQueuedIterations*e.options.MaxIterationWeight), maxQueueWeight)
}

// HasBacklog reports that requests are queued, so that the next iteration should start at once.
func (e *Engine) HasBacklog() bool { return !e.queue.IsEmpty() }

func (e *Engine) startQueuedRequests() {
	q := &e.queue
	for !q.IsEmpty() && q.startedWeight < e.options.MaxIterationWeight {
		requests := e.popRequests()
		for index := range requests {
			e.routeRequest(&requests[index])
		}
		clear(requests)
	}
	if q.startedWeight > 0 {
		q.throughput.AddCompletion(q.startedWeight, e.now.Monotonic)
	}
	if !q.IsEmpty() {
		e.monitor.NoteOverload(e.now.Monotonic)
	}
}

// popRequests returns the next group of requests that this iteration may start, and prefetches their shards.
func (e *Engine) popRequests() []Request {
	q, requests := &e.queue, e.scratch.requests[:0]
	for len(requests) < PrefetchGroupSize && !q.IsEmpty() && q.startedWeight < e.options.MaxIterationWeight {
		request, isCongested := q.Pop(e.now.Monotonic)
		if q.startedWeight += request.getWeight(); isCongested {
			request.Ticket |= congestedBit
		}
		e.PrefetchRequest(request.Shard, command.PeekKind(request.Body).IsRead())
		requests = append(requests, request)
	}
	e.finishPrefetches()
	return requests
}

// respond may be called with one result for several tickets.
func (e *Engine) respond(ticket Ticket, result *command.Result) {
	if ticket&largeWriteBit != 0 {
		ticket = e.finishLargeWrite(ticket, result)
	}
	wasCongested := result.IsCongested
	result.IsCongested = wasCongested || ticket&congestedBit != 0
	e.host.Respond(ticket&^congestedBit, result)
	result.IsCongested = wasCongested
}
