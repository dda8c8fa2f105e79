package replica

import "bunting.example/wqkv/internal/base/invariant"

const (
	minCompactionBytes = 4 << 10
	// stateCopyRetentionFactor extends RetainedLogBytes for a member that is catching up from a state copy.
	stateCopyRetentionFactor = 16
)

// compactLog drops applied entries from memory once every member has them, or once they exceed RetainedLogBytes or this
// replica's share of the node's budget; a member that lags further gets the backlog or a state copy. The budget spares what healthy members need.
func (r *Replica) compactLog() {
	retainedBytes := r.env.RetainedLogBytes
	threshold := min(minCompactionBytes, retainedBytes)
	if len(r.log.data) > threshold {
		if r.isSendingStateCopy() {
			retainedBytes *= stateCopyRetentionFactor
		}
		inFlightBytes := r.env.grantExtension(r.leadership.windowDemandBytes)
		index := max(r.replicatedIndex, r.log.findIndexRetaining(retainedBytes+inFlightBytes))
		if shareBytes := r.env.RetainedLogBudgetBytes/max(r.env.retainingCount, 1) + inFlightBytes; len(r.log.data) > shareBytes {
			index = max(index, min(r.log.findIndexRetaining(shareBytes), r.findIndexOfHealthyMembers()))
		}
		index = min(index, r.getCompactionLimit())
		// Compaction moves the remaining entries, so it waits until it frees a comparable amount.
		if index > r.log.base.Index && r.log.getEnd(index) >= max(threshold, r.log.countBytesAfter(index)/2) {
			r.compactThrough(index)
		}
	}
	r.log.setRetaining(r.env, len(r.log.data) > threshold)
}

// findIndexOfHealthyMembers returns an index that a leader need not send to any member that is healthy or catches up from a state copy.
func (r *Replica) findIndexOfHealthyMembers() uint64 {
	lowest := r.log.last.Index
	for index := 0; r.IsLeader() && index < len(r.members.peers); index++ {
		member, policy := &r.members.peers[index], r.getPolicy()
		isHealthy := !(policy.Suspect | policy.Limited).Has(index) && member.nextIndex > r.log.base.Index
		if index != r.members.selfIndex && !policy.Down.Has(index) && (isHealthy || member.stateCopyIndex != 0) {
			lowest = min(lowest, member.getWindowStart())
		}
	}
	return lowest
}

// ReleaseLogSlack frees the capacity that compaction leaves for later entries.
func (r *Replica) ReleaseLogSlack() {
	r.log.data, r.log.slots = dropPrefix(r.log.data, 0, 2*minCompactionBytes), dropPrefix(r.log.slots, 0, minCompactionBytes/32)
}

func (r *Replica) getCompactionLimit() uint64 {
	limit := min(r.log.appliedIndex, r.disk.savedIndex)
	if r.disk.pendingBase != nil {
		limit = min(limit, r.disk.pendingBase.Position.Index)
	}
	return limit
}

func (r *Replica) compactThrough(index uint64) {
	if limit := r.getCompactionLimit(); index > limit {
		invariant.Failf("shard %d: compacting through index %d, after the limit %d", r.shard, index, limit)
	}
	r.extendBacklog(index)
	r.log.compactThrough(index)
}
