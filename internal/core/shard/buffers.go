package shard

import "slices"

// ReleaseBuffers frees the empty buffers that the shard keeps for reuse. Each is bounded, but no limit counts
// their sum over all shards, so call it about every second.
func (s *Shard) ReleaseBuffers() {
	// The first of the node's free batches has been unused for the longest time.
	s.env.freeReadBatches = slices.Delete(s.env.freeReadBatches, 0, min(len(s.env.freeReadBatches), 1))
	releaseIfEmpty(&s.readBatches)
	releaseIfEmpty(&s.waitingReads)
	releaseIfEmpty(&s.proposals)
	releaseIfEmpty(&s.queuedWrites)
	releaseIfEmpty(&s.unapplied.hashes)
	s.releaseJobBuffers()
	s.replica.ReleaseLogSlack()
}

func (s *Shard) releaseJobBuffers() {
	job := &s.machine.job
	if !job.mutex.TryLock() {
		return
	}
	defer job.mutex.Unlock()
	if job.store == nil {
		job.entries, job.keyHashes = keepIfUsed(job.entries), keepIfUsed(job.keyHashes)
	}
}

// keepIfUsed returns nil unless the last job has used an eighth of buffer. Otherwise it empties buffer, so
// that the next call frees it if no job has run. A busy follower thus does not grow its buffers again after every call.
func keepIfUsed[Element any](buffer []Element) []Element {
	if len(buffer) <= cap(buffer)/8 {
		return nil
	}
	return buffer[:0]
}

func releaseIfEmpty[Element any](buffer *[]Element) {
	if len(*buffer) == 0 {
		*buffer = nil
	}
}
