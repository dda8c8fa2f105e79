package engine

// An iteration starts a bounded weight of requests, so peers are answered promptly at any load.
// The remainder waits in a queue for each class, which serves its flows in turn; see package admission.
//
// Invariants:
//   - Begun work starts before new work, and only begun work counts toward its limit. Every debit needs a credit,
//     so a node that treated them alike would debit faster than the cluster credits.
//   - No class starves: each leaves a share of the iteration to the later ones.
//   - A client's request starts within maxQueueDelay, and with most of its caller's time left, or is refused.
//
// journal/k330-debits-starve-credits.md has the measurements.

import (
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// A queue takes minQueuedIterations unless it is overloaded, which covers the largest BatchGet at a node that has been idle.
	minQueuedIterations = 10
	// An overloaded one takes minOverloadIterations. On a starved node a shorter queue would leave the iterations partly empty.
	minOverloadIterations = 2
	// maxQueueWeight bounds its memory.
	maxQueueWeight = 64 << 10
	// A client's request waits for at most maxQueueDelay, and for 1/queueTimeoutDivisor of its timeout.
	maxQueueDelay       = 300 * time.Millisecond
	queueTimeoutDivisor = 4
	// A class leaves 1/reservedShareDivisor of the iteration's remaining weight to the later classes, if they have requests.
	reservedShareDivisor = 4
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
	// Deadline is the monotonic time at which the caller stops waiting, or 0. Begun work ignores it.
	Deadline time.Duration
	// Body is the encoded command.
	Body []byte
}

// requestClass is in the order of priority.
type requestClass uint8

const (
	// classBegun has the credits and the other steps of payments, which nodes send for writes that they have admitted.
	classBegun requestClass = iota
	// classClosing has the Captures and Voids. They finish holds, but callers can send any number of them.
	classClosing
	classNew
	classCount
)

func selectClass(kind command.Kind) requestClass {
	switch {
	case kind.IsBegunWork():
		return classBegun
	case kind.IsClosing():
		return classClosing
	}
	return classNew
}

type queuedRequest struct {
	Request
	weight   int
	queuedAt time.Duration
}

type classQueue struct {
	admission.Queue[queuedRequest]
	throughput admission.Throughput
	// overloadedUntil follows the last request that has waited too long, or that was refused before this time.
	overloadedUntil time.Duration
}

type requestQueue struct {
	classes [classCount]classQueue
	// queuedCount is the number of requests in classes.
	queuedCount int
	// startedWeight is counted since SetTime.
	startedWeight int
	limit         iterationLimit
	bodyChunk     []byte
}

// Submit starts request, now or in a later iteration. Host.Respond is called exactly once for its ticket.
func (e *Engine) Submit(request Request) {
	q, now := &e.queue, e.now.Monotonic
	e.finishPrefetches()
	class := selectClass(command.PeekKind(request.Body))
	queue := &q.classes[class]
	if class == classBegun {
		request.Deadline = 0
	} else {
		q.limit.noteRequest(request.Deadline, now)
	}
	switch {
	case q.queuedCount == 0 && q.startedWeight < q.limit.weight:
		weight := request.getWeight()
		q.startedWeight += weight + request.getCausedWeight()
		queue.throughput.AddCompletion(weight, now)
		e.routeRequest(&request)
	case !queue.HasShare(request.Client, e.getQueueLimit(class)):
		if now < queue.overloadedUntil {
			queue.overloadedUntil = now + admission.BurstDelay
		}
		e.refuseForOverload(request.Ticket)
	default:
		weight := request.getWeight()
		request.Body = q.copyBody(request.Body)
		queue.Quantum = writeWeight
		queue.Push(request.Client, queuedRequest{request, weight, now}, weight, now)
		q.queuedCount++
	}
}

func (q *requestQueue) copyBody(body []byte) []byte {
	if cap(q.bodyChunk)-len(q.bodyChunk) < len(body) {
		q.bodyChunk = make([]byte, 0, max(bodyChunkBytes, len(body)))
	}
	q.bodyChunk = append(q.bodyChunk, body...)
	return q.bodyChunk[len(q.bodyChunk)-len(body):]
}

