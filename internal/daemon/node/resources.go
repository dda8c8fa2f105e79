package node

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/engine"
)

const (
	defaultMemoryRatio      = 0.9
	defaultMinFreeDiskBytes = 256 << 20

	// New data is refused above this share of MemoryLimitBytes; the rest is for garbage and buffers.
	maxLiveHeapPercent = 75
	// State copies are refused above this share. A lagging replica's may exceed maxLiveHeapPercent, since it replaces the old state.
	maxStateCopyHeapPercent = 90
	// retainedLogDivisor gives the log that is kept for dead members its part of the memory limit. With slack, it takes up to three times that.
	retainedLogDivisor = 32
	// linkMemoryDivisor gives the links between shards their part.
	linkMemoryDivisor = 10
	// hysteresisPercent keeps a node at a limit from switching at every check.
	hysteresisPercent      = 5
	maxDiskHysteresisBytes = 64 << 20
	// The merge of one shard needs up to oneShardMergeBytes, and those of many shards a part of their size.
	oneShardMergeBytes  = 256 << 20
	mergeReserveDivisor = 64
	// transientLogFactor times the engine's MinLogBytes is how far the log can grow before checkpoints shorten it.
	transientLogFactor = 2
	// minFreeInodes leaves a limited node the files for its log segments and checkpoints, so that deletes continue.
	minFreeInodes   = 64
	inodeHysteresis = 16
	// resourceCheckInterval bounds what is admitted between reaching a limit and noticing it.
	resourceCheckInterval     = 100 * time.Millisecond
	limitedCollectionInterval = 3 * time.Second

	// The heap is mostly pointer-free tables, which cost little to mark, so a large heap
	// is collected after 20% growth. A small one may grow by gcHeadroomBytes.
	minGCPercent, maxGCPercent = 20, 800
	gcHeadroomBytes            = 48 << 20

	liveHeapMetric = "/gc/heap/live:bytes"
)

func (c *Config) applyResourceDefaults() error {
	if c.MemoryLimitBytes < 0 || c.MinFreeDiskBytes < 0 {
		return fmt.Errorf("memory limit is %d and minimum free disk space is %d bytes; neither may be negative", c.MemoryLimitBytes, c.MinFreeDiskBytes)
	}
	c.MinFreeDiskBytes = cmp.Or(c.MinFreeDiskBytes, defaultMinFreeDiskBytes)
	if c.MemoryLimitBytes == 0 {
		limitBytes, err := memlimit.ApplyRatio(memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem), defaultMemoryRatio)()
		if err != nil {
			return fmt.Errorf("read the memory size for the default memory limit: %w", err)
		}
		c.MemoryLimitBytes = int64(limitBytes)
	}
	c.Engine.RetainedLogBudgetBytes = min(c.Engine.RetainedLogBudgetBytes, int(c.MemoryLimitBytes/retainedLogDivisor))
	c.Engine.MaxLinkBytes = min(c.Engine.MaxLinkBytes, c.MemoryLimitBytes/linkMemoryDivisor)
	fitArchiveOptions(&c.Engine, c.MemoryLimitBytes)
	return nil
}

// watchResources tunes the garbage collector, and tells the engine when memory or disk runs short.
func (n *Node) watchResources() {
	samples := []metrics.Sample{{Name: liveHeapMetric}, {Name: "/gc/gogc:percent"}}
	wasLimited := false
	var collectedAt time.Time
	var reportedMessage string
	for running := true; running; running = timeutil.Sleep(n.ctx, resourceCheckInterval) {
		// Only a collection lowers the live heap, and a node at its limit allocates too little to start one.
		if wasLimited && time.Since(collectedAt) >= limitedCollectionInterval {
			runtime.GC()
			collectedAt = time.Now()
		}
		metrics.Read(samples)
		liveBytes, gcPercent := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
		// SetGCPercent stops the world, so small corrections are skipped.
		if target := computeGCPercent(liveBytes); os.Getenv("GOGC") == "" && 4*max(target-gcPercent, gcPercent-target) > target {
			debug.SetGCPercent(int(target))
		}
		space, message := n.measureFreeSpace(liveBytes, wasLimited)
		n.freeSpace.Store(&space)
		if isLimited := message != ""; isLimited != wasLimited {
			wasLimited = isLimited
			n.logger.Warn("resource limit changed", "refusing_new_data", isLimited, "reason", message)
			n.inbox.pushCall(func(e *engine.Engine) {
				if e.SetResourceLimit(message); isLimited {
					e.ReleaseSavepoints()
				}
			})
		} else if message != reportedMessage { // the status and the refusals quote its figure
			n.inbox.pushCall(func(e *engine.Engine) { e.SetResourceLimit(message) })
		}
		reportedMessage = message
	}
}

