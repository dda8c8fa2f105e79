package keys

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/stateformat"
)

// View is a frozen State. Any goroutine may use it until Release.
type View struct {
	pages           []page
	tombstones      []uint64
	keyedTombstones [][]keyedTombstone
	imports         importHistory
	liveViews       *atomic.Int32
}

// OpenView copies one slice header for each page. Until Release, the first write to each page of s copies that page.
func (s *State) OpenView() View {
	s.table.advanceGeneration()
	s.table.liveViews.Add(1)
	return View{
		pages:           slices.Clone(s.table.pages),
		tombstones:      s.tombstones.hashes,
		keyedTombstones: slices.Clone(s.keyedTombstones.runs),
		imports:         s.imports,
		liveViews:       &s.table.liveViews,
	}
}

// CountLiveViews returns the number of views that are not released.
func (s *State) CountLiveViews() int { return int(s.table.liveViews.Load()) }

// Release lets the state modify its pages without copying. Call it once.
func (s *View) Release() { s.liveViews.Add(-1) }

// Range visits the keys in (hash, key) order until visit returns false.
func (s *View) Range(visit func(key, value []byte, version uint64) bool) {
	s.rangeRecords(func(current record) bool { return visit(current.key(), current.value(), current.version()) })
}

func (s *View) rangeRecords(visit func(record) bool) {
	var buffer [slotCount]recordReference
	for _, source := range s.pages {
		for _, reference := range source.sortRecords(&buffer, nil, 0) {
			if !visit(source.getRecord(reference.offset)) {
				return
			}
		}
	}
}

// SumHashes adds up the hashes of the keys' records, so it does not depend on their order or their pages.
func (s *View) SumHashes() (sum uint64) {
	for _, source := range s.pages {
		for offset := slotTableBytes; offset < len(source.data); {
			current := source.getRecord(offset)
			sum += xxh3.Hash(current)
			offset += len(current)
		}
	}
	return sum
}

// CountPages returns the number of blocks that WritePages writes.
func (s *View) CountPages() int { return len(s.pages) }

// WritePages writes the records of each page as one block, without its slots.
func (s *View) WritePages(writer *stateformat.BlockWriter) {
	for _, source := range s.pages {
		writer.WriteBlock(source.data[slotTableBytes:])
	}
}

// ReadPages reads what View.WritePages wrote into an empty state. It checks every invariant that memory safety relies on.
func (s *State) ReadPages(reader *stateformat.BlockReader, pageCount int64) error {
	t := &s.table
	var previousMaxHash uint64
	for index := range int(pageCount) {
		data, err := reader.ReadBlock(slotTableBytes)
		if err != nil {
			return err
		}
		loaded := page{data: data}
		minHash, maxHash, valid := loaded.rebuildSlots()
		validSize := len(data) <= maxPageBytes || minHash == maxHash && loaded.keyCount <= maxEqualHashKeys
		if !valid || !validSize || loaded.keyCount == 0 || index > 0 && minHash <= previousMaxHash {
			return fmt.Errorf("%w: page %d is malformed or out of order", stateformat.ErrCorrupt, index)
		}
		t.insertPage(index, minHash, loaded)
		t.keyCount += int64(loaded.keyCount)
		t.recordBytes += int64(len(data) - slotTableBytes)
		previousMaxHash = maxHash
	}
	return nil
}

// YieldTombstones yields the sections of the tombstones that were written without a secret.
func (s *View) YieldTombstones(yield stateformat.YieldSection) bool {
	for hashes := range slices.Chunk(s.tombstones, maxSectionTombstones) {
		payload, _ := binary.Append(nil, binary.LittleEndian, hashes) // fails only for other types
		if !yield(stateformat.TombstoneSection, payload) {
			return false
		}
	}
	return true
}

// LoadSection reads a section, or returns false if tag belongs to another package.
func (s *State) LoadSection(tag stateformat.SectionTag, fields *codec.Reader) bool {
	switch tag {
	case stateformat.TombstoneSection:
		s.AddEncodedTombstones(fields.Take(fields.Len() / 8 * 8))
	case stateformat.KeyedTombstoneSection:
		for fields.Len() > 0 {
			s.keyedTombstones.addHash(readKeyedTombstone(fields))
		}
	case stateformat.TrackedDeletionSection:
		s.imports.deletions.readRecent(fields)
	case stateformat.MissingTombstonesSection:
		s.imports.lacksTombstones = fields.Bool()
	case stateformat.ImportRunSection:
		s.imports.loadRuns(fields)
	case stateformat.TrackedRunSection:
		s.imports.deletions.readFrom(fields)
	default:
		return false
	}
	return true
}
