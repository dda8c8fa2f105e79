package engine

import (
	"encoding/binary"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
)

// A batch is its format version, the length of the replicas' records as 4 bytes, those
// records, and the witness numbers. One batch is in flight while the next one fills.
const (
	batchFormat      = 1
	batchPrefixBytes = 5
	// sizeMarkCount is about how many points of the log have a recorded size.
	sizeMarkCount = 1024
)

type logState struct {
	inFlight, spare []byte
	inFlightNumber  uint64
	// writtenAt is when the last batch began. No batch begins before nextWriteAt.
	writtenAt, nextWriteAt time.Duration
	// needsWrite asks for a batch by the next tick even if it has no records.
	needsWrite bool

	// measureBatch is that of the store: a small batch takes a whole block.
	measureBatch func(batchBytes int) int
	// writtenBytes counts the disk space of all batches, and marks records it at some of them, oldest first.
	writtenBytes int64
	marks        []sizeMark
	// truncateTo becomes safe, and released checkpoints can go, once the given batch is flushed.
	truncateTo, truncateAfter, truncatedTo uint64
	released                               []releasedCheckpoint
	// repairTo is the batch before which the log is damaged, or 0.
	repairTo uint64

	pendingCheckpoints []pendingCheckpoint
	// rewriteIndex is where in shardList the search for a checkpoint to rewrite continues. wasRewrite is true if the last checkpoint was one.
	rewriteIndex int
	wasRewrite   bool
	// isOverLimit is true if the last scan found the log above its largest intended size, and a checkpoint can shorten it.
	isOverLimit bool
	// reclaimableBatch is the last batch whose base records are worth replacing to shorten the log.
	reclaimableBatch uint64
	// The last scan found this sum of the replicas' applied indexes, and this limit.
	scannedAppliedSum uint64
	scannedLimitBytes int64
	// entryBytes estimates the batches with entries since reclaimableBatch, up to a writtenBytes of scannedBytes.
	entryBytes, scannedBytes int64
	// checkpointedBytes is writtenBytes at the start of the last checkpoint.
	checkpointedBytes         int64
	checkpointRetryAt, scanAt time.Duration
}

type sizeMark struct {
	sequence    uint64
	bytesBefore int64
}

type pendingCheckpoint struct {
	id     uint64
	target *hostedShard
}

func (l *logState) hasPendingCheckpoint(target *hostedShard) bool {
	return slices.ContainsFunc(l.pendingCheckpoints, func(pending pendingCheckpoint) bool { return pending.target == target })
}

type releasedCheckpoint struct{ id, batch uint64 }

// countBytes returns the size of the part of the log that some replica needs.
func (l *logState) countBytes() int64 {
	if len(l.marks) == 0 {
		return 0
	}
	return l.writtenBytes - l.marks[0].bytesBefore
}

func (l *logState) addBatch(sequence uint64, sizeBytes int) {
	if len(l.marks) == 0 || l.writtenBytes-l.marks[len(l.marks)-1].bytesBefore > l.countBytes()/sizeMarkCount {
		l.marks = append(l.marks, sizeMark{sequence, l.writtenBytes})
	}
	l.writtenBytes += int64(l.measureBatch(sizeBytes))
}

func (e *Engine) openBatch(sequence uint64) {
	e.env.Batch = append(e.log.spare, batchFormat, 0, 0, 0, 0)
	e.env.OpenBatch, e.env.BatchUrgent = sequence, false
	e.log.spare, e.log.needsWrite = nil, false
}

func (e *Engine) writeBatch(ticked bool) {
	if e.env.DiskFailed {
		e.env.Batch = e.env.Batch[:batchPrefixBytes]
		return
	}
	if ticked && (len(e.env.Batch) > batchPrefixBytes || e.log.needsWrite) {
		e.env.BatchUrgent = true
	}
	if !e.env.BatchUrgent || e.log.inFlight != nil || e.now.Monotonic < e.log.nextWriteAt {
		return
	}
	batch, sequence := e.env.Batch, e.env.OpenBatch
	if sequence != e.env.FlushedBatch+1 {
		invariant.Failf("writing batch %d after flushed batch %d", sequence, e.env.FlushedBatch)
	}
	binary.LittleEndian.PutUint32(batch[1:], uint32(len(batch)-batchPrefixBytes))
	e.log.inFlightNumber = e.witnesses.numberBatch(len(batch) > batchPrefixBytes)
	e.log.inFlight = e.witnesses.appendTo(batch)
	e.log.addBatch(sequence, len(e.log.inFlight))
	e.openBatch(sequence + 1)
	e.log.writtenAt = e.now.Monotonic
	e.monitor.NoteFlushStart(e.now.Monotonic)
	e.host.WriteBatch(sequence, e.log.inFlight)
}

// computeFollowUpDelay returns how long a slow disk stays idle after a flush. The acknowledgements of that flush
// cause the next step of a table change, which would otherwise just miss the next batch and wait for two.
func (e *Engine) computeFollowUpDelay(flushDuration time.Duration) time.Duration {
	// The delay covers a tick of the leader's planner and a few fast round trips, and costs the disk at most an eighth of its time.
	const followUpDelay = 3 * tickInterval
	if e.env.ProtocolVersion < protocol.Version5 || !e.ownHealth.HasSlowDisk || flushDuration < 8*followUpDelay {
		return 0
	}
	return followUpDelay
}

// RequestFlush starts a batch by the next tick, so that an idle node learns of a failure of its store.
func (e *Engine) RequestFlush() { e.log.needsWrite = true }

// CompleteBatch reports the end of a WriteBatch. After an error the state of the
// file is unknown, so the node acknowledges nothing more until it restarts.
func (e *Engine) CompleteBatch(err error) {
	if e.log.inFlight == nil {
		// FlushedBatch would reach the open batch, whose records would be acknowledged unflushed.
		invariant.Failf("a batch completed with none in flight; batch %d is open", e.env.OpenBatch)
	}
	e.counters.Flushes++
	e.counters.FlushedBytes += uint64(len(e.log.inFlight))
	e.log.inFlight, e.log.spare = nil, recycleBuffer(e.log.inFlight)
	if err != nil {
		e.diskError, e.env.DiskFailed = err.Error(), true
		e.monitor.NoteDiskFailure()
		for _, hosted := range e.shardList {
			hosted.NoteDiskFailure()
			e.markDirty(hosted)
		}
		return
	}
	e.monitor.NoteFlushEnd(e.now.Monotonic)
	e.log.nextWriteAt = e.now.Monotonic + e.computeFollowUpDelay(e.now.Monotonic-e.log.writtenAt)
	e.witnesses.flushedNumber = e.log.inFlightNumber
	e.env.CompleteBatch(func(id quorum.ShardID) { e.noteReplicationInput(e.shardsByID[id]) })
	e.notifyFlushWaiters()
}
