package history

// Records expire by the shard's clock, which is never ahead of the time that has really passed. No wall clock counts,
// not even the one in the records. A seal dates all records before it, so expiry is late by up to a 64th of the
// retention, and a file stays until its last record has expired.

import (
	"slices"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/historyfile"
)

// sealsPerRetention bounds the number of seals, and how late a record of the tail expires.
const sealsPerRetention = 64

// seal says that the records up to position were written by the shard's time clockMs.
type seal struct {
	position uint64
	clockMs  int64
}

// findSealDeadlineMs returns the shard's time from which an Advance adds a seal.
func (s *Snapshot) findSealDeadlineMs() (deadlineMs int64, found bool) {
	end := s.GetEnd().Position
	if len(s.seals) == 0 {
		return 0, end > s.GetStart().Position
	}
	last := s.seals[len(s.seals)-1]
	return last.clockMs + s.retentionMs/sealsPerRetention, end > last.position
}

// GetNextDeadlineMs returns the shard's time at which the history needs its next Advance.
func (s *Snapshot) GetNextDeadlineMs() (deadlineMs int64, found bool) {
	deadlineMs, found = s.findSealDeadlineMs()
	if len(s.seals) > 0 && (!found || s.seals[0].clockMs+s.retentionMs < deadlineMs) {
		return s.seals[0].clockMs + s.retentionMs, true
	}
	return deadlineMs, found
}

// ApplyAdvance follows an Advance. The shard's clock is between its two bounds.
func (s *State) ApplyAdvance(minClockMs, maxClockMs int64) {
	if deadlineMs, ok := s.findSealDeadlineMs(); ok && deadlineMs <= minClockMs {
		s.seals = append(slices.Clip(s.seals), seal{position: s.GetEnd().Position, clockMs: maxClockMs})
	}
	for len(s.seals) > 0 && s.seals[0].clockMs+s.retentionMs <= minClockMs {
		s.expireThrough(s.seals[0].position)
		s.seals = s.seals[1:]
	}
}

// expireThrough removes the records up to position, except for those that share a file or the frozen tail with a later one.
func (s *State) expireThrough(position uint64) {
	var newest *archive.Descriptor
	for _, file := range s.catalog.GetFiles() {
		if historyfile.GetEnd(file).Position > position {
			break
		}
		newest = file
	}
	if newest != nil {
		s.catalog.DropFile(newest.Name)
	}
	if s.frozen != nil && s.frozen.records.getEnd().Position <= position {
		s.retainedSinceMs = max(s.retainedSinceMs, s.frozen.records.findMaxTimeMs()+1)
		s.catalog.Clear(s.frozen.Number, s.tail.getStart(), 0)
		s.frozen = nil
	}
	if position > s.tail.getStart().Position {
		s.retainedSinceMs = max(s.retainedSinceMs, s.tail.dropThrough(position)+1)
		s.catalog.Clear(s.catalog.GetLastTail(), s.tail.getStart(), 0)
	}
}
