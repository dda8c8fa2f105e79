package node

// The forecast follows the size of the replicas, and not the free space: that also changes with the log, with
// checkpoints, and with each replica that moves. journal/disk-limit-and-forecast.md has the reasons.

import (
	"context"
	"math"
	"time"

	"bunting.example/wqkv/internal/core/engine"
)

const (
	day = 24 * time.Hour
	// The window is a day, since the load has that period. It has one sample per growthSampleInterval.
	growthWindowDuration = day
	growthSampleInterval = 10 * time.Minute
)

// DiskForecast extrapolates the growth of the node's replicas.
type DiskForecast struct {
	// RoomBytes is the disk space that the node can use before it refuses new data.
	RoomBytes int64
	// GrowthBytesPerDay is the mean over Window. It is negative if the replicas have shrunk.
	GrowthBytesPerDay float64
	Window            time.Duration
}

// ComputeDaysUntilFull returns infinity unless the replicas have grown or the disk is full.
func (f DiskForecast) ComputeDaysUntilFull() float64 {
	switch {
	case f.RoomBytes == 0:
		return 0
	case f.GrowthBytesPerDay <= 0:
		return math.Inf(1)
	}
	return float64(f.RoomBytes) / f.GrowthBytesPerDay
}

// growthSample is the growth from the node's start until a monotonic time.
type growthSample struct {
	time       time.Duration
	totalBytes int64
}

// growthWindow is empty when the node starts.
type growthWindow struct {
	// oldest begins the window, and kept are the samples that will begin it later, oldest first.
	oldest, latest growthSample
	kept           []growthSample
}

func (w *growthWindow) addGrowth(now time.Duration, sizeBytes int64) {
	isKept := now/growthSampleInterval > w.latest.time/growthSampleInterval
	w.latest = growthSample{time: now, totalBytes: w.latest.totalBytes + sizeBytes}
	if isKept {
		w.kept = append(w.kept, w.latest)
	}
	for len(w.kept) > 0 && now-w.kept[0].time >= growthWindowDuration {
		w.oldest = w.kept[0]
		w.kept = w.kept[1:]
	}
}

func (w *growthWindow) buildForecast(roomBytes int64) DiskForecast {
	forecast := DiskForecast{RoomBytes: roomBytes, Window: w.latest.time - w.oldest.time}
	if forecast.Window > 0 {
		forecast.GrowthBytesPerDay = float64(w.latest.totalBytes-w.oldest.totalBytes) * float64(day) / float64(forecast.Window)
	}
	return forecast
}

// sampleDiskUsage runs on the event loop.
func (n *Node) sampleDiskUsage(e *engine.Engine) {
	usage := e.SampleDiskUsage()
	n.archive.listedBytes.Store(usage.ArchiveBytes)
	n.growth.addGrowth(n.loop.iterationTime, usage.GrowthBytes)
}

// GetDiskForecast returns the present forecast.
func (n *Node) GetDiskForecast(ctx context.Context) (DiskForecast, error) {
	roomBytes := max(n.GetFreeDiskBytes()-n.GetDiskLimitBytes(), 0)
	return queryLoop(ctx, n, func(*engine.Engine) (DiskForecast, error) { return n.growth.buildForecast(roomBytes), nil })
}
