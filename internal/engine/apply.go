package engine

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/kv"
)

// No request waits for a follower to apply its entries, which is a third of a busy
// node's work and arrives in bursts. So Emit leaves that to ApplyBacklog, which the
// driver calls in small steps after it has sent its frames and responses.

// Flush is Emit followed by the whole backlog.
func (e *Engine) Flush() time.Duration {
	deadline := e.Emit()
	for e.ApplyBacklog() {
	}
	return deadline
}

// CountBacklog returns the number of committed entries that wait for ApplyBacklog.
func (e *Engine) CountBacklog() int {
	count := 0
	for _, waiting := range e.backlogShards {
		count += waiting.CountUnapplied()
	}
	return count
}

// ApplyBacklog applies up to ApplyStepEntries entries, oldest shard first, and reports whether more remain.
func (e *Engine) ApplyBacklog() bool {
	remaining := ApplyStepEntries
	for _, waiting := range e.backlogShards {
		if remaining -= waiting.PrefetchEntries(&e.scratch.prefetcher, remaining); remaining == 0 {
			break
		}
	}
	e.scratch.prefetcher.Flush()
	doneCount := 0
	for remaining = ApplyStepEntries; doneCount < len(e.backlogShards); doneCount++ {
		waiting := e.backlogShards[doneCount]
		if remaining -= waiting.ApplyEntries(remaining); waiting.CountUnapplied() > 0 {
			break
		}
		waiting.isBacklogged = false
	}
	e.backlogShards = slices.Delete(e.backlogShards, 0, doneCount)
	return len(e.backlogShards) > 0
}

// ApplyStepEntries takes about 30 µs.
const ApplyStepEntries = kv.PrefetchBatchSize
