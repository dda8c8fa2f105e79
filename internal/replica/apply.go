package replica

import "bunting.example/wqkv/internal/kv"

const (
	minCompactionBytes = 4 << 10
	// snapshotRetentionFactor extends RetainedLogBytes for a member that is catching up from a snapshot.
	snapshotRetentionFactor = 16
)

// maxPrefetchedEntries keeps the keys of a long catch-up from evicting each other before they are used.
const maxPrefetchedEntries = 256

// Prefetch queues the keys that the next Flush is likely to read or write, and returns their number.
func (r *Replica) Prefetch(prefetcher *kv.Prefetcher) (keyCount int) {
	if r.IsLeader() {
		r.advanceCommit()
	}
	if r.mustApply() {
		keyCount = min(maxPrefetchedEntries, r.countUnapplied())
		for offset := range uint64(keyCount) {
			prefetcher.AddKey(r.machine.getStore(), r.log.getSlot(r.appliedIndex+1+offset).keyHash)
		}
	}
	for _, round := range r.rounds {
		if !round.isPrefetched && len(round.replies) >= round.askedCount {
			round.isPrefetched, keyCount = true, keyCount+len(round.reads)
			for index := range round.reads {
				prefetcher.AddKey(r.machine.getStore(), round.reads[index].keyHash)
			}
		}
	}
	return keyCount
}

// countUnapplied returns the number of committed entries that are not applied.
func (r *Replica) countUnapplied() int { return int(r.commitIndex - r.appliedIndex) }

// mustApply is false while the committed entries can wait for an ApplyJob.
func (r *Replica) mustApply() bool {
	return r.IsLeader() || len(r.configs) > 1 || len(r.rounds) > 0 || len(r.waitingReads) > 0 || r.openRound != nil
}

func (r *Replica) applyEntries() {
	count, answeredCount := r.countUnapplied(), 0
	if count == 0 {
		return
	}
	for range count {
		r.appliedIndex++
		switch next := r.log.getEntry(r.appliedIndex); next.kind {
		case commandEntry:
			r.machine.getStore().Apply(r.appliedIndex, next.payload, r.log.getSlot(r.appliedIndex).keyHash, &r.env.result)
			if answeredCount < len(r.proposals) && r.proposals[answeredCount].index == r.appliedIndex {
				r.respond(r.proposals[answeredCount].request)
				answeredCount++
			}
		case configEntry:
			r.applyConfig()
		}
	}
	r.proposals = r.proposals[:copy(r.proposals, r.proposals[answeredCount:])]
	r.answerWaitingReads()
	r.compactThroughPeak()
}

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
		r.log.compactThrough(index)
	}
}

func (r *Replica) getCompactionLimit() uint64 {
	limit := min(r.appliedIndex, r.savedIndex)
	if r.pendingBase != nil {
		limit = min(limit, r.pendingBase.Position.Index)
	}
	return limit
}
