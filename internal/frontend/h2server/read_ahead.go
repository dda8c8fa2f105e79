package h2server

import (
	"bytes"
	"io"
	"sync"
	"time"

	"bunting.example/wqkv/internal/base/bufferlimit"
)

const (
	// A read of minReadAheadBytes suggests that more input waits. It is below the size of a TLS record.
	minReadAheadBytes = 8 << 10
	// readAheadChunkBytes is the size of one read from the socket.
	readAheadChunkBytes = 64 << 10
	// After a small read, the next waits for 1/readPauseDivisor of the backlog's age. Dating each packet of many connections would cost more than refusing it.
	readPauseDivisor = 8
	maxReadPause     = 40 * time.Millisecond
)

var readAheadChunks = sync.Pool{New: func() any { return new([readAheadChunkBytes]byte) }}

// inputReader reads a connection's socket, and dates the input. While unary calls arrive in large batches,
// another goroutine reads ahead. Otherwise a read costs no switch of goroutines.
type inputReader struct {
	source io.Reader
	// permit is released before each read.
	permit *IntakePermit

	// The connection's reading goroutine owns these fields. latest describes the result of its last Read.
	latest unreadInput
	// hasStartedCall and isLargeRead apply to that result too.
	hasStartedCall, isLargeRead bool

	mutex sync.Mutex
	// changed signals any change of the fields below.
	changed  sync.Cond
	unread   bytes.Buffer
	arrivals bodyArrivals
	// meter has the capacity of unread, and the chunk of readAhead.
	meter bufferlimit.Meter
	// isReadingAhead means that only readAhead may read source.
	isReadingAhead, isLimited, isClosed bool
	// err follows the bytes of unread.
	err error
}

func (r *inputReader) Read(buffer []byte) (count int, err error) {
	if r.latest.sizeBytes > 0 {
		yieldIfBehind(r.latest.arrivedAt, time.Now())
	}
	r.permit.Release()
	count, isDirect, err := r.takeUnread(buffer)
	if isDirect {
		count, err = r.source.Read(buffer)
		r.latest = unreadInput{arrivedAt: time.Now()}
	}
	r.hasStartedCall, r.isLargeRead = false, count >= minReadAheadBytes
	return count, err
}

// takeUnread waits for input from readAhead, or reports that the caller must read source itself.
func (r *inputReader) takeUnread(buffer []byte) (count int, isDirect bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasStartedCall && r.isLargeRead && !r.isReadingAhead && r.err == nil && r.canGrow() {
		r.isReadingAhead = true
		go r.readAhead()
	}
	for r.unread.Len() == 0 && r.isReadingAhead {
		r.changed.Wait()
	}
	if r.unread.Len() == 0 {
		return 0, r.err == nil, r.err
	}
	// All bytes of a result have one time of arrival.
	count = copy(buffer, r.unread.Next(min(len(buffer), r.arrivals.countOldestBytes())))
	r.arrivals.removeBytes(count)
	r.latest = unreadInput{arrivedAt: r.arrivals.lastReadArrivedAt, sizeBytes: r.unread.Len(), isLimited: r.isLimited}
	if r.unread.Len() == 0 && (!r.isReadingAhead || r.isLimited) {
		r.unread = bytes.Buffer{}
		r.updateCharge()
	}
	r.changed.Broadcast()
	return count, false, nil
}

// canGrow requires the mutex.
func (r *inputReader) canGrow() bool {
	return canReadAhead(&r.unread, readAheadChunkBytes, r.meter.Account)
}

// canReadAhead reports whether unread may take addedBytes more. That can double its capacity.
func canReadAhead(unread *bytes.Buffer, addedBytes int, account *bufferlimit.Account) bool {
	return unread.Len() < maxReadAheadBytes && account.HasSpareCapacityFor(unread.Cap()+2*addedBytes)
}

// updateCharge requires the mutex.
func (r *inputReader) updateCharge() {
	sizeBytes := r.unread.Cap()
	if r.isReadingAhead {
		sizeBytes += readAheadChunkBytes
	}
	if !r.isClosed {
		r.meter.Add(sizeBytes - r.meter.GetBytes())
	}
}

// readAhead returns once the reading goroutine has caught up, or the connection has ended.
func (r *inputReader) readAhead() {
	chunk := readAheadChunks.Get().(*[readAheadChunkBytes]byte)
	defer readAheadChunks.Put(chunk)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for pause := time.Duration(0); r.isReadingAhead; {
		r.updateCharge()
		r.mutex.Unlock()
		time.Sleep(pause)
		count, err := r.source.Read(chunk[:])
		now := time.Now()
		r.mutex.Lock()
		hasCaughtUp := r.unread.Len() == 0 && count < minReadAheadBytes
		r.unread.Write(chunk[:count])
		if count > 0 {
			r.arrivals.addBytes(count, now)
		}
		pause = 0
		if count > 0 && count < minReadAheadBytes {
			pause = min(now.Sub(r.arrivals.unread[0].arrivedAt)/readPauseDivisor, maxReadPause)
		}
		r.updateCharge()
		r.changed.Broadcast()
		for err == nil && !r.isClosed && r.unread.Len() > 0 && !r.canGrow() {
			r.isLimited = true
			r.changed.Wait()
		}
		r.isLimited, r.err = false, err
		r.isReadingAhead = err == nil && !r.isClosed && !hasCaughtUp && r.canGrow()
	}
	if r.unread.Len() == 0 {
		r.unread = bytes.Buffer{}
	}
	r.updateCharge()
	r.changed.Broadcast()
}

// close follows the last Read. A readAhead that waits for the socket ends when that is closed.
func (r *inputReader) close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	r.meter.Clear()
	r.changed.Broadcast()
}
