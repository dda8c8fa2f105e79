package replica

import "bunting.example/wqkv/internal/base/invariant"

const (
	minCompactionBytes = 4 << 10
	// snapshotRetentionFactor extends RetainedLogBytes for a member that is catching up from a snapshot.
	snapshotRetentionFactor = 16
)

// compactLog drops applied entries from memory once every member has them, or once they exceed RetainedLogBytes or this
// replica's share of the node's budget; a member that lags further gets a snapshot. The budget spares what healthy members need.
func (r *Replica) compactLog() {
	retainedBytes := r.env.RetainedLogBytes
	threshold := min(minCompactionBytes, retainedBytes)
	if len(r.log.data) > threshold {
		if r.isSendingSnapshot() {
			retainedBytes *= snapshotRetentionFactor
		}
		index := max(r.replicatedIndex, r.findIndexRetaining(retainedBytes))
		if shareBytes := r.env.RetainedLogBudgetBytes / max(r.env.retainingCount, 1); len(r.log.data) > shareBytes {
			index = max(index, min(r.findIndexRetaining(shareBytes), r.findIndexOfHealthyMembers()))
		}
		index = min(index, r.getCompactionLimit())
		// Compaction moves the remaining entries, so it waits until it frees a comparable amount.
		if index > r.log.base.Index && r.log.getEnd(index) >= max(threshold, r.log.countBytesAfter(index)/2) {
			r.compactThrough(index)
		}
	}
	r.setRetaining(len(r.log.data) > threshold)
}

// findIndexRetaining returns the first index after which the entries take at most sizeBytes.
func (r *Replica) findIndexRetaining(sizeBytes int) uint64 {
	if len(r.log.data) <= sizeBytes {
		return 0
	}
	return r.log.findIndexAtOffset(len(r.log.data) - sizeBytes)
}

// findIndexOfHealthyMembers returns an index that a leader need not send to any member that is healthy or catches up from a snapshot.
func (r *Replica) findIndexOfHealthyMembers() uint64 {
	lowest := r.log.last.Index
	for index := 0; r.IsLeader() && index < len(r.peers); index++ {
		member, policy := &r.peers[index], r.getPolicy()
		isHealthy := !(policy.Suspect | policy.Limited).Has(index) && member.nextIndex > r.log.base.Index
		if index != r.selfIndex && !policy.Down.Has(index) && (isHealthy || member.snapshotIndex != 0) {
			lowest = min(lowest, max(member.matchIndex, member.firstIndex, member.snapshotIndex))
		}
	}
	return lowest
}

func (r *Replica) setRetaining(isRetaining bool) {
	if isRetaining && !r.log.isRetaining {
		r.env.retainingCount++
	} else if !isRetaining && r.log.isRetaining {
		r.env.retainingCount--
	}
	r.log.isRetaining = isRetaining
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
