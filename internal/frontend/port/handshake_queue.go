package port

// A handshake costs a key exchange and a signature. If thousands share the CPUs, all of them outlast their callers' timeouts,
// those callers dial again, and the server never recovers. So one runs per CPU, and the newest goes first: its caller still waits.

import (
	"container/list"
	"errors"
	"runtime"
	"sync"
	"time"
)

// queuedHandshakeCheckInterval bounds the time for which an abandoned handshake keeps its socket.
const queuedHandshakeCheckInterval = time.Second

var errHandshakeAbandoned = errors.New("the handshake waited for CPU time until its caller closed the connection or it timed out")

// handshakeQueue admits the computation between a ClientHello and the server's reply. No slot is held while a socket blocks.
type handshakeQueue struct {
	mutex         sync.Mutex
	freeSlotCount int       // 0 while waiters is not empty
	waiters       list.List // of chan struct{}, which is closed to pass on a slot; the newest is last
}

// acquire returns true with a slot, which the caller releases, or false once isAbandoned is true.
func (q *handshakeQueue) acquire(isAbandoned func() bool) bool {
	granted := make(chan struct{})
	q.mutex.Lock()
	waiter := q.waiters.PushBack(granted)
	q.grantSlots()
	q.mutex.Unlock()
	for {
		select {
		case <-granted:
			// Without this, each holder would pass its CPU straight to the next, ahead of the requests and of newer handshakes.
			runtime.Gosched()
		case <-time.After(queuedHandshakeCheckInterval):
		}
		mustLeave := isAbandoned()
		q.mutex.Lock()
		hasSlot := isClosed(granted)
		if mustLeave {
			q.waiters.Remove(waiter)
		}
		q.mutex.Unlock()
		if hasSlot && mustLeave {
			q.release()
		}
		if hasSlot || mustLeave {
			return !mustLeave
		}
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func (q *handshakeQueue) release() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.freeSlotCount++
	q.grantSlots()
}

func (q *handshakeQueue) grantSlots() {
	for ; q.freeSlotCount > 0 && q.waiters.Len() > 0; q.freeSlotCount-- {
		close(q.waiters.Remove(q.waiters.Back()).(chan struct{}))
	}
}
