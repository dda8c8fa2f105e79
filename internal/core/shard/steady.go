package shard

import "time"

// HasPolledRequests reports whether some request waits for a condition that only Flush evaluates.
func (s *Shard) HasPolledRequests() bool {
	if !s.IsLeader() {
		return s.pendingWeight > 0
	}
	return len(s.queuedWrites) > 0 || len(s.turnQueues) > 0 || len(s.transitLookups) > 0
}

// NeedsFlush is that of the replica, for the whole shard.
func (s *Shard) NeedsFlush() bool { return s.replica.NeedsFlush() || s.HasPolledRequests() }

// GetFastTickTime is that of the replica, for the whole shard.
func (s *Shard) GetFastTickTime() time.Duration {
	if s.HasPolledRequests() {
		return 0
	}
	return s.replica.GetFastTickTime()
}

// CanSkipTick is that of the replica, for the whole shard. The committed entries then wait longer for BeginApplyJob.
func (s *Shard) CanSkipTick() bool {
	return s.replica.CanSkipTick() && !s.HasPolledRequests() && !s.files.NeedsNextTick()
}
