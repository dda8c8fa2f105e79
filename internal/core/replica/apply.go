package replica

import (
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/invariant"
)

// HasUnappliedConfig reports that a table change waits for TakeCommitted.
func (r *Replica) HasUnappliedConfig() bool { return len(r.members.configs) > 1 }

// TakeCommitted counts the next committed entry as applied, and returns it as GetCommand does.
func (r *Replica) TakeCommitted() (payload []byte, isCommand bool) {
	r.log.advanceApplied(r.log.appliedIndex + 1)
	next := r.log.getEntry(r.log.appliedIndex)
	if next.kind == configEntry {
		r.applyConfig()
	}
	return next.payload, next.kind == commandEntry
}

// TakeCommittedRange counts the entries through index as applied, and copies them to dst. It requires that no configuration is unapplied.
func (r *Replica) TakeCommittedRange(dst EntryRange, index uint64) EntryRange {
	if r.HasUnappliedConfig() {
		invariant.Failf("shard %d: a range through index %d would skip the configuration at %d", r.shard, index, r.members.configs[1].position.Index)
	}
	dst = append(dst[:0], r.log.getRange(r.log.appliedIndex, index)...)
	r.log.advanceApplied(index)
	return dst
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
