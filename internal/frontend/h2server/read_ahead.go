package h2server

// Flow control keeps a slow handler's backlog with the caller, where its timeouts run unseen. A handler can therefore let
// its stream's window grow, which shows the age of the backlog. If the window fills too, the caller's bytes may have waited since then.

import (
	"context"
	"time"

	"github.com/gammazero/deque"
)

const (
	// maxReadAheadWindowBytes exceeds what a closed loop of about 40,000 small operations keeps in flight.
	maxReadAheadWindowBytes = 4 << 20
	readAheadChunkBytes     = 16 << 10
)

type readAheadChunk struct {
	data   []byte
	sentAt time.Time
}

// readAhead has the unread bytes of a request that exceed streamWindowBytes.
type readAhead struct {
	isEnabled bool
	// extraWindowBytes is added to streamWindowBytes.
	extraWindowBytes int
	chunks           deque.Deque[readAheadChunk]
	unreadBytes      int
	// fullSince is when the window filled and could not grow. It is zero once the window is nearly empty, because a caller with a backlog refills it.
	fullSince time.Time
}

func (s *stream) getWindowBytes() int { return streamWindowBytes + s.readAhead.extraWindowBytes }

func (s *stream) countUnreadBytes() int { return s.body.Len() + s.readAhead.unreadBytes }

// measureReadAheadBytes includes the granted window, so that the bytes which arrive in it cannot be refused.
func (s *stream) measureReadAheadBytes() int {
	if s.isClosed {
		return 0
	}
	return max(s.receiveWindow+s.countUnreadBytes()-streamWindowBytes, 0)
}

// bufferBody takes the bytes of a request that an http.Handler reads.
func (s *stream) bufferBody(data []byte, now time.Time) {
	ahead := &s.readAhead
	if ahead.unreadBytes == 0 && s.body.Len()+len(data) <= streamWindowBytes {
		s.appendToBody(data, now)
	} else {
		ahead.appendBytes(data, now)
	}
	windowBytes, unreadBytes := s.getWindowBytes(), s.countUnreadBytes()
	switch {
	case !ahead.isEnabled || unreadBytes < windowBytes/2:
	case windowBytes < maxReadAheadWindowBytes && s.connection.streamMeter.Account.CanReadAhead(windowBytes):
		ahead.extraWindowBytes, ahead.fullSince = ahead.extraWindowBytes+windowBytes, time.Time{}
	case ahead.fullSince.IsZero() && unreadBytes >= windowBytes/4*3:
		ahead.fullSince = now
	}
}

func (s *stream) appendToBody(data []byte, now time.Time) {
	s.body.Write(data)
	s.arrivals.addBytes(len(data), now)
}

func (a *readAhead) appendBytes(data []byte, sentAt time.Time) {
	if !a.fullSince.IsZero() {
		sentAt = a.fullSince
	}
	for a.unreadBytes += len(data); len(data) > 0; {
		if a.chunks.Len() == 0 || len(a.chunks.Back().data) == readAheadChunkBytes {
			a.chunks.PushBack(readAheadChunk{make([]byte, 0, readAheadChunkBytes), sentAt})
		}
		last := a.chunks.PopBack()
		count := min(len(data), readAheadChunkBytes-len(last.data))
		last.data, data = append(last.data, data[:count]...), data[count:]
		a.chunks.PushBack(last)
	}
}

// refillBody follows a read, and leaves the body empty only if no byte is unread. It moves chunks as late as possible,
// so that their wait, which SetReadAhead reports, is not counted again in their arrival time.
func (s *stream) refillBody() {
	ahead := &s.readAhead
	for ahead.chunks.Len() > 0 && s.body.Len() < readAheadChunkBytes {
		chunk := ahead.chunks.PopFront()
		ahead.unreadBytes -= len(chunk.data)
		s.appendToBody(chunk.data, time.Now())
	}
	if s.countUnreadBytes() < s.getWindowBytes()/8 {
		ahead.fullSince = time.Time{}
	}
	if s.body.Len() == 0 || !ahead.isEnabled {
		ahead.extraWindowBytes, ahead.fullSince = 0, time.Time{}
	}
}

// SetReadAhead sets whether the window of the request with ctx may grow. It returns how long the unread bytes beyond
// the usual window may have waited, or 0 without such bytes. It takes the mutex.
func SetReadAhead(ctx context.Context, isEnabled bool) (backlogDelay time.Duration) {
	s := getStream(ctx)
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	ahead := &s.readAhead
	if ahead.isEnabled = isEnabled; !ahead.fullSince.IsZero() {
		backlogDelay = time.Since(ahead.fullSince)
	}
	if ahead.chunks.Len() > 0 {
		backlogDelay = max(backlogDelay, time.Since(ahead.chunks.Front().sentAt))
	}
	return backlogDelay
}
