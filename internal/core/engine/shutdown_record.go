package engine

import (
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

// RecordShutdown is the last step of a graceful shutdown. Each replica whose shard would wait for dead voters after
// a reboot of this node halts and writes a shutdown record. IsShutdownFlushed reports when the records are durable.
func (e *Engine) RecordShutdown() (recordCount int) {
	e.BeginShutdown()
	// A peer that has just shut down probably returns with this node, as in a restart of the whole cluster.
	hasCrashed := func(node quorum.NodeID) bool {
		return e.wasDownFor(node, 0) && !e.monitor.GetVerdict(node).FollowsShutdown
	}
	isLongDown := func(node quorum.NodeID) bool { return e.wasDownFor(node, e.options.RecoveryTimeout) }
	isAbsent := func(node quorum.NodeID) bool { return hasCrashed(node) || isLongDown(node) }
	for _, hosted := range e.shardList {
		// If the other voters are no quorum, the witnesses include those that have shut down, or else those that may only be paused.
		if hosted.RecordShutdown(isAbsent) || hosted.RecordShutdown(hasCrashed) || hosted.RecordShutdown(isLongDown) {
			recordCount++
			e.shutdownBatch = e.env.OpenBatch
			e.markDirty(hosted)
		}
	}
	return recordCount
}

// wasDownFor counts up to BeginShutdown, which excludes the peers whose connections the shutdown itself has closed.
func (e *Engine) wasDownFor(node quorum.NodeID, duration time.Duration) bool {
	verdict := e.monitor.GetVerdict(node)
	return verdict.State == health.Down && e.shutdownBeganAt-verdict.Since >= duration
}

// IsShutdownFlushed reports that the records of RecordShutdown are durable, or that the disk has failed.
func (e *Engine) IsShutdownFlushed() bool {
	return e.env.FlushedBatch >= e.shutdownBatch || e.env.DiskFailed
}

// DiscardShutdownRecords takes an operator's word that no image of the disk from after its last shutdown will be started.
func (e *Engine) DiscardShutdownRecords() {
	for _, hosted := range e.shardList {
		hosted.DiscardShutdownRecord()
	}
}

// CountShutdownRecords returns the number of replicas that have not recovered since their shutdown record.
func (e *Engine) CountShutdownRecords() (recordCount int) {
	for _, hosted := range e.shardList {
		if hosted.HasData() && hosted.HasShutdownRecord() {
			recordCount++
		}
	}
	return recordCount
}
