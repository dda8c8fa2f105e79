package node

import (
	"sync"

	"bunting.example/wqkv/internal/engine"
	"bunting.example/wqkv/internal/poll"
	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/transport"
)

// Each kind of input has its own bound, so clients cannot starve peers or the disk.
const (
	// Above maxInboxFrameBytes, peer frames are dropped and later retransmitted.
	maxInboxFrameBytes = 32 << 20
	// Above maxInboxRequestCost or maxInboxRequestBytes, requests are refused.
	maxInboxRequestCost  = 16 << 10
	maxInboxRequestBytes = 32 << 20
	// scanCost is the event loop time of a Scan in units of a single-key request.
	scanCost = 64
)

type peerFrame struct {
	from quorum.NodeID
	size int
}

// clientRequest is a validated request. Its body is the next size bytes of a shared buffer.
type clientRequest struct {
	replyTarget
	keyHash uint64
	size    int
	shard   quorum.ShardID
	cost    int32
}

// inputs is the work of one event loop iteration. Payloads are concatenated in order.
type inputs struct {
	// calls needs no limit of its own: each one stands for a waiting caller, a
	// connection or an operation that the engine started.
	calls        []func(*engine.Engine)
	frames       []peerFrame
	frameBytes   []byte
	requests     []clientRequest
	requestBytes []byte
	requestCost  int
}

// inbox is a double buffer: producers copy into one half while the event loop reads the other.
type inbox struct {
	poller  *poll.Poller
	mutex   sync.Mutex
	pending inputs
	closed  bool

	frameRecycler, requestRecycler transport.Recycler
}

func (b *inbox) signalAndUnlock() {
	b.mutex.Unlock()
	b.poller.Wake()
}

func (b *inbox) pushCall(call func(*engine.Engine)) {
	b.mutex.Lock()
	if !b.closed {
		b.pending.calls = append(b.pending.calls, call)
	}
	b.signalAndUnlock()
}

func (b *inbox) pushFrame(from quorum.NodeID, frame []byte) {
	b.mutex.Lock()
	if len(b.pending.frameBytes) < maxInboxFrameBytes {
		b.pending.frames = append(b.pending.frames, peerFrame{from, len(frame)})
		b.pending.frameBytes = append(b.pending.frameBytes, frame...)
	}
	b.signalAndUnlock()
}

// pushRequests queues all of requests, whose bodies are concatenated in bodies, or none.
func (b *inbox) pushRequests(requests []clientRequest, bodies []byte) bool {
	cost := 0
	for index := range requests {
		cost += int(requests[index].cost)
	}
	b.mutex.Lock()
	accepted := !b.closed && b.pending.requestCost < maxInboxRequestCost && len(b.pending.requestBytes) < maxInboxRequestBytes
	if accepted {
		b.pending.requests = append(b.pending.requests, requests...)
		b.pending.requestBytes = append(b.pending.requestBytes, bodies...)
		b.pending.requestCost += cost
	}
	b.signalAndUnlock()
	return accepted
}

// exchangeInputs swaps the processed batch for the pending
// inputs. It returns false once the inbox is closed.
func (b *inbox) exchangeInputs(batch *inputs) bool {
	clear(batch.calls)
	clear(batch.requests)
	empty := inputs{
		calls:        batch.calls[:0],
		frames:       batch.frames[:0],
		frameBytes:   b.frameRecycler.Recycle(batch.frameBytes),
		requests:     batch.requests[:0],
		requestBytes: b.requestRecycler.Recycle(batch.requestBytes),
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	*batch, b.pending = b.pending, empty
	return !b.closed
}

func (b *inbox) close() {
	b.mutex.Lock()
	b.closed = true
	b.signalAndUnlock()
}
