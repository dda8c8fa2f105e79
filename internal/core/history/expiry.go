package history

// Records expire by the shard's clock, which is never ahead of the time that has really passed. No wall clock counts,
// not even the one in the records. A seal dates all records before it, so expiry is late by up to a 64th of the
// retention, and a file stays until its last record has expired. From protocol version 6 on, recent seals are
// denser, so that a shorter retention finds the records that it has passed already.

import (
	"slices"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/historyfile"
)

// sealsPerRetention bounds the number of seals, and how late a record of the tail expires.
const sealsPerRetention = 64

const (
	// A dense seal is due denseSealDeadlineMs after the last, and any Advance from minDenseSealIntervalMs on adds it.
	// A leader logs an Advance after a quarter of the time to a deadline, so each seal costs one entry.
	denseSealDeadlineMs, minDenseSealIntervalMs = 20_000, 4000
	// sealsPerAge bounds the interval between dense seals by their age. A shard then has fewer than 400.
	sealsPerAge = 8
)

// seal says that the records up to position were written by the shard's time clockMs.
type seal struct {
	position uint64
	clockMs  int64
}

// EnableDenseSeals selects the rules of protocol version 6.
func (s *State) EnableDenseSeals() { s.hasDenseSeals = true }

// findSealDeadlineMs returns the shard's time of the next seal, which for a dense one is denseIntervalMs after the last.
func (s *Snapshot) findSealDeadlineMs(denseIntervalMs int64) (deadlineMs int64, found bool) {
	end := s.GetEnd().Position
	if len(s.seals) == 0 {
		return 0, end > s.GetStart().Position
	}
	last := s.seals[len(s.seals)-1]
	intervalMs := s.retentionMs / sealsPerRetention
	if s.hasDenseSeals {
		intervalMs = min(intervalMs, denseIntervalMs)
	}
	return last.clockMs + intervalMs, end > last.position
}

// GetNextDeadlineMs returns the shard's time at which the history needs its next Advance.
func (s *Snapshot) GetNextDeadlineMs() (deadlineMs int64, found bool) {
	if s.missedRetention.RetentionMs != 0 {
		return 0, true
	}
	deadlineMs, found = s.findSealDeadlineMs(denseSealDeadlineMs)
	if len(s.seals) > 0 && (!found || s.seals[0].clockMs+s.retentionMs < deadlineMs) {
		return s.seals[0].clockMs + s.retentionMs, true
	}
	return deadlineMs, found
}

// ApplyAdvance follows an Advance. The shard's clock is between its two bounds.
func (s *State) ApplyAdvance(minClockMs, maxClockMs int64) {
	if deadlineMs, ok := s.findSealDeadlineMs(minDenseSealIntervalMs); ok && deadlineMs <= minClockMs {
		s.seals = append(slices.Clip(s.seals), seal{position: s.GetEnd().Position, clockMs: maxClockMs})
		if s.hasDenseSeals {
			s.thinSeals(minClockMs)
		}
	}
	s.expireSeals(minClockMs - s.retentionMs)
}

// expireSeals removes the records that were written by the shard's time clockMs.
func (s *State) expireSeals(clockMs int64) {
	for len(s.seals) > 0 && s.seals[0].clockMs <= clockMs {
		s.expireThrough(s.seals[0].position)
		s.seals = s.seals[1:]
	}
}

// thinSeals removes each seal whose neighbors are close enough for their age. The next one then dates its records.
func (s *State) thinSeals(clockMs int64) {
	kept := make([]seal, 0, len(s.seals))
	for index, current := range s.seals {
		if index > 0 && index+1 < len(s.seals) {
			nextMs := s.seals[index+1].clockMs
			if nextMs-kept[len(kept)-1].clockMs <= min(s.retentionMs/sealsPerRetention, (clockMs-nextMs)/sealsPerAge) {
				continue
			}
		}
		kept = append(kept, current)
	}
	s.seals = kept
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
