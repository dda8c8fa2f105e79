package kv

// The blocks of a view stream (see package stateformat), with uvarint fields:
//
//	magic and format version
//	horizon, version offset, page count, bucket count
//	per page:   its records, without slots
//	per bucket: its number and segment count, then one block per segment
//	per section (from format version 2, see view_sections.go): its tag, then its payload
//	an empty block
//
// Records and outcomes are stored as in memory. Loading rebuilds only the slots
// and the filters, and checks every invariant that memory safety relies on.

import (
	"errors"
	"fmt"
	"io"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/stateformat"
)

const (
	streamMagic = 0x766b7177 // "wqkv"
	// formatVersion is that of a store at protocol version 5.
	formatVersion = 3
	// An earlier store is written as commit ef65440 would: in sectionsFormatVersion or, without sections, in plainFormatVersion.
	sectionsFormatVersion = 2
	plainFormatVersion    = 1
)

var (
	// ErrNewerFormat reports an intact view stream of a later release.
	ErrNewerFormat = errors.New("shard state has a newer format")

	errReleased = errors.New("view used after Release")
)

// WriteTo writes the stream that ReadStore reads.
func (s *View) WriteTo(output io.Writer) (int64, error) {
	writer := stateformat.NewBlockWriter(output)
	writer.WriteFields(streamMagic, s.selectFormatVersion())
	writer.WriteFields(uint64(s.Outcomes.GetHorizonMs()), s.versionOffset, uint64(s.Keys.CountPages()), uint64(s.Outcomes.CountBuckets()))
	s.Keys.WritePages(writer)
	s.Outcomes.WriteBuckets(writer)
	for tag, payload := range s.iterateSections {
		writer.WriteBlock([]byte{byte(tag)})
		writer.WriteBlock(payload)
	}
	// After a Release the pages may have changed; without its last block the stream is unreadable.
	if s.released.Load() {
		return writer.CountBytes(), errReleased
	}
	writer.WriteFields()
	err := writer.Finish()
	return writer.CountBytes(), err
}

func (s *View) selectFormatVersion() uint64 {
	if s.version >= protocol.Version5 {
		return formatVersion
	}
	for range s.iterateSections {
		return sectionsFormatVersion
	}
	return plainFormatVersion
}

// openStream checks the first block of input.
func openStream(input io.Reader) (*stateformat.BlockReader, error) {
	reader := stateformat.NewBlockReader(input)
	var magic, version int64
	if err := reader.ReadFields(&magic, &version); err != nil {
		return nil, err
	}
	if magic != streamMagic || version == 0 {
		return nil, fmt.Errorf("%w: magic %#x, format version %d", stateformat.ErrCorrupt, magic, version)
	}
	if version > formatVersion {
		return nil, fmt.Errorf("%w: version %d; this release reads up to %d", ErrNewerFormat, version, formatVersion)
	}
	return reader, nil
}

// VerifyStream reads input to its end, and checks its format version and checksums without building a store.
func VerifyStream(input io.Reader) error {
	reader, err := openStream(input)
	for isAtEnd := false; err == nil && !isAtEnd; {
		var payload []byte
		payload, err = reader.ReadBlock(0)
		if err == nil && len(payload) == 0 {
			isAtEnd, err = reader.IsAtEnd()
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
	var horizonMs, versionOffset, pageCount, bucketCount int64
	store := NewStore()
	if err := reader.ReadFields(&horizonMs, &versionOffset, &pageCount, &bucketCount); err != nil {
		return nil, err
	}
	store.versionOffset = uint64(versionOffset)
	if err := store.keys.ReadPages(reader, pageCount); err != nil {
		return nil, err
	}
	if err := store.outcomes.ReadBuckets(reader, bucketCount, horizonMs); err != nil {
		return nil, err
	}
	if err := store.readSections(reader); err != nil {
		return nil, err
	}
	isAtEnd, err := reader.IsAtEnd()
	if err != nil {
		return nil, err
	}
	if !isAtEnd {
		return nil, fmt.Errorf("%w: data follows the last block", stateformat.ErrCorrupt)
	}
	return store, nil
}
