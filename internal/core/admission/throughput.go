package admission

import "time"

const (
	// Interval is the period over which throughput is measured.
	Interval = 100 * time.Millisecond
	// A router's queue takes BurstDelay of work, so that neither a failover nor a caller with many requests in flight
	// is refused. While it refuses, it takes OverloadDelay, which drains within half a second at 80% load.
	BurstDelay    = 6 * Interval
	OverloadDelay = 90 * time.Millisecond
	// minIntervalWeight covers the random bursts of a shard with few requests per interval.
	minIntervalWeight = 8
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

// GetWeight returns what is served in duration.
func (t *Throughput) GetWeight(duration time.Duration) int {
	return int(time.Duration(max(t.peakWeight, t.currentWeight, minIntervalWeight)) * duration / Interval)
}

// GetMeasuredWeight is GetWeight without the allowance for bursts, which the queues of many routers would add up to seconds of work.
func (t *Throughput) GetMeasuredWeight(duration time.Duration) int {
	return int(time.Duration(max(t.peakWeight, t.currentWeight)) * duration / Interval)
}
