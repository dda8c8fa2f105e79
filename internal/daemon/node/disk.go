package node

import (
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/daemon/storage"
	"bunting.example/wqkv/internal/network/poll"
)

const (
	batchPollDuration = 5 * time.Millisecond
	// After 10 ms without a yield, the runtime takes the scheduler slot from a goroutine in a system call, and its monitor
	// thread then wakes about 60 times. A yield costs one wake-up: see journal/small-machine-costs.md.
	flusherYieldInterval = 6 * time.Millisecond
	flushRetryInterval   = 200 * time.Millisecond
	// fileCheckInterval bounds how long a node stays ready without a file that it is not writing to.
	fileCheckInterval = time.Second
)

type logBatch struct {
	sequence uint64
	data     []byte
}

type diskQueues struct {
	// batches never blocks: the engine has one batch in flight.
	batches       chan logBatch
	flusherPoller *poll.Poller
	deletions     *semaphore.Weighted
}

func newDiskQueues() (diskQueues, error) {
	poller, err := poll.New()
	return diskQueues{make(chan logBatch, 1), poller, semaphore.NewWeighted(1)}, err
}

// WriteBatch implements engine.Host.
func (l *eventLoop) WriteBatch(sequence uint64, batch []byte) {
	l.node.noteWitnessedRollback(l.engine)
	l.node.disk.batches <- logBatch{sequence, batch}
	l.node.disk.flusherPoller.Wake()
}

func (n *Node) runFlusher() {
	var yieldedAt time.Time
	for {
		select {
		case batch := <-n.disk.batches:
			if !n.saveWitnessedRollback() {
				return
			}
			if time.Since(yieldedAt) > flusherYieldInterval {
				runtime.Gosched()
				yieldedAt = time.Now()
			}
			startTime := time.Now()
			n.config.Faults.DelayFlush(n.ctx)
			err := n.appendBatch(batch)
			if err != nil && n.ctx.Err() == nil {
				n.logger.Error("log flush failed; this node answers only reads until it is restarted", "sequence", batch.sequence, "error", err)
			}
			duration := time.Since(startTime)
			n.inbox.pushCall(func(e *engine.Engine) {
				n.loop.measurements.FlushLatency.observe(duration)
				e.CompleteBatch(err)
			})
			n.disk.pollForBatch()
		case <-n.ctx.Done():
			return
		}
	}
}

// pollForBatch waits in the kernel for a batch that follows soon. A goroutine parked on the channel
// starts about 0.1 ms later, because another thread must first steal it from the busy event loop.
func (q *diskQueues) pollForBatch() {
	for deadline := time.Now().Add(batchPollDuration); len(q.batches) == 0 && time.Now().Before(deadline); {
		q.flusherPoller.Wait(time.Until(deadline))
	}
}

// appendBatch waits out a retryable error, such as a full disk. Peers treat the wait as a stalled disk.
func (n *Node) appendBatch(batch logBatch) error {
	err := n.store.Append(batch.sequence, batch.data)
	if errors.Is(err, storage.ErrDiskFull) {
		n.logger.Error("log flush is waiting for free disk space", "directory", n.config.DataDirectory, "error", err)
	} else if storage.IsRetryable(err) {
		n.logger.Error("log flush is waiting to open a file", "directory", n.config.DataDirectory, "error", err)
	}
	for storage.IsRetryable(err) && timeutil.Sleep(n.ctx, flushRetryInterval) {
		err = n.store.Append(batch.sequence, batch.data)
	}
	return err
}

// watchFiles notices the deletion or replacement of data files, replaces a deleted flush marker, and resizes the disk reserve.
func (n *Node) watchFiles() {
	for timeutil.Sleep(n.ctx, fileCheckInterval) {
		n.attachMarker()
		n.inbox.pushCall(func(e *engine.Engine) { n.reserve.largestShardBytes.Store(e.MeasureLargestShard()) })
		n.releaseSpareSegments()
		n.allocateMapReserve()
		n.resizeDiskReserve()
		if err := n.store.CheckFiles(); err != nil && !storage.IsRetryable(err) {
			n.inbox.pushCall((*engine.Engine).RequestFlush)
		}
	}
}

// startLimitedTask runs task in the background once limit admits it, unless the node closes first.
func (n *Node) startLimitedTask(limit *semaphore.Weighted, task func()) {
	n.startTask(func() {
		if limit.Acquire(n.ctx, 1) == nil {
			defer limit.Release(1)
			task()
		}
	})
}

// WriteCheckpoint implements engine.Host.
func (l *eventLoop) WriteCheckpoint(id uint64, view *kv.View) {
	n := l.node
	n.startTask(func() {
		sizeBytes, err := n.saveCheckpointWithReserve(id, view)
		n.inbox.pushCall(func(e *engine.Engine) { e.CompleteCheckpoint(id, sizeBytes, err) })
	})
}

func (n *Node) saveCheckpoint(id uint64, view *kv.View) (sizeBytes int64, err error) {
	defer view.Release()
	sizeBytes, err = n.store.WriteCheckpoint(id, view)
	n.logCheckpointError(id, err)
	return sizeBytes, err
}

func (n *Node) logCheckpointError(id uint64, err error) {
	if err != nil && n.diskErrors.allowEntry() {
		n.logger.Error("cannot write checkpoint", "checkpoint", id, "error", err)
	}
}

// DeleteCheckpoint implements engine.Host.
func (l *eventLoop) DeleteCheckpoint(id uint64) {
	l.node.startDeletion(func() error {
		defer l.node.resizeDiskReserve()
		return l.node.store.DeleteCheckpoint(id)
	})
}

// TruncateLog implements engine.Host.
func (l *eventLoop) TruncateLog(sequence uint64) {
	l.node.startDeletion(func() error { return l.node.store.Truncate(sequence) })
}

// startDeletion only logs an error: an obsolete file costs space, never correctness.
func (n *Node) startDeletion(deleteFiles func() error) {
	n.startLimitedTask(n.disk.deletions, func() {
		if err := deleteFiles(); err != nil && n.diskErrors.allowEntry() {
			n.logger.Warn("cannot delete obsolete files", "error", err)
		}
	})
}
