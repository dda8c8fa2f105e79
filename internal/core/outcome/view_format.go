package outcome

// Outcomes are stored as in memory. Loading rebuilds only the filters. docs/formats.md lists the fields.

import (
	"encoding/binary"
	"fmt"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/linearhash"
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
			if linearhash.FindSegmentIndex(current.identity(), int(segmentCount)) == index {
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
	if s.backupTimeMs != 0 && !yield(stateformat.BackupTimeSection, binary.AppendVarint(nil, s.backupTimeMs)) {
		return false
	}
	if s.version7HorizonMs != 0 && !yield(stateformat.Version7HorizonSection, binary.AppendVarint(nil, s.version7HorizonMs)) {
		return false
	}
	return stateformat.YieldRuns(stateformat.HorizonGapSection, s.horizonGaps, horizonGap.appendTo, yield)
}

// YieldEarlierTable yields the sections of the EarlierTable.
func (s *View) YieldEarlierTable(yield stateformat.YieldSection) bool {
	return s.table == nil || s.table.YieldSections(yield)
}

// LoadSection reads a section, or returns false if tag belongs to another package.
func (s *State) LoadSection(tag stateformat.SectionTag, fields *codec.Reader) bool {
	switch tag {
	case stateformat.UnkeyedRecordsSection:
		s.mayHaveUnkeyedRecords = true
	case stateformat.LostHorizonSection:
		s.lostHorizonMs = fields.Varint()
	case stateformat.BackupTimeSection:
		s.backupTimeMs = fields.Varint()
	case stateformat.Version7HorizonSection:
		s.version7HorizonMs = fields.Varint()
	case stateformat.RetentionSection:
		s.readRetention(fields)
	case stateformat.LatestIdentitySection:
		s.readForgetting(fields)
	case stateformat.HorizonGapSection:
		s.readHorizonGaps(fields)
	default:
		return s.loadArchiveSection(tag, fields)
	}
	return true
}
