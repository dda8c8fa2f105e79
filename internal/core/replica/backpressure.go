package replica

// A member that lags is bounded in two ways: at a resource limit it receives nothing that
// enlarges its state, and while it receives a state copy the writes that it misses must fit in memory.

const (
	// The backlog, in units of RetainedLogBytes, from which a leader refuses large writes and all
	// writes. Both are below stateCopyRetentionFactor, beyond which the state copy would be useless.
	largeWriteBacklogFactor = 8
	anyWriteBacklogFactor   = 12
	maxSmallWriteBytes      = 1 << 10
)

// canCatchUpWithinLimit reports that the member at index is at a resource limit and that the leader's state is no larger
// than its own. Deletes and expiry thus reach it, and it recovers after a restart if the shard has not grown.
func (r *Replica) canCatchUpWithinLimit(index int) bool {
	policy := r.getPolicy()
	return (policy.Limited &^ policy.Down).Has(index) &&
		uint64(r.application.EstimateDataBytes())+uint64(r.log.countBytesAfter(r.log.appliedIndex)) <= r.members.peers[index].dataBytes
}

// CheckBackpressure reports whether a leader must refuse a write of sizeBytes so that a member can catch up
// from its state copy. Neither a first state copy nor an unhealthy member delays any write.
func (r *Replica) CheckBackpressure(sizeBytes int) bool {
	if !r.IsLeader() || len(r.log.data) <= r.env.RetainedLogBytes {
		return false
	}
	for index := range r.members.peers {
		member := &r.members.peers[index]
		if member.stateCopyIndex == 0 || !member.wasOverrun {
			continue
		}
		if policy := r.getPolicy(); (policy.Down | policy.Suspect | policy.Limited).Has(index) {
			continue
		}
		backlogBytes := r.log.countBytesAfter(max(member.stateCopyIndex, member.matchIndex))
		// Large writes stay refused until the member has caught up, or the backlog would never drain.
		member.needsBackpressure = member.needsBackpressure || backlogBytes > largeWriteBacklogFactor*r.env.RetainedLogBytes
		if member.needsBackpressure && sizeBytes > maxSmallWriteBytes || backlogBytes > anyWriteBacklogFactor*r.env.RetainedLogBytes {
			return true
		}
	}
	return false
}
