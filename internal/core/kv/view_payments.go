package kv

// The sections of idempotency keys, holds and transfers, in this order:
//
//	clock:        the shard's clock, the generations and the segment count of the idempotency table
//	future:       the bounds on request IDs from the future; see future_holds.go
//	idempotency:  one segment, as in memory
//	link:         both ends of the links with one shard; see view_links.go
//	transfer:     a run of unsettled transfers
//	hold:         a run of holds, ordered by identity
//	margin hold:  the same for the holds that have a margin

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
)

const maxSectionDebits = 256

type paymentsView struct {
	clockMs     int64
	generations generations
	segments    [][]byte
	transitView
	holds []*hold
}

func (s *Store) buildPaymentsView() paymentsView {
	s.assertPayments()
	view := paymentsView{clockMs: s.clockMs, generations: s.idempotency.generations, transitView: s.transit.buildView(), holds: slices.Clone(s.holds.byDeadline)}
	view.generations.seals = slices.Clone(view.generations.seals)
	view.segments = make([][]byte, len(s.idempotency.segments))
	for index := range view.segments {
		view.segments[index] = s.idempotency.segments[index].data
	}
	return view
}

func (v *paymentsView) iterateSections(yield func(tag sectionTag, payload []byte) bool) {
	if (v.clockMs != 0 || len(v.segments) > 0 || v.generations.horizonMs != 0 || len(v.generations.seals) > 0) && !yield(clockSection, v.encodeClock()) {
		return
	}
	if v.generations.hasFutureRequestIDs() && !yield(futureRequestSection, v.generations.encodeFutureRequestHorizons()) {
		return
	}
	for _, data := range v.segments {
		if !yield(idempotencySection, data) {
			return
		}
	}
	holds := slices.SortedFunc(slices.Values(v.holds), func(a, b *hold) int {
		return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.keyHash, b.keyHash), cmp.Compare(a.check, b.check))
	})
	var marginHolds []*hold
	holds = slices.DeleteFunc(holds, func(open *hold) bool {
		if open.marginMs != 0 {
			marginHolds = append(marginHolds, open)
		}
		return open.marginMs != 0
	})
	_ = v.yieldSections(yield) && yieldRuns(holdSection, holds, (*hold).appendTo, yield) && yieldRuns(marginHoldSection, marginHolds, (*hold).appendWithMargin, yield)
}

func yieldRuns[Item any](tag sectionTag, items []Item, appendTo func(Item, []byte) []byte, yield func(sectionTag, []byte) bool) bool {
	var payload []byte
	for run := range slices.Chunk(items, maxSectionDebits) {
		payload = payload[:0]
		for _, current := range run {
			payload = appendTo(current, payload)
		}
		if !yield(tag, payload) {
			return false
		}
	}
	return true
}

func (v *paymentsView) encodeClock() []byte {
	g := &v.generations
	encoded := codec.AppendBool(codec.AppendBool(nil, g.hasUnsealed), g.needsSweep)
	for _, field := range [...]int64{v.clockMs, g.horizonMs, int64(g.current), int64(g.sweepCursor), int64(len(v.segments))} {
		encoded = binary.AppendUvarint(encoded, uint64(field))
	}
	for _, seal := range g.seals {
		encoded = binary.AppendVarint(binary.AppendVarint(encoded, seal.clockMs), seal.unixMs)
	}
	return encoded
}

func (s *Store) loadClock(fields *codec.Reader) {
	table := &s.idempotency
	table.hasUnsealed, table.needsSweep = fields.Bool(), fields.Bool()
	s.clockMs, table.horizonMs = int64(fields.Count(math.MaxInt64)), int64(fields.Count(math.MaxInt64))
	table.current, table.sweepCursor = uint16(fields.Count(math.MaxUint16)), fields.Count(math.MaxInt32)
	table.loadingCount = fields.Count(math.MaxInt32)
	for fields.Len() > 0 {
		table.seals = append(table.seals, generationSeal{clockMs: fields.Varint(), unixMs: fields.Varint()})
	}
}

func (s *Store) loadPaymentSection(tag sectionTag, fields *codec.Reader) {
	switch tag {
	case clockSection:
		s.loadClock(fields)
	case futureRequestSection:
		s.idempotency.readFutureRequestHorizons(fields)
	case idempotencySection:
		if !s.idempotency.loadSegment(fields.Take(fields.Len())) {
			fields.Fail()
		}
	case holdSection:
		for fields.Len() > 0 {
			s.holds.addHold(readHold(fields))
		}
	case marginHoldSection:
		for fields.Len() > 0 {
			s.holds.addHold(readHoldWithMargin(fields))
		}
	default:
		s.loadTransitSection(tag, fields)
	}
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
	t.replaceSegment(index, reallocateBytes(data, len(data)))
	if len(t.segments) == t.loadingCount {
		t.segments = slices.Clone(t.segments) // drops the capacity that append added
	}
	return validBytes == len(data)
}

func (s *Store) checkLoadedPayments() error {
	if table := &s.idempotency; len(table.segments) != table.loadingCount || table.sweepCursor > len(table.segments) {
		return fmt.Errorf("%w: the idempotency table has %d segments, expected %d", ErrCorrupt, len(table.segments), table.loadingCount)
	}
	s.transit.compactOutboxes()
	if err := s.checkPayments(); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}
