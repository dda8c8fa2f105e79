package node

import (
	"encoding/binary"
	"testing"
	"time"
)

// queueDriver numbers its requests and checks that they leave the queue in order.
type queueDriver struct {
	t                         *testing.T
	queue                     requestQueue
	now                       time.Duration
	pushedCount, drainedCount int
}

// pushRequests returns how many of count requests were accepted.
func (d *queueDriver) pushRequests(count int) (acceptedCount int) {
	for range count {
		if d.queue.pushRequests([]clientRequest{{size: 4, cost: 1}}, binary.LittleEndian.AppendUint32(nil, uint32(d.pushedCount))) {
			d.pushedCount++
			acceptedCount++
		}
	}
	return acceptedCount
}

func (d *queueDriver) runIteration() (hasBacklog bool) {
	d.now += 5 * time.Millisecond
	return d.queue.drainRequests(d.now, func(_ *clientRequest, body []byte) {
		if number := int(binary.LittleEndian.Uint32(body)); number != d.drainedCount {
			d.t.Fatalf("drained request %d, expected %d", number, d.drainedCount)
		}
		d.drainedCount++
	})
}

func TestBurstIsQueuedAndDrainedInBoundedIterations(t *testing.T) {
	d := &queueDriver{t: t}
	if count := d.pushRequests(maxQueueCost + 10); count != maxQueueCost {
		t.Fatalf("accepted %d requests, expected %d", count, maxQueueCost)
	}
	iterationCount := 1
	for d.runIteration() {
		iterationCount++
	}
	if d.drainedCount != maxQueueCost || iterationCount != maxQueueCost/maxIterationCost {
		t.Fatalf("drained %d requests in %d iterations", d.drainedCount, iterationCount)
	}
}

func TestPauseDuringBacklogDoesNotShortenTheQueue(t *testing.T) {
	d := &queueDriver{t: t}
	d.pushRequests(8 * maxIterationCost)
	d.runIteration()
	d.now += 90 * time.Millisecond
	d.runIteration()
	if count := d.pushRequests(12 * maxIterationCost); count != 12*maxIterationCost {
		t.Fatalf("accepted %d of the %d requests that arrived during the pause", count, 12*maxIterationCost)
	}
}

func TestPersistentBacklogIsCutToTheDelayLimit(t *testing.T) {
	d := &queueDriver{t: t}
	for range 200 {
		d.pushRequests(5 * maxIterationCost)
		d.runIteration()
	}
	if d.drainedCount != 200*maxIterationCost {
		t.Fatalf("drained %d requests, expected every iteration to be full", d.drainedCount)
	}
	start := d.now
	for d.runIteration() {
	}
	if delay := d.now - start; delay > maxOverloadDelay {
		t.Fatalf("the backlog took %v to drain, expected at most %v", delay, maxOverloadDelay)
	}
	d.now += overloadThreshold
	d.runIteration()
	if count := d.pushRequests(maxQueueCost); count != maxQueueCost {
		t.Fatalf("accepted %d requests of a burst after the overload, expected %d", count, maxQueueCost)
	}
}
