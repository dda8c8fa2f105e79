package outcome

import (
	"encoding/binary"
	"math"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/stateformat"
)

// archiveView is a frozen archiveState.
type archiveView struct {
	tail              recordLog
	carriedBytes      int64
	frozen            *FrozenTail
	catalog           archive.Catalog
	hasUnkeyedRecords bool
}

func (a *archiveState) openView() archiveView {
	return archiveView{
		tail: slices.Clone(a.tail.log), carriedBytes: a.carriedBytes, frozen: a.frozen, catalog: a.catalog,
		hasUnkeyedRecords: a.hasUnkeyedRecords,
	}
}

// GetCatalog returns the shard's files.
func (s *View) GetCatalog() *archive.Catalog { return &s.catalog }

// GetFrozenTail returns the tail that waits for its file, or nil.
func (s *View) GetFrozenTail() *FrozenTail { return s.frozen }

// IterateTails yields the records of the frozen tail and then those of the tail, oldest first. All are newer than
// those in the files. One that is not frozen has only the timestamp of its identity as its Time, which may be 0.
func (s *View) IterateTails(yield func(archive.Record) bool) {
	if s.frozen != nil {
		for _, record := range s.frozen.records.log.iterateOldestFirst {
			if !yield(s.frozen.dateRecord(record)) {
				return
			}
		}
	}
	for _, record := range s.tail.iterateOldestFirst {
		if !yield(record) {
			return
		}
	}
}

// YieldArchive yields the retention, the catalog, the frozen tail and the tail. It is for protocol version 5.
func (s *View) YieldArchive(yield stateformat.YieldSection) bool {
	retention := s.appendRetention(nil)
	if slices.Max(retention) != 0 && !yield(stateformat.RetentionSection, retention) {
		return false
	}
	if !s.yieldForgetting(yield) {
		return false
	}
	hasCatalog := s.catalog.GetLastTail() != 0 || s.catalog.GetHorizon() != 0
	if hasCatalog && !yield(stateformat.CatalogSection, s.catalog.AppendTo(nil)) {
		return false
	}
	if s.hasUnkeyedRecords && !yield(stateformat.UnkeyedArchiveSection, nil) {
		return false
	}
	if s.frozen != nil {
		if !yield(stateformat.FreezeSection, binary.AppendUvarint(nil, uint64(s.frozen.time))) ||
			!yieldChunks(stateformat.FrozenTailSection, s.frozen.records.log, yield) {
			return false
		}
	}
	if s.carriedBytes != 0 && !yield(stateformat.CarriedBytesSection, binary.AppendUvarint(nil, uint64(s.carriedBytes))) {
		return false
	}
	return yieldChunks(stateformat.TailSection, s.tail, yield)
}

func yieldChunks(tag stateformat.SectionTag, log recordLog, yield stateformat.YieldSection) bool {
	for _, chunk := range log {
		if !yield(tag, chunk) {
			return false
		}
	}
	return true
}

// loadArchiveSection reads a section of YieldArchive, or returns false for another tag.
func (s *State) loadArchiveSection(tag stateformat.SectionTag, fields *codec.Reader) bool {
	switch tag {
	case stateformat.CatalogSection:
		s.catalog = archive.ReadCatalog(fields)
		s.countArchived()
	case stateformat.UnkeyedArchiveSection:
		s.hasUnkeyedRecords = true
	case stateformat.FreezeSection:
		s.frozen = &FrozenTail{Number: s.catalog.GetLastTail() + 1, time: archive.Time(fields.Count(int(archive.MaxTime)))}
	case stateformat.FrozenTailSection:
		if s.frozen == nil || !s.frozen.records.loadChunk(fields.Take(fields.Len())) {
			fields.Fail()
		}
	case stateformat.CarriedBytesSection:
		s.carriedBytes = int64(fields.Count(math.MaxInt64))
	case stateformat.TailSection:
		if !s.tail.loadChunk(fields.Take(fields.Len())) {
			fields.Fail()
		}
	default:
		return false
	}
	return true
}
