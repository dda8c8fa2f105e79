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
	// lateExpiryFactor covers the seals, by which history expires up to a 64th late, and files that expire as a whole.
	lateExpiryFactor = 1.05
)

// DiskForecast extrapolates the growth of the node's replicas.
type DiskForecast struct {
	// RoomBytes is the disk space that the node can use before it refuses new data.
	RoomBytes int64
	// GrowthBytesPerDay is the mean over Window. It is negative if the replicas have shrunk.
	GrowthBytesPerDay float64
	Window            time.Duration
	// historyBytesPerDay is the part of the growth that ends after remainingHistoryBytes, when as much expires as is added.
	historyBytesPerDay, remainingHistoryBytes float64
}

// ComputeDaysUntilFull returns infinity if the replicas have not grown, or will stop before the disk is full.
func (f DiskForecast) ComputeDaysUntilFull() float64 {
	switch {
	case f.RoomBytes == 0:
		return 0
	case f.GrowthBytesPerDay <= 0:
		return math.Inf(1)
	}
	days := float64(f.RoomBytes) / f.GrowthBytesPerDay
	lastingBytesPerDay := f.GrowthBytesPerDay - f.historyBytesPerDay
	switch {
	case days*f.historyBytesPerDay <= f.remainingHistoryBytes:
		return days
	case lastingBytesPerDay <= 0:
		return math.Inf(1)
	}
	return (float64(f.RoomBytes) - f.remainingHistoryBytes) / lastingBytesPerDay
}

// growthSample is the growth from the node's start until a monotonic time.
type growthSample struct {
	time       time.Duration
	totalBytes int64
	// totalBytes includes these.
	addedHistoryBytes, expiredHistoryBytes int64
}

// growthWindow is empty when the node starts.
type growthWindow struct {
	// oldest begins the window, and kept are the samples that will begin it later, oldest first.
	oldest, latest growthSample
	kept           []growthSample
	// historyBytes is the size of the history files at latest.
	historyBytes int64
}

func (w *growthWindow) addGrowth(now time.Duration, usage engine.DiskUsage) {
	isKept := now/growthSampleInterval > w.latest.time/growthSampleInterval
	w.latest.time = now
	w.latest.totalBytes += usage.GrowthBytes
	w.latest.addedHistoryBytes += usage.AddedHistoryBytes
	w.latest.expiredHistoryBytes += usage.ExpiredHistoryBytes
	w.historyBytes = usage.HistoryBytes
	if isKept {
		w.kept = append(w.kept, w.latest)
	}
	for len(w.kept) > 0 && now-w.kept[0].time >= growthWindowDuration {
		w.oldest = w.kept[0]
		w.kept = w.kept[1:]
	}
}

func (w *growthWindow) buildForecast(roomBytes int64, historyRetention time.Duration) DiskForecast {
	forecast := DiskForecast{RoomBytes: roomBytes, Window: w.latest.time - w.oldest.time}
	if forecast.Window == 0 {
		return forecast
	}
	windowDays := float64(forecast.Window) / float64(day)
	addedBytes := float64(w.latest.addedHistoryBytes - w.oldest.addedHistoryBytes)
	expiredBytes := float64(w.latest.expiredHistoryBytes - w.oldest.expiredHistoryBytes)
	forecast.GrowthBytesPerDay = float64(w.latest.totalBytes-w.oldest.totalBytes) / windowDays
	forecast.historyBytesPerDay = max(addedBytes-expiredBytes, 0) / windowDays
	// The final size follows from the additions alone. After a rise of the load, the net growth would give too little.
	finalBytes := addedBytes * lateExpiryFactor * float64(historyRetention) / float64(forecast.Window)
	forecast.remainingHistoryBytes = max(finalBytes-float64(w.historyBytes), 0)
	return forecast
}

// sampleDiskUsage runs on the event loop.
func (n *Node) sampleDiskUsage(e *engine.Engine) {
	usage := e.SampleDiskUsage()
	n.archive.listedBytes.Store(usage.ArchiveBytes)
	n.growth.addGrowth(n.loop.iterationTime, usage)
}

// GetDiskForecast returns the present forecast.
func (n *Node) GetDiskForecast(ctx context.Context) (DiskForecast, error) {
	roomBytes := max(n.GetFreeDiskBytes()-n.GetDiskLimitBytes(), 0)
	var historyRetention time.Duration
	clusterMap := n.ClusterMap()
	if clusterMap != nil {
		historyRetention = clusterMap.HistoryRetention
	}
	return queryLoop(ctx, n, func(*engine.Engine) (DiskForecast, error) {
		return n.growth.buildForecast(roomBytes, historyRetention), nil
	})
}
