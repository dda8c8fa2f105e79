package shard

// ReleaseBuffers frees the empty buffers that the shard keeps for reuse. Each is bounded, but no limit counts
// their sum over all shards, so call it about every second.
func (s *Shard) ReleaseBuffers() {
	s.freeReadBatches = nil
	releaseIfEmpty(&s.readBatches)
	releaseIfEmpty(&s.waitingReads)
	releaseIfEmpty(&s.proposals)
	releaseIfEmpty(&s.queuedWrites)
	releaseIfEmpty(&s.unapplied.hashes)
	if job := &s.machine.job; job.mutex.TryLock() {
		if job.store == nil {
			job.entries, job.keyHashes = nil, nil
		}
		job.mutex.Unlock()
	}
	s.replica.ReleaseLogSlack()
}

func releaseIfEmpty[Element any](buffer *[]Element) {
	if len(*buffer) == 0 {
		*buffer = nil
	}
}
