package transport

import (
	"io"
	"sync"
	"sync/atomic"
)

// MaxQueuedBytes bounds the frames that wait to be written on one connection.
const MaxQueuedBytes = 2 * maxFrameBytes

// sendQueue contains encoded frames for one consumer, which takes all of them at once.
// That is the whole batching mechanism: a batch is what arrived during the last write.
type sendQueue struct {
	mutex    sync.Mutex
	nonEmpty sync.Cond
	pending  []byte
	closed   bool
	// pendingBytes mirrors len(pending) for readers that do not lock.
	pendingBytes atomic.Int64

	// The consumer owns the remaining fields.
	batch    []byte
	unread   []byte
	recycler Recycler
}

func newSendQueue() *sendQueue {
	queue := &sendQueue{}
	queue.nonEmpty.L = &queue.mutex
	return queue
}

func (q *sendQueue) pushFrame(payload []byte) bool {
	if len(payload) > maxFrameBytes {
		return false
	}
	checksum := computeChecksum(payload)
	q.mutex.Lock()
	accepted := !q.closed && len(q.pending)+headerBytes+len(payload) <= MaxQueuedBytes
	if accepted {
		q.pending = appendFrame(q.pending, payload, checksum)
		q.pendingBytes.Store(int64(len(q.pending)))
	}
	q.mutex.Unlock()
	q.nonEmpty.Signal()
	return accepted
}

func (q *sendQueue) pushEncoded(frames []byte) {
	q.mutex.Lock()
	if !q.closed {
		q.pending = append(q.pending, frames...)
		q.pendingBytes.Store(int64(len(q.pending)))
	}
	q.mutex.Unlock()
	q.nonEmpty.Signal()
}

// takeBatch waits for frames and returns all of them, valid until the next call.
// It returns nil once the queue is closed.
func (q *sendQueue) takeBatch() []byte {
	spare := q.recycler.Recycle(q.batch)
	q.batch = nil
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.pending) == 0 && !q.closed {
		q.nonEmpty.Wait()
	}
	q.batch, q.pending = q.pending, spare
	q.pendingBytes.Store(0)
	if q.closed {
		q.pending = nil
		return nil
	}
	return q.batch
}

// Read makes the queue the byte stream of a Pipe.
func (q *sendQueue) Read(dst []byte) (int, error) {
	if len(q.unread) == 0 {
		if q.unread = q.takeBatch(); q.unread == nil {
			return 0, io.EOF
		}
	}
	count := copy(dst, q.unread)
	q.unread = q.unread[count:]
	return count, nil
}

// Close discards the pending frames.
func (q *sendQueue) Close() error {
	q.mutex.Lock()
	q.closed, q.pending = true, nil
	q.pendingBytes.Store(0)
	q.mutex.Unlock()
	q.nonEmpty.Signal()
	return nil
}
