package h2server

import (
	"context"
	"time"
)

// minArrivalBytes bounds the arrivals of a backlog, whose bytes are bounded.
const minArrivalBytes = 4 << 10

type bodyArrival struct {
	unreadBytes int
	arrivedAt   time.Time
}

// bodyArrivals dates the unread bytes of a connection or of a request's body.
type bodyArrivals struct {
	unread []bodyArrival
	// lastReadArrivedAt belongs to the goroutine that reads the bytes.
	lastReadArrivedAt time.Time
}

func (a *bodyArrivals) addBytes(count int, now time.Time) {
	if last := len(a.unread) - 1; last >= 0 && a.unread[last].unreadBytes < minArrivalBytes {
		count, a.unread = count+a.unread[last].unreadBytes, a.unread[:last]
	}
	a.unread = append(a.unread, bodyArrival{count, now})
}

func (a *bodyArrivals) removeBytes(count int) {
	for count > 0 && len(a.unread) > 0 {
		first := &a.unread[0]
		removedCount := min(count, first.unreadBytes)
		count, first.unreadBytes, a.lastReadArrivedAt = count-removedCount, first.unreadBytes-removedCount, first.arrivedAt
		if first.unreadBytes == 0 {
			a.unread = a.unread[1:]
		}
	}
}

// countOldestBytes requires unread bytes.
func (a *bodyArrivals) countOldestBytes() int { return a.unread[0].unreadBytes }

// ClassifyMessage returns a time by which the bytes read so far had arrived, and the lateness of a message that ends there.
// With a positive timeout, the stream reads ahead until the next call. Without one, flow control stops its caller.
// Only the reader of the body of the request with ctx may call it. It takes the mutex.
func ClassifyMessage(ctx context.Context, timeout time.Duration, now time.Time) (arrivedAt time.Time, lateness Lateness) {
	s := getStream(ctx)
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.readsAhead = timeout > 0
	if !s.readsAhead {
		return s.arrivals.lastReadArrivedAt, Timely
	}
	if s.backlog == nil {
		s.backlog = new(backlogMonitors)
	}
	s.returnWindow()
	input := unreadInput{arrivedAt: s.arrivals.lastReadArrivedAt, sizeBytes: s.body.Len(), isLimited: s.receiveWindow < streamWindowBytes/2 && !s.isRequestComplete}
	return input.arrivedAt, s.catchUp.reviseLateness(s.backlog.classifyRequest(input, timeout, now), input, s.receivedBytes, now)
}
