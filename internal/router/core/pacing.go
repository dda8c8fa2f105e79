package core

import (
	"cmp"
	"time"
)

// A frame costs a node far more than a request, and a hot key brings it frames from every client.
// So a connection to a node that queues sustains one frame per queueing delay, and its batches grow
// until the node keeps up. journal/small-machines.md has the measurements.
const burstFrameCount = 4

// framePacer is a token bucket. The host's sending goroutine owns it.
type framePacer struct{ minLatency, refilledAt time.Duration }

// reserveFrame returns how long the next frame must wait. The connection's lowest latency stands
// for the distance to the node, and baseline for the time of a read on a node that does not queue.
func (p *framePacer) reserveFrame(now, latency, baseline time.Duration) time.Duration {
	p.minLatency = min(cmp.Or(p.minLatency, latency), latency)
	interval := min(latency-p.minLatency-baseline, maxFrameInterval)
	if interval < minFrameInterval {
		return 0
	}
	p.refilledAt = min(max(p.refilledAt, now)+interval, now+(burstFrameCount+1)*interval)
	return max(p.refilledAt-now-burstFrameCount*interval, 0)
}
