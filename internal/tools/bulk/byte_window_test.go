package bulk

import (
	"testing"
	"time"
)

func TestByteWindowFollowsTheUplinkAndNotTheDistance(t *testing.T) {
	const recordBytes, recordCount = 60_000, 5000
	for name, link := range map[string]struct{ transmissionTime, roundTrip time.Duration }{
		"10 Mbit/s": {48 * time.Millisecond, time.Millisecond},
		"distant":   {48 * time.Microsecond, 2 * time.Second},
	} {
		window := newByteWindow()
		var now, idleAt, longestLatency time.Duration
		var inFlight [][2]time.Duration // the start and the end of each write
		for range recordCount {
			for ; !window.free.TryAcquire(recordBytes); inFlight = inFlight[1:] {
				now = inFlight[0][1]
				window.releaseBytes(recordBytes, now-inFlight[0][0])
			}
			idleAt = max(idleAt, now) + link.transmissionTime
			inFlight, longestLatency = append(inFlight, [2]time.Duration{now, idleAt + link.roundTrip}), max(longestLatency, idleAt+link.roundTrip-now)
		}
		if longestLatency > 3*maxQueueDelay || now > recordCount*link.transmissionTime+20*link.roundTrip {
			t.Errorf("%s: the records took %v, and the slowest %v", name, now, longestLatency)
		}
	}
}
