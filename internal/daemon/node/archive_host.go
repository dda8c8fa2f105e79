package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage"
)

const (
	// The archive's shares of the memory limit. A builder takes about four times its file.
	filterMemoryDivisor     = 4
	tailBudgetMemoryDivisor = 16
	maxTailMemoryDivisor    = 32
	mergedFileMemoryDivisor = 64
	feedCacheMemoryDivisor  = 16
	// nodeTailMemoryDivisor gives Options.MaxNodeTailBytes, half of which equals the budget of the tails and as much in frozen ones.
	nodeTailMemoryDivisor = 4
	// minTailHeadroomFactor lets a tail grow while the previous one becomes a file.
	minTailHeadroomFactor = 4
)

type archiveHost struct {
	files *storage.Archive
	// disk is files as the engine's jobs and the peers see it.
	disk  archive.Disk
	sends *semaphore.Weighted
	// progressTimeout ends a fetch that receives nothing.
	progressTimeout time.Duration
	// listedBytes is the size of the files that the node's replicas should have. The event loop sets it.
	listedBytes atomic.Int64
	// savingBytes is the size of the files that are being saved, which the free space does not show yet.
	savingBytes atomic.Int64
	// repairCount counts the damaged or removed files that a fetch has replaced.
	repairCount                         atomic.Uint64
	failedJobCount                      atomic.Uint64
	errors, damageReports, failedCopies logLimiter
}

func fitArchiveOptions(options *engine.Options, memoryLimitBytes int64) {
	options.MaxTailBytes = min(options.MaxTailBytes, memoryLimitBytes/maxTailMemoryDivisor)
	options.MaxNodeTailBytes = min(options.MaxNodeTailBytes, memoryLimitBytes/nodeTailMemoryDivisor)
	options.FeedCacheBytes = min(options.FeedCacheBytes, memoryLimitBytes/feedCacheMemoryDivisor)
	files := &options.Archive
	filterShareBytes := memoryLimitBytes / filterMemoryDivisor
	files.FilterBytes = min(cmp.Or(files.FilterBytes, filterShareBytes), filterShareBytes)
	files.TailBytes = min(files.TailBytes, options.MaxTailBytes/minTailHeadroomFactor)
	files.HistoryTailFactor = min(files.HistoryTailFactor, options.MaxTailBytes/minTailHeadroomFactor/max(files.TailBytes, 1))
	files.TailBudgetBytes = min(files.TailBudgetBytes, memoryLimitBytes/tailBudgetMemoryDivisor)
	files.MergedFileBytes = min(files.MergedFileBytes, int(memoryLimitBytes/mergedFileMemoryDivisor))
}

func (n *Node) openArchive() (err error) {
	n.archive.files, err = storage.OpenArchive(storage.Options{Directory: n.config.DataDirectory, FS: n.config.FS})
	n.archive.disk = archiveDisk{Archive: n.archive.files, node: n}
	n.archive.sends = semaphore.NewWeighted(maxArchiveSends)
	n.archive.progressTimeout = archiveProgressTimeout
	return err
}

// GetArchiveData returns the node's copy of an archive file. A read of a missing one returns an *archive.DamageError.
func (n *Node) GetArchiveData(shard quorum.ShardID, name archive.Name) io.ReaderAt {
	return n.archive.disk.GetData(archive.Key{Shard: shard, Name: name})
}

// CountArchiveRepairs returns how many damaged or removed archive files the node has replaced since its start.
func (n *Node) CountArchiveRepairs() uint64 { return n.archive.repairCount.Load() }

// CountFailedArchiveJobs returns how many builds, saves and deletions of archive files have failed since the node's start.
func (n *Node) CountFailedArchiveJobs() uint64 { return n.archive.failedJobCount.Load() }

// StartArchiveJob implements engine.Host. The engine bounds the jobs of each kind, so none waits for another.
func (l *eventLoop) StartArchiveJob(job *filesync.Job) {
	n := l.node
	n.startTask(func() {
		job.Run(n.archive.disk)
		n.reportFailedJob("cannot build an archive file", job.Err, "shard", job.Shard)
		n.inbox.pushCall(func(e *engine.Engine) { e.CompleteArchiveJob(job) })
	})
}

// archiveDisk adds the node's disk limit, its injected faults and its log to the files.
type archiveDisk struct {
	*storage.Archive
	node *Node
}

func (d archiveDisk) GetData(key archive.Key) io.ReaderAt {
	data := d.Archive.GetData(key)
	if d.node.config.Faults == nil {
		return data
	}
	return delayedData{data: data, node: d.node}
}

// SaveFile leaves MinFreeDiskBytes to the log and the checkpoints.
func (d archiveDisk) SaveFile(shard quorum.ShardID, descriptor *archive.Descriptor, source io.Reader) error {
	n := d.node
	savingBytes := n.archive.savingBytes.Add(descriptor.GetFileBytes())
	defer n.archive.savingBytes.Add(-descriptor.GetFileBytes())
	freeBytes, err := n.store.FreeBytes()
	if err == nil && freeBytes-savingBytes < n.config.MinFreeDiskBytes {
		err = fmt.Errorf("%w: archive files need %d bytes, and %d are free, of which min-free-disk keeps %d",
			storage.ErrDiskFull, savingBytes, freeBytes, n.config.MinFreeDiskBytes)
	}
	if err == nil {
		n.config.Faults.DelayFlush(n.ctx)
		err = d.Archive.SaveFile(shard, descriptor, source)
	}
	key := archive.Key{Shard: shard, Name: descriptor.Name}
	if sourceErr, ok := errors.AsType[*storage.SourceError](err); ok {
		n.logFailedCopy(key, sourceErr)
	} else {
		n.logArchiveError("cannot save an archive file", key, err)
	}
	return err
}

func (d archiveDisk) DeleteFile(key archive.Key) error {
	err := d.Archive.DeleteFile(key)
	d.node.logArchiveError("cannot delete an archive file", key, err)
	return err
}

// delayedData treats each read as a flush of a slow disk.
type delayedData struct {
	data io.ReaderAt
	node *Node
}

func (d delayedData) ReadAt(dst []byte, offset int64) (int, error) {
	d.node.config.Faults.DelayFlush(d.node.ctx)
	return d.data.ReadAt(dst, offset)
}

func (n *Node) logArchiveError(message string, key archive.Key, err error) {
	n.reportFailedJob(message, err, "shard", key.Shard, "file", key.Name.String())
}

// reportFailedJob counts and logs err, unless it is nil.
func (n *Node) reportFailedJob(message string, err error, attributes ...any) {
	if err == nil || n.ctx.Err() != nil {
		return
	}
	n.archive.failedJobCount.Add(1)
	if n.archive.errors.allowEntry() {
		n.logger.Warn(message, append(attributes, "error", err)...)
	}
}

// logFailedCopy is no warning: a peer deletes a file when a merge replaces it or its task ends, also during a transfer.
// A peer whose copy is damaged is told so, verifies it, and logs that itself.
func (n *Node) logFailedCopy(key archive.Key, err error) {
	if n.ctx.Err() == nil && n.archive.failedCopies.allowEntry() {
		n.logger.Info("a peer has not delivered an archive file; another is asked if it is still needed",
			"shard", key.Shard, "file", key.Name.String(), "error", err)
	}
}
