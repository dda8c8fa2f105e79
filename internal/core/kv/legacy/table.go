package legacy

// Below protocol version 5, the idempotency table keeps outcomes for idempotency_retention. An idempotency key has no
// timestamp, so the table is one linear hash table of segments, each with a Bloom filter. A record is:
//
//	identity (20), fingerprint (4), generation (2), size (1) of the rest: reason, version, balance
//
// Invariants:
//   - The bytes of a segment never change once appended, so a view shares them.
//   - A record is valid until it is removed, and is removed only when its generation has expired.
//   - From protocol version 4, the record of a hold is removed together with that of its closing.
//
// It is not the outcome table because it is a hundred times larger: it trades copying on every
// few insertions for almost no unused capacity. journal/idempotency-keys.md has the measurements.

import (
	"encoding/binary"
	"unsafe"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/linearhash"
	"bunting.example/wqkv/internal/base/sliceutil"
	"bunting.example/wqkv/internal/core/outcome"
)

const (
	generationOffset    = outcome.IdentityBytes + 4
	retainedHeaderBytes = generationOffset + 3
	// meanRetainedBytes is the mean size of a segment. It is part of the digest.
	meanRetainedBytes = 2 << 10
)

// retainedOutcome is one record of the idempotency table.
type retainedOutcome []byte

func (r retainedOutcome) getHash() uint64 { return binary.LittleEndian.Uint64(r) }
func (r retainedOutcome) getGeneration() uint16 {
	return binary.LittleEndian.Uint16(r[generationOffset:])
}

func (r retainedOutcome) decode() (outcome.Identity, outcome.First) {
	header, fields := codec.NewReader(r), codec.NewReader(r[retainedHeaderBytes:])
	return outcome.ReadIdentity(&header), outcome.ReadFields(binary.LittleEndian.Uint32(r[outcome.IdentityBytes:]), &fields)
}

// iterateRetained yields the records in data, up to the first truncated one.
func iterateRetained(data []byte) func(yield func(retainedOutcome) bool) {
	return func(yield func(retainedOutcome) bool) {
		for len(data) >= retainedHeaderBytes {
			size := retainedHeaderBytes + int(data[retainedHeaderBytes-1])
			if size > len(data) || !yield(data[:size]) {
				return
			}
			data = data[size:]
		}
	}
}

type retainedSegment struct {
	data   []byte
	filter [16]uint64
}

func newRetainedSegment(data []byte) retainedSegment {
	created := retainedSegment{data: data}
	for current := range iterateRetained(data) {
		created.filter[current.getHash()>>60] |= linearhash.GetFilterMask(current.getHash())
	}
	return created
}

// Table implements outcome.EarlierTable. Unlike Rules, it outlasts the SetVersion of a shard with records.
type Table struct {
	segments []retainedSegment
	generations
	recordCount, dataBytes, capacityBytes int64
	// loadingCount is the segment count that a view stream has announced.
	loadingCount int
	Rules        *Rules
}

// FindOutcome implements outcome.EarlierTable.
func (t *Table) FindOutcome(id outcome.Identity) (first outcome.First, found bool) {
	// The last record counts: a restore, or a reuse of a half-forgotten hold's identity, can add a second.
	for current := range iterateRetained(t.findCandidates(id.Hash)) {
		if current.getHash() != id.Hash {
			continue
		}
		candidate, candidateFirst := current.decode()
		if candidate == id {
			first = candidateFirst
			found = true
		}
	}
	return first, found
}

// findCandidates returns the segment of hash, or nil if its filter shows that it has no such record.
func (t *Table) findCandidates(hash uint64) []byte {
	if len(t.segments) == 0 {
		return nil
	}
	segment := &t.segments[linearhash.FindSegmentIndex(hash, len(t.segments))]
	mask := linearhash.GetFilterMask(hash)
	if segment.filter[hash>>60]&mask != mask {
		return nil
	}
	return segment.data
}

// AddOutcome implements outcome.LegacyRules.
func (t *Table) AddOutcome(id outcome.Identity, first outcome.First) {
	t.addToGeneration(id, first, t.current)
}

