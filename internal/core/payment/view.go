package payment

import (
	"encoding/binary"
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/stateformat"
)

// View is a frozen State. Any goroutine may use it.
type View struct {
	transitView
	Ledger     ledger.View
	holds      []*hold
	writtenOff []command.ReportedTransfer
	clock      holdClock

	minMarkedVersion uint64
	version          protocol.Version
	restoreTimes     restoreTimes
}

// OpenView audits s, and copies one pointer for each hold and each transfer.
func (s *State) OpenView() View {
	s.assertPayments()
	return View{
		transitView: s.transit.buildView(),
		Ledger:      s.ledger.OpenView(),
		holds:       slices.Clone(s.holds.byDeadline),
		writtenOff:  s.writtenOff,
		clock:       s.clock,

		minMarkedVersion: s.minMarkedVersion,
		version:          s.version,
		restoreTimes:     s.getRestoreTimes(),
	}
}

// ListUnsettled returns the digests of the transfers in transit.
func (s *View) ListUnsettled() []outcome.Digest {
	digests := make([]outcome.Digest, len(s.transfers))
	for index, unsettled := range s.transfers {
		digests[index] = unsettled.Digest
	}
	return digests
}

// GetTransitHorizonMs returns a time after the request ID of every transfer in transit, which has no outcome yet, or 0.
func (s *View) GetTransitHorizonMs() (horizonMs int64) {
	for _, unsettled := range s.transfers {
		horizonMs = max(horizonMs, unsettled.RequestMs+1)
	}
	return horizonMs
}

// YieldClock yields the sections that relate the shard's clock to other clocks. The reading itself is in stateformat.ClockSection.
func (s *View) YieldClock(yield stateformat.YieldSection) bool {
	logged := s.clock.logged
	if logged.Anchor.BootID != 0 && !yield(stateformat.ClockAnchorSection, binary.AppendVarint(logged.Anchor.AppendTo(nil), logged.UnixMs)) {
		return false
	}
	if s.clock.wallOffsetMs != 0 && !yield(stateformat.WallOffsetSection, binary.AppendVarint(nil, s.clock.wallOffsetMs)) {
		return false
	}
	return !s.clock.hasLegacyWallClock || s.clock.legacyWallClock.YieldSections(yield)
}

// YieldWriteOffs yields the sections of the written-off transfers.
func (s *View) YieldWriteOffs(yield stateformat.YieldSection) bool {
	for transfers := range slices.Chunk(s.writtenOff, command.MaxReportedTransfers) {
		if !yield(stateformat.WrittenOffSection, command.AppendReportedTransfers(nil, transfers)) {
			return false
		}
	}
	return true
}

// YieldHolds yields the sections of the holds. Each kind is ordered by identity.
func (s *View) YieldHolds(yield stateformat.YieldSection) bool {
	var plainHolds, marginHolds, datedHolds, legHolds []*hold
	for _, open := range slices.SortedFunc(slices.Values(s.holds), func(a, b *hold) int { return outcome.CompareIdentities(a.Identity, b.Identity) }) {
		switch {
		case open.legs != nil:
			legHolds = append(legHolds, open)
		case open.expiresAtMs != 0:
			datedHolds = append(datedHolds, open)
		case open.legacyMarginMs != 0:
			marginHolds = append(marginHolds, open)
		default:
			plainHolds = append(plainHolds, open)
		}
	}
	appendDated := func(open *hold, dst []byte) []byte {
		return codec.AppendBool(open.appendWithLegs(dst), open.epoch != s.clock.epoch)
	}
	return stateformat.YieldRuns(stateformat.HoldSection, plainHolds, (*hold).appendTo, yield) &&
		stateformat.YieldRuns(stateformat.MarginHoldSection, marginHolds, (*hold).appendWithMargin, yield) &&
		stateformat.YieldRuns(stateformat.DatedHoldSection, datedHolds, appendDated, yield) &&
		stateformat.YieldRuns(stateformat.LegHoldSection, legHolds, appendDated, yield)
}

// LoadClockMs sets the reading of the shard's clock, while a view is loaded.
func (s *State) LoadClockMs(clockMs int64) { s.clock.logged.Ms = clockMs }

// LoadSection reads a section, or returns false if tag belongs to another package.
func (s *State) LoadSection(tag stateformat.SectionTag, fields *codec.Reader) bool {
	switch tag {
	case stateformat.ClockAnchorSection:
		s.clock.logged.Anchor = command.ReadClockAnchor(fields)
		s.clock.logged.UnixMs = fields.Varint()
	case stateformat.WallOffsetSection:
		s.clock.wallOffsetMs = fields.Varint()
	case stateformat.UnmarkedHoldsSection:
		s.minMarkedVersion = fields.Uvarint()
	case stateformat.WallClockSection:
		s.clock.legacyWallClock.LoadOffsets(fields)
		s.clock.hasLegacyWallClock = true
	case stateformat.WallClockUncertaintySection:
		s.clock.legacyWallClock.LoadUncertainties(fields)
		s.clock.hasLegacyWallClock = true
	case stateformat.WrittenOffSection:
		s.writtenOff = append(s.writtenOff, command.ReadReportedTransfers(fields)...)
	case stateformat.HoldSection:
		for fields.Len() > 0 {
			s.holds.addHold(readHold(fields))
		}
	case stateformat.MarginHoldSection:
		for fields.Len() > 0 {
			s.holds.addHold(readHoldWithMargin(fields))
		}
	case stateformat.DatedHoldSection, stateformat.LegHoldSection:
		readDated := readHoldWithExpiresAt
		if tag == stateformat.LegHoldSection {
			readDated = readHoldWithLegs
		}
		for fields.Len() > 0 {
			loaded := readDated(fields)
			if fields.Bool() {
				loaded.epoch = earlierEpoch
			}
			s.holds.addHold(loaded)
		}
	default:
		return s.ledger.LoadSection(tag, fields) || s.loadTransitSection(tag, fields)
	}
	return true
}

// FinishLoad follows the last section, and fails unless the money and the links are consistent.
func (s *State) FinishLoad() error {
	s.transit.compactOutboxes()
	if err := s.checkPayments(); err != nil {
		return fmt.Errorf("%w: %w", stateformat.ErrCorrupt, err)
	}
	return nil
}
