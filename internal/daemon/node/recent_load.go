package node

import (
	"context"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
)

// loadSampleCount samples, one per observeInterval, make the window of RecentLoad about 10 s long.
const loadSampleCount = 10

// RecentLoad describes the requests that the node answered in the last Duration.
type RecentLoad struct {
	Duration      time.Duration
	Reads, Writes Histogram
	// FailureCount counts refusals and unknown outcomes, but no rejected condition.
	FailureCount uint64
	// RefusedWriteCount counts those of them that are writes with StatusExhausted from a replica. Writes omits them.
	RefusedWriteCount uint64
}

// isFailure reports a refusal or an unknown outcome.
func isFailure(status command.Status) bool {
	return status == command.StatusUnavailable || status == command.StatusUnknown || status == command.StatusExhausted
}

// measureTotalLoad returns the load since the node started. It runs on the event loop.
func (n *Node) measureTotalLoad() RecentLoad {
	measured := &n.loop.measurements
	total := RecentLoad{n.loop.iterationTime, measured.ReadLatency, measured.WriteLatency, n.traffic.overloadRefusals.Load(), 0}
	for kind, counts := range measured.RequestCounts {
		for status, count := range counts {
			if isFailure(command.Status(status)) {
				total.FailureCount += count
			}
		}
		if command.Kind(kind).IsWrite() {
			total.RefusedWriteCount += counts[command.StatusExhausted]
		}
	}
	return total
}

func (n *Node) sampleLoad() {
	n.loadSamples = append(slices.Delete(n.loadSamples, 0, max(len(n.loadSamples)+1-loadSampleCount, 0)), n.measureTotalLoad())
}

// GetRecentLoad returns the load of the window, or since the start if the node is younger.
func (n *Node) GetRecentLoad(ctx context.Context) (RecentLoad, error) {
	return queryLoop(ctx, n, func(*engine.Engine) (RecentLoad, error) {
		load := n.measureTotalLoad()
		if len(n.loadSamples) == loadSampleCount {
			first := &n.loadSamples[0]
			load.Duration, load.FailureCount = load.Duration-first.Duration, load.FailureCount-first.FailureCount
			load.RefusedWriteCount -= first.RefusedWriteCount
			load.Reads.subtract(&first.Reads)
			load.Writes.subtract(&first.Writes)
		}
		return load, nil
	})
}

func (h *Histogram) subtract(earlier *Histogram) {
	for index, count := range earlier.Buckets {
		h.Buckets[index] -= count
	}
	h.SumSeconds -= earlier.SumSeconds
}
