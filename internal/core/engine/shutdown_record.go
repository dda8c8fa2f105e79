package engine

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/health"
	"bunting.example/wqkv/internal/core/quorum"
)

// A round of updateShutdownIntents visits every replica, so its interval grows with their number.
const minIntentInterval, intentIntervalPerShard = 100 * time.Millisecond, 100 * time.Microsecond

// intentRound describes the last round of updateShutdownIntents.
type intentRound struct {
	startedAt    time.Duration
	flushedBatch uint64
	// hasNoIntents is true if the round left no replica with an intent.
	hasNoIntents bool
}

// RecordShutdown is the last step of a graceful shutdown. Each replica whose shard would wait for dead voters after
// a reboot of this node halts and writes a shutdown record. IsShutdownFlushed reports when the records are durable.
func (e *Engine) RecordShutdown() (recordCount int) {
	e.BeginShutdown()
	for _, hosted := range e.shardList {
		// If the other voters are no quorum, the witnesses include those that have shut down, or else those that may only be paused.
		if hosted.RecordShutdown(e.isAbsent) || hosted.RecordShutdown(e.hasCrashed) || hosted.RecordShutdown(e.isLongDown) {
			recordCount++
			e.shutdownBatch = e.env.OpenBatch
			e.markDirty(hosted)
		}
	}
	return recordCount
}

// updateShutdownIntents keeps an intent on each replica that RecordShutdown would select.
func (e *Engine) updateShutdownIntents() {
	previous := e.intentRound
	interval := max(minIntentInterval, time.Duration(len(e.shardList))*intentIntervalPerShard)
	if e.shuttingDown || e.now.Monotonic-previous.startedAt < interval {
		return
	}
	e.intentRound = intentRound{startedAt: e.now.Monotonic, flushedBatch: e.env.FlushedBatch, hasNoIntents: true}
	if e.now.Monotonic-previous.startedAt > 2*interval {
		// The frames that were queued during a pause are read now, but may be older than the last flush.
		e.intentRound.flushedBatch = previous.flushedBatch
	}
	if previous.hasNoIntents && !slices.ContainsFunc(e.peerList, func(known *peer) bool { return e.isAbsent(known.id) }) {
		return
	}
	// A verdict alone discounts a pause of this process, in which the disk may have been copied.
	isAnswering := func(node quorum.NodeID) bool {
		known := e.findPeer(node)
		return node == e.self || known != nil && known.receivedAt > previous.startedAt && e.monitor.GetVerdict(node).State != health.Down
	}
	for _, hosted := range e.shardList {
		if hosted.UpdateShutdownIntent(e.isAbsent, isAnswering, previous.flushedBatch) {
			e.markDirty(hosted)
		}
		if hosted.HasData() && hosted.HasShutdownIntent() {
			e.intentRound.hasNoIntents = false
		}
	}
}

// isAbsent excludes a peer that has just shut down, which probably returns with this node, as in a restart of the whole cluster.
func (e *Engine) isAbsent(node quorum.NodeID) bool { return e.hasCrashed(node) || e.isLongDown(node) }

func (e *Engine) hasCrashed(node quorum.NodeID) bool {
	return e.wasDownFor(node, 0) && !e.monitor.GetVerdict(node).FollowsShutdown
}

func (e *Engine) isLongDown(node quorum.NodeID) bool {
	return e.wasDownFor(node, e.options.RecoveryTimeout)
}

// wasDownFor counts up to BeginShutdown, which excludes the peers whose connections the shutdown itself has closed.
func (e *Engine) wasDownFor(node quorum.NodeID, duration time.Duration) bool {
	verdict, end := e.monitor.GetVerdict(node), e.now.Monotonic
	if e.shuttingDown {
		end = e.shutdownBeganAt
	}
	return verdict.State == health.Down && end-verdict.Since >= duration
}

// IsShutdownFlushed reports that the records of RecordShutdown are durable, or that the disk has failed.
func (e *Engine) IsShutdownFlushed() bool {
	return e.env.FlushedBatch >= e.shutdownBatch || e.env.DiskFailed
}

// DiscardShutdownRecords takes an operator's word that no image of the disk from after its last shutdown, and no original of it, will be started.
func (e *Engine) DiscardShutdownRecords() {
	for _, hosted := range e.shardList {
		hosted.DiscardShutdownRecord()
		hosted.DiscardShutdownIntent()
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

// ListTrustWitnesses has an entry for each replica whose trust counts only beside the witnesses of its shutdown record or intent.
func (e *Engine) ListTrustWitnesses() map[quorum.ShardID][]quorum.NodeID {
	witnesses := map[quorum.ShardID][]quorum.NodeID{}
	for _, hosted := range e.shardList {
		if hosted.HasData() && len(hosted.GetTrustWitnesses()) > 0 {
			witnesses[hosted.id] = slices.Clone(hosted.GetTrustWitnesses())
		}
	}
	return witnesses
}
