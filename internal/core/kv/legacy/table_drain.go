package legacy

// From protocol version 5 the table only shrinks: its records move to the archive, and none expires here.

import (
	"bunting.example/wqkv/internal/base/linearhash"
	"bunting.example/wqkv/internal/base/sliceutil"
	"bunting.example/wqkv/internal/core/outcome"
)

// TakeSegment implements outcome.EarlierTable. The hashes of the last segment then address its parent, which lacks them.
// They share their low bits, so they are spread evenly over a file.
func (t *Table) TakeSegment() (taken []outcome.Record) {
	last := len(t.segments) - 1
	for current := range iterateRetained(t.segments[last].data) {
		taken = appendDecoded(taken, current)
	}
	t.replaceSegment(last, nil)
	t.segments = sliceutil.DeleteElements(t.segments, last, last+1)
	t.sweepCursor = min(t.sweepCursor, last)
	return taken
}

// TakeHash implements outcome.EarlierTable.
func (t *Table) TakeHash(hash uint64) (taken []outcome.Record) {
	candidates := t.findCandidates(hash)
	for current := range iterateRetained(candidates) {
		if current.getHash() == hash {
			taken = appendDecoded(taken, current)
		}
	}
	if len(taken) == 0 {
		return nil
	}
	var kept []byte
	for current := range iterateRetained(candidates) {
		if current.getHash() != hash {
			kept = append(kept, current...)
		}
	}
	t.replaceSegment(linearhash.FindSegmentIndex(hash, len(t.segments)), kept)
	return taken
}

func appendDecoded(dst []outcome.Record, record retainedOutcome) []outcome.Record {
	id, first := record.decode()
	return append(dst, outcome.Record{Identity: id, First: first})
}

// Clear frees a table that has no records left.
func (t *Table) Clear() { *t = Table{Rules: t.Rules} }
