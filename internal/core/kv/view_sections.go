package kv

// Sections contain the state that protocol version 2 added. A section is written only if its state
// is not empty. A tag may repeat, which keeps blocks small.
// Digest covers the payloads, so they must be equal on equal stores.

import (
	"encoding/binary"
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

// sectionTag values are a stored format.
type sectionTag uint8

const (
	restoreSection sectionTag = iota + 1
	tombstoneSection
	clockSection
	idempotencySection
	linkSection
	transferSection
	holdSection
	snapshotNumberSection
	stampSection
	linkStateSection
	transferStateSection
	clockAnchorSection
)

// These sections need protocol version 4.
const (
	secretSection               sectionTag = 13
	keyedTombstoneSection       sectionTag = 14
	lostHorizonSection          sectionTag = 18
	writtenOffSection           sectionTag = 19
	horizonGapSection           sectionTag = 24
	wallClockSection            sectionTag = 25
	wallClockUncertaintySection sectionTag = 26
	marginHoldSection           sectionTag = 27
	futureRequestSection        sectionTag = 28
)

const maxSectionTombstones = 4096

// iterateSections yields each section. A payload is valid until the next one.
func (s *View) iterateSections(yield func(tag sectionTag, payload []byte) bool) {
	if s.restore.backupID != 0 && !yield(restoreSection, codec.AppendBool(codec.AppendUint64(nil, s.restore.backupID), s.restore.isFinished)) {
		return
	}
	if s.number != 0 && !yield(snapshotNumberSection, codec.AppendUint64(nil, s.number)) {
		return
	}
	if s.clock.Anchor.BootID != 0 && !yield(clockAnchorSection, binary.AppendVarint(s.clock.Anchor.AppendTo(nil), s.clock.UnixMs)) {
		return
	}
	if (s.wallClock.offsetMs != 0 || len(s.wallClock.gaps) > 0) && !yield(wallClockSection, s.wallClock.appendTo(nil)) {
		return
	}
	if s.wallClock.hasUncertainty() && !yield(wallClockUncertaintySection, s.wallClock.appendUncertainties(nil)) {
		return
	}
	if s.lostHorizonMs != 0 && !yield(lostHorizonSection, binary.AppendVarint(nil, s.lostHorizonMs)) {
		return
	}
	if !yieldRuns(horizonGapSection, s.horizonGaps, horizonGap.appendTo, yield) {
		return
	}
	for transfers := range slices.Chunk(s.writtenOff, command.MaxReportedTransfers) {
		if !yield(writtenOffSection, command.AppendReportedTransfers(nil, transfers)) {
			return
		}
	}
	for hashes := range slices.Chunk(s.tombstones, maxSectionTombstones) {
		payload, _ := binary.Append(nil, binary.LittleEndian, hashes) // fails only for other types
		if !yield(tombstoneSection, payload) {
			return
		}
	}
	for _, secret := range s.secrets {
		if !yield(secretSection, secret.appendTo(nil)) {
			return
		}
	}
	if s.yieldKeyedTombstones(yield) {
		s.payments.iterateSections(yield)
	}
}

// readSections reads sections up to and including the empty block.
func (s *Store) readSections(reader *blockReader) error {
	for {
		tag, err := reader.readBlock(0)
		if err != nil {
			return err
		} else if len(tag) == 0 {
			return s.checkLoadedPayments()
		}
		payload, err := reader.readBlock(0)
		if err != nil {
			return err
		}
		fields := codec.NewReader(payload)
		s.loadSection(sectionTag(tag[0]), &fields)
		if len(tag) > 1 || fields.Finish() != nil {
			return fmt.Errorf("%w: section %d is unknown or malformed", ErrCorrupt, tag[0])
		}
	}
}

func (s *Store) loadSection(tag sectionTag, fields *codec.Reader) {
	switch tag {
	case restoreSection:
		s.restore = restoreState{backupID: fields.Uint64(), isFinished: fields.Bool()}
	case snapshotNumberSection:
		s.savepoints.number = fields.Uint64()
	case clockAnchorSection:
		s.clockAnchor, s.clockUnixMs = command.ReadClockAnchor(fields), fields.Varint()
	case wallClockSection:
		s.wallClock = readWallClock(fields)
	case wallClockUncertaintySection:
		s.wallClock.readUncertainties(fields)
	case lostHorizonSection:
		s.lostHorizonMs = fields.Varint()
	case horizonGapSection:
		s.readHorizonGaps(fields)
	case writtenOffSection:
		s.writtenOff = append(s.writtenOff, command.ReadReportedTransfers(fields)...)
	case tombstoneSection:
		s.addEncodedTombstones(fields.Take(fields.Len() / 8 * 8))
	case secretSection:
		s.readSecret(fields)
	case keyedTombstoneSection:
		for fields.Len() > 0 {
			s.keyedTombstones.addHash(readKeyedTombstone(fields))
		}
	default:
		s.loadPaymentSection(tag, fields)
	}
}
