package history

// The sections of a view, in their order: the setting with the seals, the closed period, a missed retention, the catalog,
// the chunks of the frozen tail, and those of the tail. A shard that has never had history has none.

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/stateformat"
)

// YieldSections yields the sections of s. They are equal on equal replicas.
func (s *Snapshot) YieldSections(yield stateformat.YieldSection) bool {
	if s.mapVersion == 0 {
		return true
	}
	return yield(stateformat.HistorySection, s.appendHeader(nil)) &&
		(s.closedMs == 0 || yield(stateformat.ClosedPeriodSection, binary.AppendUvarint(nil, uint64(s.closedMs)))) &&
		(s.missedRetention.RetentionMs == 0 || yield(stateformat.MissedRetentionSection, s.missedRetention.AppendTo(nil))) &&
		yield(stateformat.HistoryCatalogSection, s.catalog.AppendTo(nil)) &&
		(s.frozen == nil || s.frozen.records.yieldChunks(stateformat.FrozenHistorySection, yield)) &&
		s.tail.yieldChunks(stateformat.HistoryTailSection, yield)
}

func (s *Snapshot) appendHeader(dst []byte) []byte {
	for _, field := range [...]uint64{uint64(s.retentionMs), s.mapVersion, uint64(s.retainedSinceMs), uint64(s.timeMs)} {
		dst = binary.AppendUvarint(dst, field)
	}
	for _, current := range s.seals {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, current.position), uint64(current.clockMs))
	}
	return dst
}

func (s *State) loadHeader(fields *codec.Reader) {
	s.retentionMs = readTimeMs(fields)
	s.mapVersion = fields.Uvarint()
	s.retainedSinceMs = readTimeMs(fields)
	s.timeMs = readTimeMs(fields)
	for fields.Len() > 0 {
		s.seals = append(s.seals, seal{position: fields.Uvarint(), clockMs: readTimeMs(fields)})
	}
}

func (t *tail) yieldChunks(tag stateformat.SectionTag, yield stateformat.YieldSection) bool {
	for index := range t.countChunks() {
		data := t.getChunk(index).data
		if len(data) > 0 && !yield(tag, data) {
			return false
		}
	}
	return true
}

func (t *tail) loadChunk(fields *codec.Reader) {
	loaded, isValid := decodeChunk(t.getEnd(), fields.Take(fields.Len()))
	if !isValid || len(loaded.slots) == 0 {
		fields.Fail()
		return
	}
	t.addChunk(loaded)
}

// LoadSection reads a section, or returns false if tag belongs to another package.
func (s *State) LoadSection(tag stateformat.SectionTag, fields *codec.Reader) bool {
	switch tag {
	case stateformat.HistorySection:
		s.loadHeader(fields)
	case stateformat.ClosedPeriodSection:
		s.closedMs = readTimeMs(fields)
	case stateformat.MissedRetentionSection:
		s.missedRetention = command.ReadEndedRetention(fields)
	case stateformat.HistoryCatalogSection:
		s.catalog = historyfile.ReadCatalog(fields)
		s.tail = newTail(s.catalog.GetEnd())
	case stateformat.FrozenHistorySection:
		if s.frozen == nil {
			s.frozen = &FrozenTail{Number: s.catalog.GetLastTail() + 1, records: newTail(s.GetEnd())}
		}
		s.frozen.records.loadChunk(fields)
		s.tail = newTail(s.frozen.records.getEnd())
	case stateformat.HistoryTailSection:
		s.tail.loadChunk(fields)
	default:
		return false
	}
	return true
}
