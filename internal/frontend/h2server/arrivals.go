package h2server

import (
	"context"
	"slices"
	"time"
)

// minArrivalBytes bounds the arrivals of a stream, whose window bounds the bytes.
const minArrivalBytes = 4 << 10

type bodyArrival struct {
	unreadBytes int
	arrivedAt   time.Time
}

// bodyArrivals dates the unread bytes of a request's body.
type bodyArrivals struct {
	unread []bodyArrival
	// lastReadArrivedAt belongs to the goroutine that reads the body.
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
			a.unread = slices.Delete(a.unread, 0, 1)
		}
	}
}

// GetArrivalTime returns a time by which the bytes read so far had arrived. Only the reader of the body of the request with ctx may call it.
func GetArrivalTime(ctx context.Context) time.Time { return getStream(ctx).arrivals.lastReadArrivedAt }
