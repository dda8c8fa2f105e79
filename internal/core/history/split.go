package history

import (
	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/command"
)

// ApplySplitFrozenTail keeps the oldest records of the frozen tail, of at most split.MaxBytes but at least one, and
// returns the others to the tail. It reports false, and changes nothing, if it would return none or split is stale.
func (s *State) ApplySplitFrozenTail(split command.SplitFrozenTailArguments) bool {
	if s.frozen == nil || s.frozen.Number != split.Tail {
		return false
	}
	position := s.frozen.records.findPrefixEnd(split.MaxBytes)
	if position == s.frozen.records.getEnd().Position {
		return false
	}
	end := s.GetEnd()
	kept, returned := s.frozen.records.splitAfter(position)
	for index := range s.tail.countChunks() {
		if next := s.tail.getChunk(index); len(next.slots) > 0 {
			returned.addChunk(*next)
		}
	}
	if kept.getStart() != s.catalog.GetEnd() || kept.getEnd() != returned.getStart() || returned.getEnd() != end {
		invariant.Failf("the split of history tail %d at position %d leaves a gap", split.Tail, position)
	}
	s.frozen = &FrozenTail{Number: split.Tail, records: kept}
	s.tail = returned
	return true
}

// findPrefixEnd returns the position of the last record that ends within maxBytes of the start of t, or of the first record.
func (t *tail) findPrefixEnd(maxBytes int64) uint64 {
	for index := range t.countChunks() {
		current := t.getChunk(index)
		if int64(len(current.data)) <= maxBytes {
			maxBytes -= int64(len(current.data))
			continue
		}
		count := 0
		for count+1 < len(current.slots) && int64(current.slots[count+1].getOffset()) <= maxBytes {
			count++
		}
		return max(current.start.Position+uint64(count), t.getStart().Position+1)
	}
	return t.getEnd().Position
}
