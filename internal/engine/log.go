package engine

import (
	"encoding/binary"
	"slices"
	"time"

	"bunting.example/wqkv/internal/replica"
)

// A batch is its format version, the length of the replicas' records as 4 bytes, those
// records, and the witness numbers. One batch is in flight while the next one fills.
const (
	batchFormat      = 1
	batchPrefixBytes = 5
	// checkpointRetryDelay follows a failed checkpoint, which usually means a full disk.
	checkpointRetryDelay = time.Second
	// limitedLogDivisor shortens the log of a node at a resource limit.
	limitedLogDivisor = 8
	// sizeMarkCount is about how many points of the log have a recorded size.
	sizeMarkCount = 1024
)

type logState struct {
	inFlight, spare []byte
	inFlightNumber  uint64
	// needsWrite asks for a batch by the next tick even if it has no records.
	needsWrite bool

	// writtenBytes counts all batches, and marks records it at some of them, oldest first.
	writtenBytes int64
	marks        []sizeMark
	// truncateTo becomes safe, and released checkpoints can go, once the given batch is flushed.
	truncateTo, truncateAfter, truncatedTo uint64
	released                               []releasedCheckpoint

	checkpointID    uint64
	checkpointShard *shard
	// checkpointedBytes is writtenBytes at the start of the last checkpoint.
	checkpointedBytes int64
	checkpointRetryAt time.Duration
}

type sizeMark struct {
	sequence    uint64
	bytesBefore int64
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
	l.writtenBytes += int64(sizeBytes)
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
	if !e.env.BatchUrgent || e.log.inFlight != nil {
		return
	}
	batch, sequence := e.env.Batch, e.env.OpenBatch
	binary.LittleEndian.PutUint32(batch[1:], uint32(len(batch)-batchPrefixBytes))
	e.witnesses.lastNumber++
	e.log.inFlight, e.log.inFlightNumber = e.witnesses.appendTo(batch), e.witnesses.lastNumber
	e.log.addBatch(sequence, len(e.log.inFlight))
	e.openBatch(sequence + 1)
	e.monitor.NoteFlushStart(e.now.Monotonic)
	e.host.WriteBatch(sequence, e.log.inFlight)
}

// CompleteBatch reports the end of a WriteBatch. After an error the state of the
// file is unknown, so the node acknowledges nothing more until it restarts.
func (e *Engine) CompleteBatch(err error) {
	e.counters.Flushes++
	e.counters.FlushedBytes += uint64(len(e.log.inFlight))
	e.log.inFlight, e.log.spare = nil, recycleBuffer(e.log.inFlight)
	if err != nil {
		e.diskError, e.env.DiskFailed = err.Error(), true
		e.monitor.NoteDiskFailure()
		for _, shard := range e.shardList {
			shard.NoteDiskFailure()
			e.markDirty(shard)
		}
		return
	}
	e.monitor.NoteFlushEnd(e.now.Monotonic)
	e.env.FlushedBatch++
	e.witnesses.flushedNumber = e.log.inFlightNumber
	e.notifyFlushWaiters()
}

// maintainLog frees what flushed base records have made obsolete, and writes checkpoints one
// at a time, oldest first, at a rate that keeps the log near a fraction of the state's size.
func (e *Engine) maintainLog() {
	if e.env.DiskFailed {
		return
	}
	e.log.needsWrite = e.log.needsWrite || e.monitor.NeedsFlushProbe(e.now.Monotonic)
	e.log.released = slices.DeleteFunc(e.log.released, func(released releasedCheckpoint) bool {
		if released.batch <= e.env.FlushedBatch {
			e.host.DeleteCheckpoint(released.id)
		}
		return released.batch <= e.env.FlushedBatch
	})
	if e.log.truncateAfter <= e.env.FlushedBatch && e.log.truncateTo > e.log.truncatedTo {
		e.log.truncatedTo = e.log.truncateTo
		e.host.TruncateLog(e.log.truncateTo)
	}
	e.startCheckpoint()
}

func (e *Engine) startCheckpoint() {
	var oldest *shard
	// The last flushed batch stays, for its witness numbers.
	neededFrom, lastBase, stateBytes := e.env.FlushedBatch, uint64(0), int64(0)
	for _, candidate := range e.shardList {
		baseBatch, checkpointBytes := candidate.GetDiskUsage()
		stateBytes, lastBase = stateBytes+checkpointBytes, max(lastBase, baseBatch)
		if baseBatch != 0 && baseBatch < neededFrom {
			oldest, neededFrom = candidate, baseBatch
		}
	}
	if e.log.truncateTo == e.log.truncatedTo && neededFrom > e.log.truncateTo {
		e.log.truncateTo, e.log.truncateAfter = neededFrom, lastBase
	}
	for len(e.log.marks) > 1 && e.log.marks[1].sequence <= neededFrom {
		e.log.marks = e.log.marks[1:]
	}
	if oldest == nil || e.log.checkpointShard != nil || e.now.Monotonic < e.log.checkpointRetryAt {
		return
	}
	limit, logBytes := max(e.options.MinLogBytes, stateBytes/2), e.log.countBytes()
	if e.resourceLimit != "" {
		// Few writes arrive at a resource limit, so the log's growth would not free the space of deleted data.
		if index := slices.IndexFunc(e.shardList, (*shard).HasOversizedCheckpoint); index >= 0 {
			e.beginCheckpoint(e.shardList[index])
			return
		}
		limit /= limitedLogDivisor
	}
	isPaced := e.log.writtenBytes-e.log.checkpointedBytes >= limit/int64(len(e.shardList))
	if logBytes < limit/2 || logBytes < 3*limit/2 && !isPaced {
		return
	}
	e.beginCheckpoint(oldest)
}

func (e *Engine) beginCheckpoint(target *shard) {
	e.log.checkpointedBytes = e.log.writtenBytes
	e.markDirty(target)
	if snapshot := target.BeginCheckpoint(); snapshot != nil {
		e.log.checkpointID, e.log.checkpointShard = e.env.Rand.Uint64()|1, target
		e.host.WriteCheckpoint(e.log.checkpointID, snapshot)
	}
}

// CompleteCheckpoint reports the end of a WriteCheckpoint.
func (e *Engine) CompleteCheckpoint(id uint64, sizeBytes int64, err error) {
	target := e.log.checkpointShard
	if target == nil || id != e.log.checkpointID {
		return
	}
	e.log.checkpointShard = nil
	if err != nil {
		e.log.checkpointRetryAt = e.now.Monotonic + checkpointRetryDelay
		target.FinishCheckpoint(replica.Checkpoint{})
		return
	}
	e.counters.Checkpoints++
	target.FinishCheckpoint(replica.Checkpoint{ID: id, SizeBytes: sizeBytes})
	e.markDirty(target)
}
