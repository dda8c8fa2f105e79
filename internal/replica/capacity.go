package replica

import "time"

// A member that lags is bounded in two ways: at a resource limit it receives nothing that
// enlarges its state, and during a snapshot transfer the writes that it misses must fit in memory.

const (
	// The backlog, in units of RetainedLogBytes, from which a leader refuses large writes and all
	// writes. Both are below snapshotRetentionFactor, beyond which the snapshot would be useless.
	largeWriteBacklogFactor = 8
	anyWriteBacklogFactor   = 12
	maxSmallWriteBytes      = 1 << 10
)

// HasCapacity reports whether a write quorum of members is below its memory and disk limits.
func (r *Replica) HasCapacity() bool { return r.getSelection().hasCapacity }

// canCatchUpWithinLimit reports that member is at a resource limit and that the leader's state is no larger
// than its own. Deletes and expiry thus reach it, and it recovers after a restart if the shard has not grown.
func (r *Replica) canCatchUpWithinLimit(member *peer) bool {
	health := r.env.Node.GetHealth(member.node)
	return health.Limited && !health.Down &&
		uint64(r.machine.getStore().CountDataBytes())+uint64(r.log.countBytesAfter(r.appliedIndex)) <= member.dataBytes
}

// CheckBackpressure reports whether a leader must refuse a write of sizeBytes so that a member can catch up
// from its snapshot. Neither a first transfer nor an unhealthy member delays any write.
func (r *Replica) CheckBackpressure(sizeBytes int) bool {
	if !r.IsLeader() || len(r.log.data) <= r.env.RetainedLogBytes {
		return false
	}
	for index := range r.peers {
		member := &r.peers[index]
		if member.snapshotIndex == 0 || !member.wasOverrun {
			continue
		}
		if health := r.env.Node.GetHealth(member.node); health.Down || health.Suspect || health.Limited {
			continue
		}
		backlogBytes := r.log.countBytesAfter(max(member.snapshotIndex, member.matchIndex))
		// Large writes stay refused until the member has caught up, or the backlog would never drain.
		member.needsBackpressure = member.needsBackpressure || backlogBytes > largeWriteBacklogFactor*r.env.RetainedLogBytes
		if member.needsBackpressure && sizeBytes > maxSmallWriteBytes || backlogBytes > anyWriteBacklogFactor*r.env.RetainedLogBytes {
			return true
		}
	}
	return false
}

// HasOversizedCheckpoint reports whether a new checkpoint would free a quarter of the current one's disk space.
func (r *Replica) HasOversizedCheckpoint() bool {
	const minFreedBytes = 64 << 10
	return r.appliedIndex != r.checkpointIndex && r.checkpointBytes-r.machine.getStore().CountDataBytes() > max(r.checkpointBytes/4, minFreedBytes)
}

// statePeak is the largest state that the entries in the log have produced.
type statePeak struct {
	dataBytes int64
	index     uint64
	reachedAt time.Duration
}

// compactThroughPeak drops the entries up to a state much larger than the present one, so that a lagging member
// gets a snapshot instead of passing through that state. A rejected Put of 40 bytes can add 64 KiB to it.
func (r *Replica) compactThroughPeak() {
	const minPeakAge = time.Second // healthy members have the peak's entries by then
	dataBytes := r.machine.getStore().CountDataBytes()
	if dataBytes > r.peak.dataBytes || r.peak.index <= r.log.base.Index {
		r.peak = statePeak{dataBytes, r.appliedIndex, r.env.Now}
	} else if r.peak.dataBytes-dataBytes > int64(r.env.RetainedLogBytes) && r.env.Now-r.peak.reachedAt >= minPeakAge &&
		r.peak.index <= r.getCompactionLimit() && !r.isSendingSnapshot() {
		r.log.compactThrough(r.peak.index)
	}
}
