package node

import (
	"context"
	"math/bits"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
)

const (
	// FirstBucketBound is the upper bound of a histogram's first bucket. Each later bound is twice the previous one.
	FirstBucketBound = 125 * time.Microsecond
	// BoundedBucketCount makes the last bound 8.192 s.
	BoundedBucketCount = 17
)

// Histogram counts durations. Its last bucket has no upper bound.
type Histogram struct {
	Buckets    [BoundedBucketCount + 1]uint64
	SumSeconds float64
}

func (h *Histogram) observe(duration time.Duration) {
	h.Buckets[min(bits.Len64(uint64(max(duration-1, 0)/FirstBucketBound)), BoundedBucketCount)]++
	h.SumSeconds += float64(duration) * 1e-9
}

// Measurements describe the requests and flushes since the node started. The event loop owns
// them and times requests with its one clock reading per iteration, so recording a
// request needs no atomic operation and no system call.
type Measurements struct {
	// RequestCounts is indexed by kind and status.
	RequestCounts [command.KindCount][command.StatusUnknown + 1]uint64
	// The latencies omit redirects and admission refusals, which would hide the slow requests.
	ReadLatency, WriteLatency Histogram
	FlushLatency              Histogram
}

func (m *Measurements) recordRequest(kind command.Kind, status command.Status, duration time.Duration) {
	m.RequestCounts[kind][status]++
	switch {
	case status == command.StatusRedirect || status == command.StatusExhausted:
	case kind.IsRead():
		m.ReadLatency.observe(duration)
	default:
		m.WriteLatency.observe(duration)
	}
}

// GetMeasurements returns a copy of the measurements.
func (n *Node) GetMeasurements(ctx context.Context) (Measurements, error) {
	return queryLoop(ctx, n, func(*engine.Engine) (Measurements, error) { return n.loop.measurements, nil })
}

// GetResourceLimits returns the effective Config.MemoryLimitBytes and Config.MinFreeDiskBytes.
func (n *Node) GetResourceLimits() (memoryLimitBytes, minFreeDiskBytes int64) {
	return n.config.MemoryLimitBytes, n.config.MinFreeDiskBytes
}

// GetFreeDiskBytes returns the free space of the data directory's file system, or 0 if the directory is gone.
func (n *Node) GetFreeDiskBytes() int64 {
	freeBytes, _ := n.store.FreeBytes() // watchResources logs the error
	return freeBytes
}
