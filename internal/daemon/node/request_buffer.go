package node

import (
	"slices"
	"sync"
	"time"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/transport"
)

// These limits bound what other goroutines add while the event loop is stalled.
const (
	maxBufferedRequests     = 32 << 10
	maxBufferedRequestBytes = 32 << 20
	// begunWorkBufferFactor multiplies both for a batch with credits, which new requests must not keep out.
	begunWorkBufferFactor = 2
)

// clientRequest is a validated request. Its body is the next size bytes of a shared buffer.
type clientRequest struct {
	replyTarget
	client  engine.ClientID
	keyHash uint64
	size    int
	shard   quorum.ShardID
	// timeout is the time that the caller had left when it sent the request, or 0.
	timeout time.Duration
}

type requestBatch struct {
	requests []clientRequest
	bodies   []byte
}

// requestBuffer is a double buffer: sessions fill one half while the event loop passes the other to the engine.
type requestBuffer struct {
	mutex   sync.Mutex
	filling requestBatch

	// The event loop owns the rest.
	draining requestBatch
	recycler transport.Recycler
}

// pushRequests adds all of requests, whose bodies are concatenated in bodies, or none.
func (b *requestBuffer) pushRequests(requests []clientRequest, bodies []byte) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isFull(1) && (b.isFull(begunWorkBufferFactor) || !slices.ContainsFunc(requests, isBegunWork)) {
		return false
	}
	b.filling = requestBatch{append(b.filling.requests, requests...), append(b.filling.bodies, bodies...)}
	return true
}

// isFull reports whether the buffer has reached factor times its limits.
func (b *requestBuffer) isFull(factor int) bool {
	return len(b.filling.requests) >= factor*maxBufferedRequests || len(b.filling.bodies) >= factor*maxBufferedRequestBytes
}

func isBegunWork(request clientRequest) bool { return request.kind.IsBegunWork() }

// drainRequests passes every request to submit, which borrows it, and its shard to prefetch a few requests earlier.
func (b *requestBuffer) drainRequests(prefetch func(shard quorum.ShardID, isRead bool), submit func(request *clientRequest, body []byte)) {
	clear(b.draining.requests)
	empty := requestBatch{b.draining.requests[:0], b.recycler.Recycle(b.draining.bodies)}
	b.mutex.Lock()
	b.draining, b.filling = b.filling, empty
	b.mutex.Unlock()
	bodies := b.draining.bodies
	for group := range slices.Chunk(b.draining.requests, engine.PrefetchGroupSize) {
		for index := range group {
			prefetch(group[index].shard, group[index].kind.IsRead())
		}
		for index := range group {
			request := &group[index]
			submit(request, bodies[:request.size:request.size])
			bodies = bodies[request.size:]
		}
	}
}

func (b *requestBuffer) isEmpty() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.filling.requests) == 0
}
