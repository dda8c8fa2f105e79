package kv

// The blocks of a view stream (see block.go), with uvarint fields:
//
//	magic and format version
//	horizon, version offset, page count, bucket count
//	per page:   its records, without slots
//	per bucket: its number and segment count, then one block per segment
//	per section (format version 2, see view_sections.go): its tag, then its payload
//	an empty block
//
// Records and outcomes are stored as in memory. Loading rebuilds only the slots
// and the filters, and checks every invariant that memory safety relies on.

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"bunting.example/wqkv/internal/base/codec"
)

const (
	streamMagic   = 0x766b7177 // "wqkv"
	formatVersion = 2
	// A store without sections is written as this version, which every release reads.
	plainFormatVersion = 1
)

var (
	// ErrCorrupt reports a view stream that is truncated or damaged.
	ErrCorrupt = errors.New("corrupt shard state")
	// ErrNewerFormat reports an intact view stream of a later release.
	ErrNewerFormat = errors.New("shard state has a newer format")

	errReleased = errors.New("view used after Release")
)

// WriteTo writes the stream that ReadStore reads.
func (s *View) WriteTo(output io.Writer) (int64, error) {
	counter := countingWriter{output: output}
	writer := blockWriter{output: bufio.NewWriterSize(&counter, streamBufferBytes)}
	version := uint64(plainFormatVersion)
	for range s.iterateSections {
		version = formatVersion
		break
	}
	writer.writeFields(streamMagic, version)
	writer.writeFields(uint64(s.horizonMs), s.versionOffset, uint64(len(s.pages)), uint64(len(s.buckets)))
	for _, source := range s.pages {
		writer.writeBlock(source.data[slotTableBytes:])
	}
	for _, source := range s.buckets {
		writer.writeFields(uint64(source.number), uint64(len(source.segments)))
		for _, data := range source.segments {
			writer.writeBlock(data)
		}
	}
	for tag, payload := range s.iterateSections {
		writer.writeBlock([]byte{byte(tag)})
		writer.writeBlock(payload)
	}
	// After a Release the pages may have changed; without its last block the stream is unreadable.
	if s.released.Load() {
		return counter.byteCount, errReleased
	}
	writer.writeFields()
	err := writer.output.Flush()
	return counter.byteCount, err
}

func (w *blockWriter) writeFields(fields ...uint64) {
	var payload []byte
	for _, field := range fields {
		payload = binary.AppendUvarint(payload, field)
	}
	w.writeBlock(payload)
}

// readFields reads a block of exactly len(fields) values, none above math.MaxInt64.
func (r *blockReader) readFields(fields ...*int64) error {
	payload, err := r.readBlock(0)
	if err != nil {
		return err
	}
	reader := codec.NewReader(payload)
	for _, field := range fields {
		*field = int64(reader.Count(math.MaxInt))
	}
	if reader.Finish() != nil {
		return fmt.Errorf("%w: expected a block of %d fields", ErrCorrupt, len(fields))
	}
	return nil
}

// openStream checks the first block of input.
func openStream(input io.Reader) (*blockReader, error) {
	reader := &blockReader{input: bufio.NewReaderSize(input, streamBufferBytes)}
	var magic, version int64
	if err := reader.readFields(&magic, &version); err != nil {
		return nil, err
	}
	if magic != streamMagic || version == 0 {
		return nil, fmt.Errorf("%w: magic %#x, format version %d", ErrCorrupt, magic, version)
	}
	if version > formatVersion {
		return nil, fmt.Errorf("%w: version %d; this release reads up to %d", ErrNewerFormat, version, formatVersion)
	}
	return reader, nil
}

// VerifyStream reads input to its end, and checks its format version and checksums without building a store.
func VerifyStream(input io.Reader) error {
	reader, err := openStream(input)
	for err == nil {
		var payload []byte
		if payload, err = reader.readBlock(0); err == nil && len(payload) == 0 {
			if _, err = reader.input.Peek(1); errors.Is(err, io.EOF) {
				return nil
			}
		}
	}
	return err
}

// ReadStore reads input to its end and returns the store that View.WriteTo wrote.
func ReadStore(input io.Reader) (*Store, error) {
	reader, err := openStream(input)
	if err != nil {
		return nil, err
	}
	var versionOffset, pageCount, bucketCount int64
	store := NewStore()
	if err := reader.readFields(&store.horizonMs, &versionOffset, &pageCount, &bucketCount); err != nil {
		return nil, err
	}
	store.versionOffset = uint64(versionOffset)
	if err := store.keys.readPages(reader, pageCount); err != nil {
		return nil, err
	}
	for range bucketCount {
		if err := store.outcomes.readBucket(reader); err != nil {
			return nil, err
		}
	}
	if err := store.readSections(reader); err != nil {
		return nil, err
	}
	if _, err := reader.input.ReadByte(); err == nil {
		return nil, fmt.Errorf("%w: data follows the last block", ErrCorrupt)
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return store, nil
}

func (t *keyTable) readPages(reader *blockReader, pageCount int64) error {
	var previousMaxHash uint64
	for index := range int(pageCount) {
		data, err := reader.readBlock(slotTableBytes)
		if err != nil {
			return err
		}
		loaded := page{data: data}
		minHash, maxHash, valid := loaded.rebuildSlots()
		validSize := len(data) <= maxPageBytes || minHash == maxHash && loaded.keyCount <= maxEqualHashKeys
		if !valid || !validSize || loaded.keyCount == 0 || index > 0 && minHash <= previousMaxHash {
			return fmt.Errorf("%w: page %d is malformed or out of order", ErrCorrupt, index)
		}
		t.insertPage(index, minHash, loaded)
		t.keyCount += int64(loaded.keyCount)
		t.recordBytes += int64(len(data) - slotTableBytes)
		previousMaxHash = maxHash
	}
	return nil
}

func (t *outcomeTable) readBucket(reader *blockReader) error {
	var loaded bucket
	var segmentCount int64
	if err := reader.readFields(&loaded.number, &segmentCount); err != nil {
		return err
	}
	if segmentCount == 0 || len(t.buckets) > 0 && loaded.number <= t.buckets[len(t.buckets)-1].number {
		return fmt.Errorf("%w: bucket %d is empty or out of order", ErrCorrupt, loaded.number)
	}
	for index := range int(segmentCount) {
		data, err := reader.readBlock(0)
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
			return fmt.Errorf("%w: segment %d of bucket %d is malformed", ErrCorrupt, index, loaded.number)
		}
		loaded.segments = append(loaded.segments, newSegment(data))
		loaded.dataBytes += int64(len(data))
		loaded.memoryBytes += loaded.segments[index].getMemoryBytes()
	}
	t.insertBucket(len(t.buckets), loaded)
	return nil
}
