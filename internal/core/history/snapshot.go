package history

import (
	"errors"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/historyfile"
)

// These errors say why a snapshot's tails cannot continue from a point.
var (
	// ErrOff means that the shard records nothing.
	ErrOff = errors.New("history_retention is off")
	// ErrExpired means that a change after the point has no record.
	ErrExpired = errors.New("changes after the cursor are not retained: history_retention has passed or was off, or the cluster was restored")
	// ErrAhead means that the replica is behind, or that a rollback has lost the point.
	ErrAhead = errors.New("the cursor is after the replica's last change")
	// ErrDiverged means that the point belongs to other records than the shard has.
	ErrDiverged = errors.New("the cursor is from before a rollback, or from another cluster")
	// ErrInFile means that the next record is in a file of the catalog, whose reader must check the point's sum.
	ErrInFile = errors.New("the changes after the cursor are in a history file")
)

// Snapshot is the history of a shard at one log index. It is immutable, any goroutine may use it, and it needs no
// release. The slices of its records stay valid, and must not be modified.
type Snapshot struct {
	// retentionMs is 0 while history is off. There is then no record and no file.
	retentionMs int64
	// mapVersion is that of the last SetHistory. It only rises, and is 0 only if the shard has never had history.
	mapVersion uint64
	// retainedSinceMs covers all changes without a record, except those that the horizon of catalog covers.
	retainedSinceMs int64
	// timeMs is that of the last entry that had one.
	timeMs int64
	// closedMs is the end of the latest closed period, or 0. timeMs is not before it.
	closedMs int64
	// catalog ends where frozen, or else tail, starts.
	catalog historyfile.Catalog
	// frozen is nil unless a tail waits for its file.
	frozen *FrozenTail
	tail   tail
	// seals are oldest first. They are replaced and never modified.
	seals []seal
	// missedRetention is zero unless the next Advance must apply it.
	missedRetention command.EndedRetention
	// hasDenseSeals follows the shard's protocol version, and is not stored.
	hasDenseSeals bool
}

// IsEnabled reports whether changes get records.
func (s *Snapshot) IsEnabled() bool { return s.retentionMs != 0 }

// GetRetentionMs returns the shard's history_retention, or 0 if it is off.
func (s *Snapshot) GetRetentionMs() int64 { return s.retentionMs }

// GetRetainedSinceMs returns the Unix time from which every change has a record. Earlier ones may have one.
func (s *Snapshot) GetRetainedSinceMs() int64 {
	return max(s.retainedSinceMs, s.catalog.GetRetainedSinceMs())
}

// GetStart returns the point before the oldest record. A period without records skips a position, so that no earlier point spans it.
func (s *Snapshot) GetStart() historyfile.Point { return s.catalog.GetStart() }

// GetEnd returns the point after the last record.
func (s *Snapshot) GetEnd() historyfile.Point { return s.tail.getEnd() }

// GetCatalog returns the files. The tails start at its end.
func (s *Snapshot) GetCatalog() *historyfile.Catalog { return &s.catalog }

// GetFrozenTail returns the tail that waits for its file, or nil.
func (s *Snapshot) GetFrozenTail() *FrozenTail { return s.frozen }

// GetTailBytes returns the size of the records that a FreezeHistory would freeze.
func (s *Snapshot) GetTailBytes() int64 { return s.tail.countBytes() }

// CountDataBytes returns the size of the records in both tails. It is equal on equal replicas.
func (s *Snapshot) CountDataBytes() int64 {
	if s.frozen != nil {
		return s.tail.countBytes() + s.frozen.CountBytes()
	}
	return s.tail.countBytes()
}

// CountMemoryBytes returns the memory of both tails, unused capacity included.
func (s *Snapshot) CountMemoryBytes() int64 {
	if s.frozen != nil {
		return s.tail.countMemoryBytes() + s.frozen.records.countMemoryBytes()
	}
	return s.tail.countMemoryBytes()
}

// VisitKey visits the records of key in both tails that are before beforePosition, newest first, and returns false
// once visit has. It scans 4 bytes for each record of the tails.
func (s *Snapshot) VisitKey(key []byte, beforePosition uint64, visit func(historyfile.Record) bool) bool {
	return s.tail.visitKey(key, beforePosition, visit) && (s.frozen == nil || s.frozen.records.visitKey(key, beforePosition, visit))
}

// CheckPoint returns nil if the tails have every record after point, and otherwise one of this package's errors.
func (s *Snapshot) CheckPoint(point historyfile.Point) error {
	switch {
	// Turning history on raises the position, so a replica that has yet to apply that is behind.
	case point.Position > s.GetEnd().Position:
		return ErrAhead
	case !s.IsEnabled():
		return ErrOff
	case point.Position < s.GetStart().Position:
		return ErrExpired
	case point.Position < s.catalog.GetEnd().Position:
		return ErrInFile
	case s.selectTail(point.Position).findPoint(point.Position) != point:
		return ErrDiverged
	}
	return nil
}

// selectTail returns the tail with the record after position.
func (s *Snapshot) selectTail(position uint64) *tail {
	if position < s.tail.getStart().Position {
		return &s.frozen.records
	}
	return &s.tail
}

// MeasureSpanMs returns how much older the record at position, which must be in the tails, is than the last one.
func (s *Snapshot) MeasureSpanMs(position uint64) int64 {
	return s.getTimeMs(s.GetEnd().Position) - s.getTimeMs(position)
}

func (s *Snapshot) getTimeMs(position uint64) int64 {
	found := s.selectTail(position - 1)
	current := found.getChunk(found.findChunk(position - 1))
	return current.getRecord(int(position - 1 - current.start.Position)).TimeMs
}

// VisitAfter visits the records after point in order, until visit returns false. It visits none if CheckPoint fails.
// The point after a record has its position, and its checksum added to the sum.
func (s *Snapshot) VisitAfter(point historyfile.Point, visit func(historyfile.Record) bool) error {
	if err := s.CheckPoint(point); err != nil {
		return err
	}
	first := s.selectTail(point.Position)
	if first.visitAfter(point.Position, visit) && first != &s.tail {
		s.tail.visitAfter(point.Position, visit)
	}
	return nil
}
