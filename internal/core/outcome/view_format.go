package outcome

// Outcomes are stored as in memory. Loading rebuilds only the filters. docs/formats.md lists the fields.

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/sliceutil"
	"bunting.example/wqkv/internal/core/stateformat"
)

// CountBuckets returns the number of buckets that WriteBuckets writes.
func (s *View) CountBuckets() int { return len(s.buckets) }

// WriteBuckets writes the number and the segment count of each bucket, and then one block for each segment.
func (s *View) WriteBuckets(writer *stateformat.BlockWriter) {
	for _, source := range s.buckets {
		writer.WriteFields(uint64(source.number), uint64(len(source.segments)))
		for _, data := range source.segments {
			writer.WriteBlock(data)
		}
	}
}

// ReadBuckets reads what View.WriteBuckets wrote into an empty state, whose horizon becomes horizonMs.
func (s *State) ReadBuckets(reader *stateformat.BlockReader, bucketCount, horizonMs int64) error {
	s.horizonMs = horizonMs
	for range bucketCount {
		if err := s.requests.readBucket(reader); err != nil {
			return err
		}
	}
	return nil
}

func (t *outcomeTable) readBucket(reader *stateformat.BlockReader) error {
	var loaded bucket
	var segmentCount int64
	if err := reader.ReadFields(&loaded.number, &segmentCount); err != nil {
		return err
	}
	if segmentCount == 0 || len(t.buckets) > 0 && loaded.number <= t.buckets[len(t.buckets)-1].number {
		return fmt.Errorf("%w: bucket %d is empty or out of order", stateformat.ErrCorrupt, loaded.number)
	}
	for index := range int(segmentCount) {
		data, err := reader.ReadBlock(0)
		if err != nil {
			return err
		}
		validBytes := 0
		for current := range iterateOutcomes(data) {
			if findSegmentIndex(current.identity(), int(segmentCount)) == index {
				validBytes += len(current)
				loaded.outcomeCount++
			}
		}
		if validBytes != len(data) {
			return fmt.Errorf("%w: segment %d of bucket %d is malformed", stateformat.ErrCorrupt, index, loaded.number)
		}
		loaded.segments = append(loaded.segments, newSegment(data))
		loaded.dataBytes += int64(len(data))
		loaded.memoryBytes += loaded.segments[index].getMemoryBytes()
	}
	t.insertBucket(len(t.buckets), loaded)
	return nil
}

// YieldHorizons yields the sections that say which request IDs are expired or lost, and whether records may be unkeyed.
func (s *View) YieldHorizons(yield stateformat.YieldSection) bool {
	if s.listsUnkeyedRecords && !yield(stateformat.UnkeyedRecordsSection, nil) {
		return false
	}
	if s.lostHorizonMs != 0 && !yield(stateformat.LostHorizonSection, binary.AppendVarint(nil, s.lostHorizonMs)) {
		return false
	}
	if s.version7HorizonMs != 0 && !yield(stateformat.Version7HorizonSection, binary.AppendVarint(nil, s.version7HorizonMs)) {
		return false
	}
	return stateformat.YieldRuns(stateformat.HorizonGapSection, s.horizonGaps, horizonGap.appendTo, yield)
}

// YieldIdempotencyTable yields the clock with the generations, and then the segments.
func (s *View) YieldIdempotencyTable(yield stateformat.YieldSection) bool {
	hasClock := s.clockMs != 0 || len(s.segments) > 0 || s.generations.horizonMs != 0 || len(s.generations.seals) > 0
	if hasClock && !yield(stateformat.ClockSection, s.encodeClock()) {
		return false
	}
	if s.generations.hasFutureRequestIDs() && !yield(stateformat.FutureRequestSection, s.generations.encodeFutureRequestHorizons()) {
		return false
	}
	sentHorizon := s.generations.encodeSentHorizon()
	if sentHorizon != nil && !yield(stateformat.SentHorizonSection, sentHorizon) {
		return false
	}
	for _, data := range s.segments {
		if !yield(stateformat.IdempotencySection, data) {
			return false
		}
	}
	return true
}

func (s *View) encodeClock() []byte {
	g := &s.generations
	encoded := codec.AppendBool(codec.AppendBool(nil, g.hasUnsealed), g.needsSweep)
	for _, field := range [...]int64{s.clockMs, g.horizonMs, int64(g.current), int64(g.sweepCursor), int64(len(s.segments))} {
		encoded = binary.AppendUvarint(encoded, uint64(field))
	}
	for _, seal := range g.seals {
		encoded = binary.AppendVarint(binary.AppendVarint(encoded, seal.clockMs), seal.unixMs)
	}
	return encoded
}

// LoadClock reads the generations from a stateformat.ClockSection, and returns the shard's clock, which it also has.
func (s *State) LoadClock(fields *codec.Reader) (clockMs int64) {
	table := &s.idempotency
	table.hasUnsealed = fields.Bool()
	table.needsSweep = fields.Bool()
	clockMs = int64(fields.Count(math.MaxInt64))
	table.horizonMs = int64(fields.Count(math.MaxInt64))
	table.current = uint16(fields.Count(math.MaxUint16))
	table.sweepCursor = fields.Count(math.MaxInt32)
	table.loadingCount = fields.Count(math.MaxInt32)
	for fields.Len() > 0 {
		table.seals = append(table.seals, generationSeal{clockMs: fields.Varint(), unixMs: fields.Varint()})
	}
	return clockMs
}

// LoadSection reads a section, or returns false if tag belongs to another package.
func (s *State) LoadSection(tag stateformat.SectionTag, fields *codec.Reader) bool {
	switch tag {
	case stateformat.UnkeyedRecordsSection:
		s.mayHaveUnkeyedRecords = true
	case stateformat.LostHorizonSection:
		s.lostHorizonMs = fields.Varint()
	case stateformat.Version7HorizonSection:
		s.version7HorizonMs = fields.Varint()
	case stateformat.SentHorizonSection:
		s.idempotency.readSentHorizon(fields)
	case stateformat.HorizonGapSection:
		s.readHorizonGaps(fields)
	case stateformat.FutureRequestSection:
		s.idempotency.readFutureRequestHorizons(fields)
	case stateformat.IdempotencySection:
		if !s.idempotency.loadSegment(fields.Take(fields.Len())) {
			fields.Fail()
		}
	default:
		return s.loadArchiveSection(tag, fields)
	}
	return true
}

// loadSegment appends a segment, and reports whether it is expected and addresses all its records.
func (t *idempotencyTable) loadSegment(data []byte) bool {
	index, validBytes := len(t.segments), 0
	if index >= t.loadingCount {
		return false
	}
	for current := range iterateRetained(data) {
		if findSegmentIndex(current.getHash(), t.loadingCount) == index {
			validBytes += len(current)
		}
	}
	t.segments = append(t.segments, retainedSegment{})
	t.replaceSegment(index, sliceutil.ReallocateBytes(data, len(data)))
	if len(t.segments) == t.loadingCount {
		t.segments = slices.Clone(t.segments) // drops the capacity that append added
	}
	return validBytes == len(data)
}

// FinishLoad follows the last section, and fails unless the idempotency table is complete.
func (s *State) FinishLoad() error {
	table := &s.idempotency
	if len(table.segments) != table.loadingCount || table.sweepCursor > len(table.segments) {
		return fmt.Errorf("%w: the idempotency table has %d segments, expected %d", stateformat.ErrCorrupt, len(table.segments), table.loadingCount)
	}
	return nil
}
