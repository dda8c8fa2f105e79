package payment

// A replica would allocate about 300 bytes of cold memory for each transfer, and drop them two ticks later.
// So a settled transfer is used again, unless a pointer to it is outside this package. A view shares a transfer
// for good, and the leader's delivery borrows it.

import (
	"sync"

	"bunting.example/wqkv/internal/base/prefetch"
)

// maxPooledKeyBytes keeps the pool from holding the buffers of unusually long keys.
const maxPooledKeyBytes = 512

var transferPool = sync.Pool{New: func() any { return new(Transfer) }}

// allocateTransfer returns a transfer whose fields are zero, except for the capacity of its keyBuffer.
func allocateTransfer() *Transfer { return transferPool.Get().(*Transfer) }

// share precedes each use of t outside this package. t may be nil.
func (t *Transfer) share() *Transfer {
	if t != nil && !t.isShared { // another goroutine may be reading a shared one
		t.isShared = true
	}
	return t
}

// borrow is share for one holder at a time, which may end its use with Return.
func (t *Transfer) borrow() *Transfer {
	if t != nil && !t.isShared {
		t.isBorrowed = true
	}
	return t
}

// Return follows the last use of a result of GetPendingTransfer, and of every other result for the same transfer.
func (t *Transfer) Return() {
	if t.isShared {
		return
	}
	t.isBorrowed = false
	if t.isSettled {
		releaseTransfer(t)
	}
}

// releaseTransfer follows this package's last use of a transfer that is in no outbox.
func releaseTransfer(settled *Transfer) {
	if settled.isShared || cap(settled.keyBuffer) > maxPooledKeyBytes {
		return
	}
	if settled.isBorrowed {
		settled.isSettled = true
		return
	}
	// The next debits follow within microseconds.
	prefetch.Slice(settled.keyBuffer)
	*settled = Transfer{keyBuffer: settled.keyBuffer}
	transferPool.Put(settled)
}
