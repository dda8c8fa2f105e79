package h2server

import (
	"testing"
	"time"
)

func TestReadBytesKeepTheirArrivalTime(t *testing.T) {
	var arrivals bodyArrivals
	for offset := range int64(streamWindowBytes) {
		arrivals.addBytes(1, time.UnixMilli(offset))
	}
	if len(arrivals.unread) > streamWindowBytes/minArrivalBytes {
		t.Errorf("one window has %d arrivals", len(arrivals.unread))
	}
	for offset := range int64(streamWindowBytes) {
		arrivals.removeBytes(1)
		if actual := arrivals.lastReadArrivedAt.UnixMilli(); actual < offset || actual >= offset+minArrivalBytes {
			t.Fatalf("byte %d has the arrival time of byte %d", offset, actual)
		}
	}
}