func computeGCPercent(liveBytes int64) int64 {
	return min(max(100*gcHeadroomBytes/max(liveBytes, 1), minGCPercent), maxGCPercent)
}

// measureFreeSpace returns the data that the node can add, and the reason to refuse new data, or "".
func (n *Node) measureFreeSpace(liveBytes int64, wasLimited bool) (space engine.FreeSpace, limitMessage string) {
	maxLiveBytes := n.config.MemoryLimitBytes / 100 * maxLiveHeapPercent
	listedBytes := n.archive.listedBytes.Load()
	minFreeBytes := n.GetDiskLimitBytes()
	minInodeCount := uint64(minFreeInodes)
	if wasLimited {
		minInodeCount += inodeHysteresis
		maxLiveBytes -= maxLiveBytes / 100 * hysteresisPercent
		minFreeBytes += min(minFreeBytes/100*hysteresisPercent, maxDiskHysteresisBytes)
	}
	space = engine.FreeSpace{MemoryBytes: max(maxLiveBytes-liveBytes, 0), DiskBytes: math.MaxInt64}
	space.ListedBytes = listedBytes
	space.ReserveGrowthBytes = max(oneShardMergeBytes-listedBytes, 0)
	space.TransientBytes = oneShardMergeBytes + n.reserve.largestShardBytes.Load() + transientLogFactor*n.config.Engine.MinLogBytes
	freeDiskBytes, diskErr := n.store.FreeBytes()
	if diskErr == nil {
		space.DiskBytes = max(freeDiskBytes-minFreeBytes, 0)
	} else if n.diskErrors.allowEntry() {
		n.logger.Warn("cannot read the free disk space", "error", diskErr)
	}
	inodeCount, inodeErr := n.store.CountFreeInodes()
	switch {
	case liveBytes > maxLiveBytes:
		limitMessage = fmt.Sprintf("node %s uses %d MiB of memory, near its limit of %d MiB", n.config.Name, liveBytes>>20, n.config.MemoryLimitBytes>>20)
	case diskErr == nil && freeDiskBytes < minFreeBytes: // the minimum is rounded up, so that the two figures differ
		limitMessage = fmt.Sprintf("node %s has %d MiB of free disk space, below its minimum of %d MiB", n.config.Name, freeDiskBytes>>20, (minFreeBytes+1<<20-1)>>20)
	case inodeErr == nil && inodeCount < minInodeCount:
		space.DiskBytes = 0
		limitMessage = fmt.Sprintf("node %s has %d free inodes on its disk, below its minimum of %d", n.config.Name, inodeCount, minInodeCount)
	}
	return space, limitMessage
}

// GetDiskLimitBytes returns the free disk space below which the node refuses new data. Archive files can still use
// the part above MinFreeDiskBytes, so that the merges in progress end, and free the space of their inputs.
func (n *Node) GetDiskLimitBytes() int64 {
	return n.config.MinFreeDiskBytes + computeMergeReserve(n.archive.listedBytes.Load())
}

// computeMergeReserve exceeds the temporary space of the merges, which journal/archive-files.md gives.
func computeMergeReserve(archiveBytes int64) (sizeBytes int64) {
	return max(min(archiveBytes, oneShardMergeBytes), archiveBytes/mergeReserveDivisor)
}

// getFreeBytes returns what the node can add before it refuses new data, or 0 before the first measurement.
func (n *Node) getFreeBytes() int64 {
	space := n.freeSpace.Load()
	if space == nil {
		return 0
	}
	return min(space.MemoryBytes, space.DiskBytes)
}
