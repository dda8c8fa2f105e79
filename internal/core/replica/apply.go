package replica

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/invariant"
)

// GetAppliedIndex returns the last index that the application has taken.
func (r *Replica) GetAppliedIndex() uint64 { return r.appliedIndex }

// GetCommitIndex returns the last index that is known to be committed.
func (r *Replica) GetCommitIndex() uint64 { return r.commitIndex }

// GetLastIndex returns the index of the log's last entry.
func (r *Replica) GetLastIndex() uint64 { return r.log.last.Index }

// HasUnappliedConfig reports that a table change waits for TakeCommitted.
func (r *Replica) HasUnappliedConfig() bool { return len(r.configs) > 1 }

// GetCommand returns the payload of the unapplied entry at index, unless that is a no-op or a configuration. It is borrowed.
func (r *Replica) GetCommand(index uint64) (payload []byte, isCommand bool) {
	found := r.log.getEntry(index)
	return found.payload, found.kind == commandEntry
}

// TakeCommitted counts the next committed entry as applied, and returns it as GetCommand does.
func (r *Replica) TakeCommitted() (payload []byte, isCommand bool) {
	r.advanceApplied(r.appliedIndex + 1)
	next := r.log.getEntry(r.appliedIndex)
	if next.kind == configEntry {
		r.applyConfig()
	}
	return next.payload, next.kind == commandEntry
}

// TakeCommittedRange counts the entries through index as applied, and copies them to dst. It requires that no configuration is unapplied.
func (r *Replica) TakeCommittedRange(dst EntryRange, index uint64) EntryRange {
	if r.HasUnappliedConfig() {
		invariant.Failf("shard %d: a range through index %d would skip the configuration at %d", r.shard, index, r.configs[1].position.Index)
	}
	dst = append(dst[:0], r.log.getRange(r.appliedIndex, index)...)
	r.advanceApplied(index)
	return dst
}

func (r *Replica) advanceApplied(index uint64) {
	if index < r.appliedIndex || index > r.commitIndex {
		invariant.Failf("shard %d: applying index %d, with applied index %d and commit index %d", r.shard, index, r.appliedIndex, r.commitIndex)
	}
	r.appliedIndex = index
}

// commitThrough raises the commit index.
func (r *Replica) commitThrough(index uint64) {
	if index > r.log.last.Index {
		invariant.Failf("shard %d: committing index %d, after the last index %d", r.shard, index, r.log.last.Index)
	}
	r.commitIndex = max(r.commitIndex, index)
}

// EntryRange is a copy of consecutive entries, which any goroutine may read.
type EntryRange []byte

// IterateEntries yields each entry as GetCommand returns it.
func (e EntryRange) IterateEntries(yield func(payload []byte, isCommand bool) bool) {
	for reader := codec.NewReader(e); reader.Len() > 0; {
		if next := readEntry(&reader); !yield(next.payload, next.kind == commandEntry) {
			return
		}
	}
}
