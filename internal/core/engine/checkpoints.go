package engine

import (
	"cmp"
	"slices"
	"time"

	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/daemon/storage"
)

const (
	// checkpointRetryDelay follows a failed checkpoint, which usually means a full disk.
	checkpointRetryDelay = time.Second
	// limitedLogDivisor shortens the log of a node at a resource limit.
	limitedLogDivisor = 8
	// maxTailLogFactor times MinLogBytes bounds what the archive's tails add to the log, and so to a restart.
	maxTailLogFactor = 2
	// scannedShardsPerTick spaces the scans for the oldest shard, unless the last one began a checkpoint.
	scannedShardsPerTick = 256
	// The checkpoint of a small shard takes two flushes and no bandwidth, so several of those may run at once.
	maxPendingCheckpoints   = 16
	maxConcurrentShardBytes = 1 << 20
	// minIdleBatchCount exceeds the batches in which a node with few replicas witnesses its peers' renewed base records.
	minIdleBatchCount = 16
	// renewalLogDivisor gives the part of the limit that new entries take before renewed base records are renewed again.
	renewalLogDivisor = 4
	// minRenewalBytesPerShard, a fraction of a base record, applies instead if the limit is far below the size of those.
	minRenewalBytesPerShard = 64
	// maxJointRenewalBytes bounds the base records that join the oldest one in its batch.
	maxJointRenewalBytes = 64 << 10
)

// maintainLog frees what flushed base records have made obsolete, and writes checkpoints,
// oldest first, at a rate that keeps the log near a fraction of the state's size.
func (e *Engine) maintainLog() {
	if e.env.DiskFailed {
		return
	}
	e.log.needsWrite = e.log.needsWrite || e.monitor.NeedsSampleFlush(e.now.Monotonic)
	e.log.released = slices.DeleteFunc(e.log.released, func(released releasedCheckpoint) bool {
		if released.batch <= e.env.FlushedBatch {
			e.deleteCheckpoint(released.id)
		}
		return released.batch <= e.env.FlushedBatch
	})
	if e.log.truncateAfter <= e.env.FlushedBatch && e.log.truncateTo > e.log.truncatedTo {
		e.truncateLog(e.log.truncateTo)
	}
	if isDue(&e.log.scanAt, e.now.Monotonic, tickInterval*time.Duration(len(e.shardList)/scannedShardsPerTick)) {
		e.startCheckpoints()
	}
}

func (e *Engine) deleteCheckpoint(id uint64) {
	for _, hosted := range e.shardList {
		if hosted.GetCheckpointID() == id {
			invariant.Failf("deleting checkpoint %016x, the base of shard %d", id, hosted.GetShard())
		}
	}
	e.host.DeleteCheckpoint(id)
}

// truncateLog drops the batches before sequence.
func (e *Engine) truncateLog(sequence uint64) {
	if sequence > e.env.FlushedBatch {
		invariant.Failf("truncating the log to batch %d, after flushed batch %d", sequence, e.env.FlushedBatch)
	}
	for _, hosted := range e.shardList {
		if baseBatch, _ := hosted.GetDiskUsage(); baseBatch != 0 && baseBatch < sequence {
			invariant.Failf("truncating the log to batch %d, and shard %d needs batch %d", sequence, hosted.GetShard(), baseBatch)
		}
	}
	e.log.truncatedTo = sequence
	e.host.TruncateLog(sequence)
}

// startCheckpoints begins one, or several while the log is over its limit.
func (e *Engine) startCheckpoints() {
	for range maxPendingCheckpoints {
		if !e.startCheckpoint() || !e.log.isOverLimit {
			return
		}
	}
}

