package kv

// Sections contain the state other than keys and outcomes of request IDs. A section is written only if its state
// is not empty. A tag may repeat, which keeps blocks small.
// Digest covers the payloads, so they must be equal on equal stores.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/stateformat"
)

// iterateSections yields each section. Their order is part of the digest, and a section follows those that it extends.
func (s *View) iterateSections(yield stateformat.YieldSection) {
	for _, yieldPart := range [...]func(stateformat.YieldSection) bool{
		s.yieldOwnSections,
		s.restoreCursors.yieldSection,
		s.Payments.YieldClock,
		s.Outcomes.YieldHorizons,
		s.Payments.YieldWriteOffs,
		s.Keys.YieldTombstones,
		s.secrets.YieldSections,
		s.Keys.YieldKeyedTombstones,
		s.Keys.YieldImportHistory,
		s.Outcomes.YieldEarlierTable,
		s.yieldArchive,
		s.Payments.YieldTransit,
		s.Payments.YieldHolds,
		s.Payments.YieldUnmarkedHolds,
		s.Payments.Ledger.YieldSections,
		s.History.YieldSections,
	} {
		if !yieldPart(yield) {
			return
		}
	}
}

func (s *View) yieldOwnSections(yield stateformat.YieldSection) bool {
	if s.version >= protocol.Version5 && !yield(stateformat.VersionSection, []byte{byte(s.version)}) {
		return false
	}
	if s.restore.backupID != 0 && !yield(stateformat.RestoreSection, codec.AppendBool(codec.AppendUint64(nil, s.restore.backupID), s.restore.isFinished)) {
		return false
	}
	if s.settings.Revision != 0 && !yield(stateformat.SettingsSection, s.settings.AppendTo(nil)) {
		return false
	}
	return s.number == 0 || yield(stateformat.SnapshotNumberSection, codec.AppendUint64(nil, s.number))
}

// yieldArchive also yields the shard's clock, which is among the sections of the idempotency table below protocol version 5.
func (s *View) yieldArchive(yield stateformat.YieldSection) bool {
	if s.version < protocol.Version5 {
		return true
	}
	clockMs := s.Payments.GetClock().Ms
	if clockMs != 0 && !yield(stateformat.ShardClockSection, binary.AppendUvarint(nil, uint64(clockMs))) {
		return false
	}
	return s.Outcomes.YieldArchive(yield)
}

// readSections reads sections up to and including the empty block.
func (s *Store) readSections(reader *stateformat.BlockReader) error {
	for {
		tag, err := reader.ReadBlock(0)
		if err != nil {
			return err
		} else if len(tag) == 0 {
			return s.finishLoad()
		}
		payload, err := reader.ReadBlock(0)
		if err != nil {
			return err
		}
		fields := codec.NewReader(payload)
		s.loadSection(stateformat.SectionTag(tag[0]), &fields)
		if len(tag) > 1 || fields.Finish() != nil {
			return fmt.Errorf("%w: section %d is unknown or malformed", stateformat.ErrCorrupt, tag[0])
		}
	}
}

func (s *Store) finishLoad() error {
	s.noteHistory()
	return errors.Join(s.outcomes.FinishLoad(), s.payments.FinishLoad())
}

func (s *Store) loadSection(tag stateformat.SectionTag, fields *codec.Reader) {
	switch tag {
	case stateformat.VersionSection:
		s.loadVersion(fields)
	case stateformat.RestoreSection:
		s.restore = restoreState{backupID: fields.Uint64(), isFinished: fields.Bool()}
	case stateformat.RestoreCursorSection:
		s.restoreCursors.loadSection(fields)
	case stateformat.SnapshotNumberSection:
		s.savepoints.number = fields.Uint64()
	case stateformat.SettingsSection:
		s.settings = command.ReadSettings(fields)
	case stateformat.SecretSection:
		s.secrets.LoadRange(fields)
	case stateformat.ShardClockSection:
		s.payments.LoadClockMs(int64(fields.Count(math.MaxInt64)))
	default:
		if !s.keys.LoadSection(tag, fields) && !s.outcomes.LoadSection(tag, fields) && !s.payments.LoadSection(tag, fields) &&
			!s.history.LoadSection(tag, fields) {
			s.loadTableSection(tag, fields)
		}
	}
}

func (s *Store) loadTableSection(tag stateformat.SectionTag, fields *codec.Reader) {
	s.outcomes.UseEarlierTable(s.table)
	if !s.table.LoadSection(tag, fields) {
		fields.Fail()
	}
}
