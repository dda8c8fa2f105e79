package node

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/transport"
)

// An iteration takes a bounded number of requests, so peers are answered promptly at any
// load and an overloaded node is not judged slow or down. The remainder waits here. The queue
// contains what drains within maxBurstDelay, and once a backlog has persisted, within maxOverloadDelay.
// Requests are refused on arrival, before any work is spent on them. journal/overload.md has the measurements.
const (
	maxIterationCost = 1024
	maxQueueCost     = 32 << 10
	maxQueueBytes    = 32 << 20
	// Credits have this limit alone. To refuse one saves no work, since it is sent again, and its caller stays in flight meanwhile.
	maxCreditQueueCost = 2 * maxQueueCost
	// scanCost is the event loop time of a Scan in units of a single-key request.
	scanCost = 64

	// initialIterationDuration is the estimate for a full iteration when a backlog begins.
	initialIterationDuration = 3 * time.Millisecond

	maxBurstDelay    = 150 * time.Millisecond
	maxOverloadDelay = 30 * time.Millisecond
	// An overload begins with a backlog of this duration, and ends after as long without one.
	overloadThreshold = 250 * time.Millisecond
)

// clientRequest is a validated request. Its body is the next size bytes of a shared buffer.
type clientRequest struct {
	replyTarget
	keyHash uint64
	size    int
	shard   quorum.ShardID
	cost    int32
}

func (r clientRequest) isSheddable() bool { return r.kind != command.Credit }

type requestBuffer struct {
	requests []clientRequest
	bodies   []byte
}

// requestQueue is a double buffer: sessions fill one half while the event loop drains the other.
type requestQueue struct {
	mutex   sync.Mutex
	filling requestBuffer
	// queuedCost covers both halves.
	queuedCost int
	// costLimit applies in addition to maxQueueCost, unless it is zero.
	costLimit int

	// The event loop owns the rest. remaining is the end of draining.
	draining, remaining requestBuffer
	recycler            transport.Recycler
	// backlogSince is zero unless the last iteration left requests behind.
	backlogSince, drainedAt, overloadEndAt time.Duration
	// iterationDuration is a moving average over the iterations of the backlog.
	iterationDuration time.Duration
}

// pushRequests queues all of requests, whose bodies are concatenated in bodies, or none.
func (q *requestQueue) pushRequests(requests []clientRequest, bodies []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isFull := q.queuedCost >= maxQueueCost || q.costLimit > 0 && q.queuedCost >= q.costLimit
	if isFull && (q.queuedCost >= maxCreditQueueCost || slices.ContainsFunc(requests, clientRequest.isSheddable)) || len(q.filling.bodies) >= maxQueueBytes {
		return false
	}
	for index := range requests {
		q.queuedCost += int(requests[index].cost)
	}
	q.filling.requests = append(q.filling.requests, requests...)
	q.filling.bodies = append(q.filling.bodies, bodies...)
	return true
}

// drainRequests passes one iteration's requests to submit, which borrows them, and reports whether more are queued.
func (q *requestQueue) drainRequests(now time.Duration, submit func(request *clientRequest, body []byte)) (hasBacklog bool) {
	cost := 0
	for cost < maxIterationCost && (len(q.remaining.requests) > 0 || q.swapBuffers()) {
		request := &q.remaining.requests[0]
		submit(request, q.remaining.bodies[:request.size:request.size])
		q.remaining = requestBuffer{q.remaining.requests[1:], q.remaining.bodies[request.size:]}
		cost += int(request.cost)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.queuedCost -= cost
	hasBacklog = cost >= maxIterationCost && q.queuedCost > 0
	q.updateLimit(hasBacklog, now)
	return hasBacklog
}

func (q *requestQueue) updateLimit(hasBacklog bool, now time.Duration) {
	if q.backlogSince != 0 {
		// Clipping keeps one pause of the process from passing for the rate at which the queue drains.
		average := cmp.Or(q.iterationDuration, initialIterationDuration)
		q.iterationDuration = (7*average + min(now-q.drainedAt, 2*average)) / 8
	}
	q.drainedAt = now
	if !hasBacklog {
		q.backlogSince = 0
	} else if q.backlogSince = cmp.Or(q.backlogSince, now); now-q.backlogSince > overloadThreshold || now < q.overloadEndAt {
		q.overloadEndAt = now + overloadThreshold
	}
	delay := maxBurstDelay
	if now < q.overloadEndAt {
		delay = maxOverloadDelay
	} else if !hasBacklog {
		q.iterationDuration = 0
	}
	if q.costLimit = 0; q.iterationDuration > 0 {
		q.costLimit = maxIterationCost * max(int(delay/q.iterationDuration), 2)
	}
}

func (q *requestQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queuedCost == 0
}

// isOverloaded reports a backlog that has persisted. Only the event loop calls it.
func (q *requestQueue) isOverloaded() bool { return q.drainedAt < q.overloadEndAt }

// swapBuffers replaces the drained half, and reports whether the other contains any request.
func (q *requestQueue) swapBuffers() bool {
	clear(q.draining.requests)
	empty := requestBuffer{q.draining.requests[:0], q.recycler.Recycle(q.draining.bodies)}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.draining, q.filling = q.filling, empty
	q.remaining = q.draining
	return len(q.remaining.requests) > 0
}