func (e *Engine) startCheckpoint() (hasBegun bool) {
	oldestBase := e.env.FlushedBatch
	var oldest *hostedShard
	// The last flushed batch stays, for its witness numbers.
	neededFrom, lastBase, stateBytes := e.env.FlushedBatch, uint64(0), int64(0)
	var appliedSum uint64
	for _, candidate := range e.shardList {
		appliedSum += candidate.GetAppliedIndex()
		baseBatch, checkpointBytes := candidate.GetDiskUsage()
		stateBytes, lastBase = stateBytes+checkpointBytes, max(lastBase, baseBatch)
		if baseBatch == 0 {
			continue
		}
		if neededFrom = min(neededFrom, baseBatch); baseBatch < oldestBase && !e.log.hasPendingCheckpoint(candidate) {
			oldest, oldestBase = candidate, baseBatch
		}
	}
	if e.log.truncateTo == e.log.truncatedTo && neededFrom > e.log.truncateTo {
		e.log.truncateTo, e.log.truncateAfter = neededFrom, lastBase
	}
	for len(e.log.marks) > 1 && e.log.marks[1].sequence <= neededFrom {
		e.log.marks = e.log.marks[1:]
	}
	if oldest == nil || e.now.Monotonic < e.log.checkpointRetryAt {
		return false
	}
	// Each round of checkpoints rewrites the tails, whose records are about to be written as files anyway.
	limit := max(e.options.MinLogBytes, stateBytes/2+min(e.env.Files.GetTailBytes(), maxTailLogFactor*e.options.MinLogBytes))
	logBytes := e.log.countBytes()
	if e.resourceLimit != "" {
		limit /= limitedLogDivisor
	}
	e.advanceReclaimableBatch(appliedSum, lastBase, limit)
	isReclaimable := oldestBase <= e.log.reclaimableBatch
	e.log.isOverLimit = isReclaimable && logBytes >= 3*limit/2
	if count := len(e.log.pendingCheckpoints); count > 0 {
		// A rewrite waits until none is pending.
		if hasBegun = e.log.isOverLimit && count < maxPendingCheckpoints && oldest.EstimateDataBytes() <= maxConcurrentShardBytes && !slices.ContainsFunc(e.shardList, e.needsRewrite); hasBegun {
			e.beginCheckpoint(oldest)
		}
		return hasBegun
	}
	isPaced := e.log.writtenBytes-e.log.checkpointedBytes >= limit/int64(len(e.shardList))
	isOldestDue := neededFrom < e.log.repairTo || e.log.isOverLimit || isReclaimable && logBytes >= limit/2 && isPaced
	// Rewrites alternate with the oldest shard, so that neither blocks the other, even if it always fails.
	var rewritten *hostedShard
	if !isOldestDue || !e.log.wasRewrite {
		rewritten = e.selectRewrite()
	}
	if e.log.wasRewrite = rewritten != nil; e.log.wasRewrite {
		e.beginCheckpoint(rewritten)
	} else if isOldestDue {
		if e.beginCheckpoint(oldest); len(e.log.pendingCheckpoints) == 0 && !e.log.isOverLimit { // over the limit, startCheckpoints continues
			e.renewUnchangedBases(int(min(limit/renewalLogDivisor, maxJointRenewalBytes)))
		}
	}
	return e.log.wasRewrite || isOldestDue
}

// renewUnchangedBases renews the oldest base records that need no new checkpoint. Alone, each would take a flush and a block.
func (e *Engine) renewUnchangedBases(maxBytes int) {
	getBaseBatch := func(hosted *hostedShard) uint64 {
		baseBatch, _ := hosted.GetDiskUsage()
		return baseBatch
	}
	candidates := slices.DeleteFunc(slices.Clone(e.shardList), func(hosted *hostedShard) bool {
		baseBatch := getBaseBatch(hosted)
		return baseBatch == 0 || baseBatch > min(e.log.reclaimableBatch, e.env.FlushedBatch) || !hosted.HasCurrentCheckpoint() || e.log.hasPendingCheckpoint(hosted)
	})
	slices.SortStableFunc(candidates, func(a, b *hostedShard) int { return cmp.Compare(getBaseBatch(a), getBaseBatch(b)) })
	initialBytes := len(e.env.Batch)
	for index := 0; index < len(candidates) && len(e.env.Batch)-initialBytes < maxBytes; index++ {
		e.beginCheckpoint(candidates[index])
	}
}

