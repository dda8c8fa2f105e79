package legacy

// docs/formats.md lists the fields of these sections. The clock section also has the shard's clock and the
// idempotency horizon, which have sections of their own from protocol version 5.

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/linearhash"
	"bunting.example/wqkv/internal/base/sliceutil"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/stateformat"
)

// tableView is a frozen Table.
type tableView struct {
	// clockMs is the shard's clock, on which the generations age.
	clockMs, horizonMs int64
	generations
	segments [][]byte
}

// OpenView implements outcome.EarlierTable. It copies one slice header for each segment.
func (t *Table) OpenView(clockMs int64) outcome.EarlierTableView {
	view := &tableView{
		clockMs:     clockMs,
		horizonMs:   t.Rules.Outcomes.GetIdempotencyHorizonMs(),
		generations: t.generations,
		segments:    make([][]byte, len(t.segments)),
	}
	view.seals = slices.Clone(view.seals)
	for index := range view.segments {
		view.segments[index] = t.segments[index].data
	}
	return view
}

// YieldSections implements outcome.EarlierTableView. It yields the clock with the generations, and then the segments.
func (v *tableView) YieldSections(yield stateformat.YieldSection) bool {
	hasClock := v.clockMs != 0 || len(v.segments) > 0 || v.horizonMs != 0 || len(v.seals) > 0
	if hasClock && !yield(stateformat.ClockSection, v.encodeClock()) {
		return false
	}
	if v.hasFutureRequestIDs() && !yield(stateformat.FutureRequestSection, v.encodeFutureRequestHorizons()) {
		return false
	}
	for _, data := range v.segments {
		if !yield(stateformat.IdempotencySection, data) {
			return false
		}
	}
	return true
}

func (v *tableView) encodeClock() []byte {
	encoded := codec.AppendBool(codec.AppendBool(nil, v.hasUnsealed), v.needsSweep)
	for _, field := range [...]int64{v.clockMs, v.horizonMs, int64(v.current), int64(v.sweepCursor), int64(len(v.segments))} {
		encoded = binary.AppendUvarint(encoded, uint64(field))
	}
	for _, seal := range v.seals {
		encoded = binary.AppendVarint(binary.AppendVarint(encoded, seal.clockMs), seal.unixMs)
	}
	return encoded
}

// YieldRecords implements outcome.EarlierTableView.
func (v *tableView) YieldRecords(isInTransit func(outcome.Identity) bool, yield func(outcome.Record) bool) bool {
	for _, data := range v.segments {
		for current := range iterateRetained(data) {
			generation := current.getGeneration()
			if v.isExpired(generation) && !v.hasUnexpiredPartner(current, data, isInTransit) {
				continue
			}
			id, first := current.decode()
			if !yield(outcome.Record{Identity: id, First: first, AgeMs: v.getAgeMs(generation, v.clockMs)}) {
				return false
			}
		}
	}
	return true
}

// LoadSection reads a section, or returns false if tag belongs to another package.
func (t *Table) LoadSection(tag stateformat.SectionTag, fields *codec.Reader) bool {
	switch tag {
	case stateformat.ClockSection:
		t.loadClock(fields)
	case stateformat.FutureRequestSection:
		t.readFutureRequestHorizons(fields)
	case stateformat.IdempotencySection:
		if !t.loadSegment(fields.Take(fields.Len())) {
			fields.Fail()
		}
	default:
		return false
	}
	return true
}

func (t *Table) loadClock(fields *codec.Reader) {
	t.hasUnsealed = fields.Bool()
	t.needsSweep = fields.Bool()
	t.Rules.Payments.LoadClockMs(int64(fields.Count(math.MaxInt64)))
	t.Rules.Outcomes.RaiseIdempotencyHorizon(int64(fields.Count(math.MaxInt64)))
	t.current = uint16(fields.Count(math.MaxUint16))
	t.sweepCursor = fields.Count(math.MaxInt32)
	t.loadingCount = fields.Count(math.MaxInt32)
	for fields.Len() > 0 {
		t.seals = append(t.seals, generationSeal{clockMs: fields.Varint(), unixMs: fields.Varint()})
	}
}

// loadSegment appends a segment, and reports whether it is expected and addresses all its records.
func (t *Table) loadSegment(data []byte) bool {
	index, validBytes := len(t.segments), 0
	if index >= t.loadingCount {
		return false
	}
	for current := range iterateRetained(data) {
		if linearhash.FindSegmentIndex(current.getHash(), t.loadingCount) == index {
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

// FinishLoad implements outcome.EarlierTable.
func (t *Table) FinishLoad() error {
	if len(t.segments) != t.loadingCount || t.sweepCursor > len(t.segments) {
		return fmt.Errorf("%w: the idempotency table has %d segments, expected %d", stateformat.ErrCorrupt, len(t.segments), t.loadingCount)
	}
	return nil
}
