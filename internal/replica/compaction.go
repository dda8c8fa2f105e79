package replica

import "bunting.example/wqkv/internal/invariant"

const (
	minCompactionBytes = 4 << 10
	// snapshotRetentionFactor extends RetainedLogBytes for a member that is catching up from a snapshot.
	snapshotRetentionFactor = 16
)

// compactLog drops applied entries from memory once every member has them, or once
// they exceed RetainedLogBytes; a member that lags further gets a snapshot.
func (r *Replica) compactLog() {
	retainedBytes := r.env.RetainedLogBytes
	threshold := min(minCompactionBytes, retainedBytes)
	if len(r.log.data) <= threshold {
		return
	}
	if r.isSendingSnapshot() {
		retainedBytes *= snapshotRetentionFactor
	}
	index := r.replicatedIndex
	if len(r.log.data) > retainedBytes {
		index = max(index, r.log.findIndexAtOffset(len(r.log.data)-retainedBytes))
	}
	index = min(index, r.getCompactionLimit())
	// Compaction moves the remaining entries, so it waits until it frees a comparable amount.
	if index > r.log.base.Index && r.log.getEnd(index) >= max(threshold, r.log.countBytesAfter(index)/2) {
		r.compactThrough(index)
	}
}

// GetCompactedIndex returns the last index whose entry is no longer in memory.
func (r *Replica) GetCompactedIndex() uint64 { return r.log.base.Index }

// RequestCompaction drops the entries through index, unless a checkpoint or a snapshot still needs them.
func (r *Replica) RequestCompaction(index uint64) {
	if index > r.log.base.Index && index <= r.getCompactionLimit() && !r.isSendingSnapshot() {
		r.compactThrough(index)
	}
}

func (r *Replica) getCompactionLimit() uint64 {
	limit := min(r.appliedIndex, r.savedIndex)
	if r.pendingBase != nil {
		limit = min(limit, r.pendingBase.Position.Index)
	}
	return limit
}

func (r *Replica) compactThrough(index uint64) {
	if limit := r.getCompactionLimit(); index > limit {
		invariant.Failf("shard %d: compacting through index %d, after the limit %d", r.shard, index, limit)
	}
	r.log.compactThrough(index)
}