// advanceReclaimableBatch keeps checkpoints from causing each other without end: a base record can take a whole
// block, so those of all replicas alone can exceed limit. They are renewed again only after entries of a part of limit.
// Batches without entries count once they outnumber half of the base records.
func (e *Engine) advanceReclaimableBatch(appliedSum, lastBase uint64, limit int64) {
	hasIdleGrowth := e.log.writtenBytes-e.log.checkpointedBytes >= limit/2 &&
		e.env.FlushedBatch > lastBase+uint64(max(len(e.shardList)/2, minIdleBatchCount))
	if appliedSum != e.log.scannedAppliedSum {
		e.log.entryBytes += max(e.log.writtenBytes-e.log.scannedBytes, 0)
		e.log.scannedAppliedSum, e.log.scannedBytes = appliedSum, max(e.log.writtenBytes, e.log.scannedBytes)
	}
	if hasIdleGrowth || e.log.entryBytes >= max(limit/renewalLogDivisor, int64(len(e.shardList))*minRenewalBytesPerShard) || limit != e.log.scannedLimitBytes {
		e.log.reclaimableBatch, e.log.entryBytes, e.log.scannedLimitBytes = e.env.OpenBatch, 0, limit
	}
}

// needsRewrite reports that the checkpoint of hosted must be replaced whatever its age.
// Few writes arrive at a resource limit, so the log's growth would not free the space of deleted data.
func (e *Engine) needsRewrite(hosted *hostedShard) bool {
	return hosted.HasDamagedCheckpoint() || hosted.HasOutdatedCheckpoint() || e.resourceLimit != "" && hosted.HasOversizedCheckpoint()
}

// selectRewrite returns the next shard that needs one, or nil.
func (e *Engine) selectRewrite() *hostedShard {
	for range e.shardList {
		e.log.rewriteIndex = (e.log.rewriteIndex + 1) % len(e.shardList)
		if candidate := e.shardList[e.log.rewriteIndex]; e.needsRewrite(candidate) {
			return candidate
		}
	}
	return nil
}

// MeasureLargestShard returns the data bytes of the largest replica.
func (e *Engine) MeasureLargestShard() (sizeBytes int64) {
	for _, hosted := range e.shardList {
		sizeBytes = max(sizeBytes, hosted.EstimateDataBytes())
	}
	return sizeBytes
}

func (e *Engine) beginCheckpoint(target *hostedShard) {
	if e.log.hasPendingCheckpoint(target) {
		invariant.Failf("shard %d begins a checkpoint during another", target.GetShard())
	}
	e.log.checkpointedBytes, e.log.scanAt = e.log.writtenBytes, 0
	e.markDirty(target)
	if view := target.BeginCheckpoint(); view != nil {
		id := e.env.Rand.Uint64() | 1
		e.log.pendingCheckpoints = append(e.log.pendingCheckpoints, pendingCheckpoint{id, target})
		e.host.WriteCheckpoint(id, view)
	} else {
		e.log.scannedBytes = e.log.writtenBytes + int64(e.log.measureBatch(len(e.env.Batch))) // a base record is no entry
	}
}

// RepairDamage replaces a damaged checkpoint, or makes a damaged part of the log obsolete, with new checkpoints.
func (e *Engine) RepairDamage(damage storage.Damage) {
	e.log.repairTo, e.log.needsWrite = max(e.log.repairTo, damage.TruncateTo), true
	for _, hosted := range e.shardList {
		if damage.CheckpointID != 0 && hosted.GetCheckpointID() == damage.CheckpointID {
			hosted.NoteDamagedCheckpoint()
		}
	}
}

// CompleteCheckpoint reports the end of a WriteCheckpoint.
func (e *Engine) CompleteCheckpoint(id uint64, sizeBytes int64, err error) {
	index := slices.IndexFunc(e.log.pendingCheckpoints, func(pending pendingCheckpoint) bool { return pending.id == id })
	if index < 0 {
		return
	}
	target := e.log.pendingCheckpoints[index].target
	e.log.pendingCheckpoints, e.log.scanAt = slices.Delete(e.log.pendingCheckpoints, index, index+1), 0
	if err != nil {
		e.log.checkpointRetryAt = e.now.Monotonic + checkpointRetryDelay
		target.FinishCheckpoint(shard.Checkpoint{})
		return
	}
	e.counters.Checkpoints++
	target.FinishCheckpoint(shard.Checkpoint{ID: id, SizeBytes: sizeBytes})
	e.markDirty(target)
	// Truncation needs a checkpoint of every shard, so at one per tick the log's size would grow with their count.
	if e.log.isOverLimit && !e.env.DiskFailed {
		e.startCheckpoints()
	}
}