func (e *Engine) refuseForOverload(ticket Ticket) {
	e.scratch.result = buildExhausted(command.RefusalQueueFull, command.QueueFullMessage)
	e.respond(ticket, &e.scratch.result)
}

// getQueueLimit matters at the onset of an overload, and for clients that ignore the marks.
func (e *Engine) getQueueLimit(class requestClass) int {
	queue := &e.queue.classes[class]
	delay, minWeight := admission.OverloadDelay, minQueuedIterations*e.options.MaxIterationWeight
	switch {
	case class == classBegun: // a refusal saves nothing, since its sender must repeat it
		delay = admission.BurstDelay
	case e.now.Monotonic < queue.overloadedUntil:
		minWeight = minOverloadIterations * e.queue.limit.weight
	}
	return min(max(queue.throughput.GetWeight(delay), minWeight), maxQueueWeight)
}

// HasBacklog reports that requests are queued, so that the next iteration should start at once.
func (e *Engine) HasBacklog() bool { return e.queue.queuedCount > 0 }

func (e *Engine) startQueuedRequests() {
	q, maxWeight := &e.queue, e.queue.limit.weight
	if !e.HasBacklog() {
		return
	}
	for class := range classCount {
		e.startClass(class, maxWeight-q.computeReservedWeight(class, maxWeight))
	}
	for class := range classCount { // the later classes may not have used their share
		e.startClass(class, maxWeight)
	}
	if e.HasBacklog() {
		e.monitor.NoteOverload(e.now.Monotonic)
	}
}

// computeReservedWeight returns the part of maxWeight that class must leave to the later ones.
func (q *requestQueue) computeReservedWeight(class requestClass, maxWeight int) int {
	for later := class + 1; later < classCount; later++ {
		if !q.classes[later].IsEmpty() {
			return max(maxWeight-q.startedWeight, 0) / reservedShareDivisor
		}
	}
	return 0
}

// startClass starts requests of class until the iteration has started maxWeight.
func (e *Engine) startClass(class requestClass, maxWeight int) {
	for !e.queue.classes[class].IsEmpty() && e.queue.startedWeight < maxWeight {
		requests := e.popRequests(class, maxWeight)
		for index := range requests {
			e.routeRequest(&requests[index])
		}
		clear(requests)
	}
}

// popRequests returns the next group of requests that this iteration may start, and prefetches their shards.
// It refuses those that have waited too long.
func (e *Engine) popRequests(class requestClass, maxWeight int) []Request {
	q, requests, now := &e.queue, e.scratch.requests[:0], e.now.Monotonic
	queue := &q.classes[class]
	for len(requests) < PrefetchGroupSize && !queue.IsEmpty() && q.startedWeight < maxWeight {
		queued, isCongested := queue.Pop(now)
		q.queuedCount--
		isExpired := class != classBegun && queued.isExpired(now)
		if isExpired || now-queued.queuedAt > admission.OverloadDelay {
			queue.overloadedUntil = now + admission.BurstDelay
		}
		if isExpired {
			e.refuseForOverload(queued.Ticket)
			continue
		}
		if isCongested {
			queued.Ticket |= congestedBit
		}
		q.startedWeight += queued.weight + queued.getCausedWeight()
		queue.throughput.AddCompletion(queued.weight, now)
		e.PrefetchRequest(queued.Shard, command.PeekKind(queued.Body).IsRead())
		requests = append(requests, queued.Request)
	}
	e.finishPrefetches()
	return requests
}

func (r *queuedRequest) isExpired(now time.Duration) bool {
	return now-r.queuedAt > maxQueueDelay || r.exceedsTimeoutShare(now)
}

// exceedsTimeoutShare reports that r has waited so long that it might finish after its caller's deadline.
func (r *queuedRequest) exceedsTimeoutShare(now time.Duration) bool {
	return r.Deadline != 0 && now-r.queuedAt > (r.Deadline-r.queuedAt)/queueTimeoutDivisor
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