func (t *Table) addToGeneration(id outcome.Identity, first outcome.First, generation uint16) {
	var buffer [retainedHeaderBytes + outcome.MaxFieldBytes]byte
	added := binary.LittleEndian.AppendUint32(id.AppendTo(buffer[:0]), uint32(first.Fingerprint))
	added = first.AppendFields(append(binary.LittleEndian.AppendUint16(added, generation), 0))
	added[retainedHeaderBytes-1] = byte(len(added) - retainedHeaderBytes)
	if len(t.segments) == 0 {
		t.segments = make([]retainedSegment, 1)
	}
	target := &t.segments[linearhash.FindSegmentIndex(id.Hash, len(t.segments))]
	if size := len(target.data) + len(added); size > cap(target.data) {
		t.capacityBytes -= int64(cap(target.data))
		target.data = sliceutil.ReallocateBytes(target.data, size) // the size class is the only slack
		t.capacityBytes += int64(cap(target.data))
	}
	target.data = append(target.data, added...)
	target.filter[id.Hash>>60] |= linearhash.GetFilterMask(id.Hash)
	t.recordCount, t.dataBytes, t.hasUnsealed = t.recordCount+1, t.dataBytes+int64(len(added)), true
	if t.dataBytes > int64(len(t.segments))*meanRetainedBytes {
		t.splitSegment()
	}
}

func (t *Table) splitSegment() {
	added := len(t.segments)
	if added == cap(t.segments) {
		t.segments = append(make([]retainedSegment, 0, added+added/16+1), t.segments...)
	}
	t.segments = append(t.segments, retainedSegment{})
	source := t.segments[linearhash.FindParentIndex(added)].data
	t.rebuildSegment(added, source)
	t.rebuildSegment(linearhash.FindParentIndex(added), source)
}

func (t *Table) isUnderfull() bool {
	return len(t.segments) > 0 && t.dataBytes <= int64(len(t.segments)-1)*meanRetainedBytes*7/8
}

// mergeSegment undoes the last split.
func (t *Table) mergeSegment() {
	last := len(t.segments) - 1
	source := t.segments[last].data
	t.replaceSegment(last, nil)
	t.segments = sliceutil.DeleteElements(t.segments, last, last+1)
	if last > 0 {
		t.rebuildSegment(linearhash.FindParentIndex(last), t.segments[linearhash.FindParentIndex(last)].data, source)
	}
}

// hasUnexpiredPartner reports whether record is that of a hold whose closing is in transit or unexpired.
// Both have one hash, and so one segment.
func (g *generations) hasUnexpiredPartner(record retainedOutcome, segment []byte, isInTransit func(outcome.Identity) bool) bool {
	id, _ := record.decode()
	if id.IsClosing() {
		return false
	}
	for current := range iterateRetained(segment) {
		if current.getHash() != id.Hash {
			continue
		}
		candidate, _ := current.decode()
		if candidate == id.DeriveClosing() && !g.isExpired(current.getGeneration()) {
			return true
		}
	}
	return isInTransit(id.DeriveClosing())
}

func (t *Table) isInTransit(id outcome.Identity) bool {
	_, found := t.Rules.Payments.FindTransferOutcome(id)
	return found
}

// rebuildSegment sets the segment at index to the unexpired records of sources that it addresses.
func (t *Table) rebuildSegment(index int, sources ...[]byte) {
	var buffer [4 * meanRetainedBytes]byte
	kept := buffer[:0]
	for _, source := range sources {
		for current := range iterateRetained(source) {
			if linearhash.FindSegmentIndex(current.getHash(), len(t.segments)) == index &&
				(!t.isExpired(current.getGeneration()) || t.Rules.hasVersion4Rules() && t.hasUnexpiredPartner(current, source, t.isInTransit)) {
				kept = append(kept, current...)
			}
		}
	}
	if string(kept) != string(t.segments[index].data) {
		t.replaceSegment(index, sliceutil.ReallocateBytes(kept, len(kept)))
	}
}

func (t *Table) replaceSegment(index int, data []byte) {
	previous := t.segments[index].data
	for range iterateRetained(previous) {
		t.recordCount--
	}
	for range iterateRetained(data) {
		t.recordCount++
	}
	t.dataBytes += int64(len(data) - len(previous))
	t.capacityBytes += int64(cap(data) - cap(previous))
	t.segments[index] = newRetainedSegment(data)
}

// GetSize implements outcome.EarlierTable.
func (t *Table) GetSize() outcome.Size {
	memoryBytes := t.capacityBytes + int64(cap(t.segments))*int64(unsafe.Sizeof(retainedSegment{}))
	return outcome.Size{RecordCount: t.recordCount, DataBytes: t.dataBytes, MemoryBytes: memoryBytes}
}
