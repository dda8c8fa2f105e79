package node

import (
	"sync"

	"bunting.example/wqkv/internal/core/coordinator"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/poll"
	"bunting.example/wqkv/internal/network/transport"
)

const (
	// Above maxInboxFrameBytes, peer frames are dropped and later retransmitted.
	maxInboxFrameBytes = 32 << 20
	// A leader sends the entries of members outside its quorum once per tick, which is about 100 iterations of a busy
	// node. The inbox keeps a large buffer for inboxShrinkIterations, so that it does not grow one at every tick.
	inboxShrinkIterations = 256
)

type peerFrame struct {
	from quorum.NodeID
	size int
}

// inputs is the work of one event loop iteration. Payloads are concatenated in order.
type inputs struct {
	// calls needs no limit of its own: each one stands for a waiting caller, a
	// connection or an operation that the engine started.
	calls      []func(*engine.Engine)
	frames     []peerFrame
	frameBytes []byte
}

// inbox is a double buffer: producers copy into one half while the event loop reads the other.
type inbox struct {
	poller  *poll.Poller
	mutex   sync.Mutex
	pending inputs
	closed  bool

	frameRecycler transport.Recycler
	// requests has its own bound, so clients cannot starve peers or the disk.
	requests requestBuffer
	credits  resultBuffer[engine.CreditResult]
	steps    resultBuffer[coordinator.StepResult]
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

func (b *inbox) pushFrame(from quorum.NodeID, frame []byte) bool {
	b.mutex.Lock()
	isAccepted := len(b.pending.frameBytes) < maxInboxFrameBytes
	if isAccepted {
		b.pending.frames = append(b.pending.frames, peerFrame{from, len(frame)})
		b.pending.frameBytes = append(b.pending.frameBytes, frame...)
	}
	b.signalAndUnlock()
	return isAccepted
}

func (b *inbox) pushRequests(requests []clientRequest, bodies []byte) bool {
	defer b.poller.Wake()
	return b.requests.pushRequests(requests, bodies)
}

// exchangeInputs swaps the processed batch for the pending
// inputs. It returns false once the inbox is closed.
func (b *inbox) exchangeInputs(batch *inputs) bool {
	clear(batch.calls)
	empty := inputs{
		calls:      batch.calls[:0],
		frames:     batch.frames[:0],
		frameBytes: b.frameRecycler.RecycleAfter(batch.frameBytes, inboxShrinkIterations),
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
