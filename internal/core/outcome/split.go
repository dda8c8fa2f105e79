package outcome

import (
	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
)

// ApplySplitFrozenTail keeps the oldest records of the frozen tail until they reach split.MaxBytes, and returns the others
// to the tail. It reports false, and changes nothing, if it would return none or split is stale.
//
// The records of one hash stay together, so a hold and its closing still reach one file. No record joins the frozen
// tail, so a check that has searched it stays complete.
func (s *State) ApplySplitFrozenTail(split command.SplitFrozenTailArguments) bool {
	if s.frozen == nil || s.frozen.Number != split.Tail {
		return false
	}
	source := &s.frozen.records
	var kept, returned tail
	for _, record := range source.log.iterateOldestFirst {
		switch {
		case kept.hasHash(record.Hash):
		case kept.dataBytes < max(split.MaxBytes, 1):
			source.visitRecords(record.Hash, kept.addRecord)
		default:
			returned.addRecord(s.frozen.dateRecord(record))
		}
	}
	if kept.recordCount+returned.recordCount != source.recordCount {
		invariant.Failf("the split of tail %d divides %d records into %d and %d", split.Tail, source.recordCount, kept.recordCount, returned.recordCount)
	}
	if returned.recordCount == 0 {
		return false
	}
	for _, record := range s.tail.log.iterateOldestFirst {
		returned.addRecord(record)
	}
	s.frozen = &FrozenTail{Number: split.Tail, time: s.frozen.time, records: kept}
	s.tail = returned
	s.isFreezeRequested = true // a seal may have counted on the file of the returned records
	return true
}

func (t *tail) hasHash(hash uint64) (found bool) {
	t.visitRecords(hash, func(archive.Record) { found = true })
	return found
}

// addRecord copies a record of another tail.
func (t *tail) addRecord(record archive.Record) {
	id, first, err := DecodeArchived(record)
	if err != nil {
		invariant.Failf("a tail has a malformed record of hash %x: %v", record.Hash, err)
	}
	t.addOutcome(id, first, record.Time)
}
