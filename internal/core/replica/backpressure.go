package replica

// A member at a resource limit receives nothing that enlarges its state.

// canCatchUpWithinLimit reports that the member at index is at a resource limit and that the leader's state is no larger
// than its own. Deletes and expiry thus reach it, and it recovers after a restart if the shard has not grown.
func (r *Replica) canCatchUpWithinLimit(index int) bool {
	policy := r.getPolicy()
	return (policy.Limited &^ policy.Down).Has(index) &&
		uint64(r.application.EstimateDataBytes())+uint64(r.log.countBytesAfter(r.log.appliedIndex)) <= r.members.peers[index].dataBytes
}
