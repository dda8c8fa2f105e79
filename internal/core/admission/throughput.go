package admission

import "time"

const (
	// Interval is the period over which throughput is measured.
	Interval = 100 * time.Millisecond
	// queuedIntervals bounds the wait in a queue. It exceeds a takeover, and drains within a second at 80% load.
	queuedIntervals = 2
	// minQueueLimit covers the random bursts of a shard with few requests per interval.
	minQueueLimit = 16
)

// Throughput is a decaying peak of the weight that a shard or a node serves per Interval. Only completions
// advance it, so a stall does not pass for a low capacity.
type Throughput struct {
	peakWeight, currentWeight int
	intervalEnd               time.Duration
}

// AddCompletion counts a request that has its answer.
func (t *Throughput) AddCompletion(weight int, now time.Duration) {
	if now >= t.intervalEnd {
		t.peakWeight, t.currentWeight, t.intervalEnd = max(t.currentWeight, t.peakWeight*3/4), 0, now+Interval
	}
	t.currentWeight += weight
}

// GetQueueLimit returns the weight that may wait for the shard. Refusing the excess on arrival tells its caller at once.
func (t *Throughput) GetQueueLimit() int {
	return max(queuedIntervals*max(t.peakWeight, t.currentWeight), minQueueLimit)
}
