package outcome

// The idempotency table keeps outcomes for idempotency_retention. An idempotency key has no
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
	"bunting.example/wqkv/internal/base/sliceutil"
)

const (
	generationOffset    = identityBytes + 4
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

func (r retainedOutcome) decode() (Identity, First) {
	header, fields := codec.NewReader(r), codec.NewReader(r[retainedHeaderBytes:])
	return ReadIdentity(&header), readOutcomeFields(readUint32(&header), &fields)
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
		created.filter[current.getHash()>>60] |= getFilterMask(current.getHash())
	}
	return created
}

type idempotencyTable struct {
	segments []retainedSegment
	generations
	recordCount, dataBytes, capacityBytes int64
	// loadingCount is the segment count that a view stream has announced.
	loadingCount int
	// keepsHoldWithClosing is false before protocol version 4.
	keepsHoldWithClosing func() bool
	// isInTransit finds the closings that have no record yet.
	isInTransit func(Identity) bool
}

func (t *idempotencyTable) findOutcome(id Identity) (first First, found bool) {
	record := t.findRecord(id)
	if record != nil {
		_, first = record.decode()
	}
	return first, record != nil
}

// findRecord returns the record of id, or nil.
func (t *idempotencyTable) findRecord(id Identity) (record retainedOutcome) {
	if len(t.segments) == 0 {
		return nil
	}
	candidates := &t.segments[findSegmentIndex(id.Hash, len(t.segments))]
	if mask := getFilterMask(id.Hash); candidates.filter[id.Hash>>60]&mask != mask {
		return nil
	}
	// The last record counts: a restore, or a reuse of a half-forgotten hold's identity, can add a second.
	for current := range iterateRetained(candidates.data) {
		if current.getHash() == id.Hash {
			if candidate, _ := current.decode(); candidate == id {
				record = current
			}
		}
	}
	return record
}

func (t *idempotencyTable) addOutcome(id Identity, first First) {
	t.addToGeneration(id, first, t.current)
}

func (t *idempotencyTable) addToGeneration(id Identity, first First, generation uint16) {
	var buffer [retainedHeaderBytes + maxOutcomeFieldBytes]byte
	added := binary.LittleEndian.AppendUint32(id.AppendTo(buffer[:0]), uint32(first.Fingerprint))
	added = first.appendFields(append(binary.LittleEndian.AppendUint16(added, generation), 0))
	added[retainedHeaderBytes-1] = byte(len(added) - retainedHeaderBytes)
	if len(t.segments) == 0 {
		t.segments = make([]retainedSegment, 1)
	}
	target := &t.segments[findSegmentIndex(id.Hash, len(t.segments))]
	if size := len(target.data) + len(added); size > cap(target.data) {
		t.capacityBytes -= int64(cap(target.data))
		target.data = sliceutil.ReallocateBytes(target.data, size) // the size class is the only slack
		t.capacityBytes += int64(cap(target.data))
	}
	target.data = append(target.data, added...)
	target.filter[id.Hash>>60] |= getFilterMask(id.Hash)
	t.recordCount, t.dataBytes, t.hasUnsealed = t.recordCount+1, t.dataBytes+int64(len(added)), true
	if t.dataBytes > int64(len(t.segments))*meanRetainedBytes {
		t.splitSegment()
	}
}

func (t *idempotencyTable) splitSegment() {
	added := len(t.segments)
	if added == cap(t.segments) {
		t.segments = append(make([]retainedSegment, 0, added+added/16+1), t.segments...)
	}
	t.segments = append(t.segments, retainedSegment{})
	source := t.segments[findParentIndex(added)].data
	t.rebuildSegment(added, source)
	t.rebuildSegment(findParentIndex(added), source)
}

func (t *idempotencyTable) isUnderfull() bool {
	return len(t.segments) > 0 && t.dataBytes <= int64(len(t.segments)-1)*meanRetainedBytes*7/8
}

// mergeSegment undoes the last split.
func (t *idempotencyTable) mergeSegment() {
	last := len(t.segments) - 1
	source := t.segments[last].data
	t.replaceSegment(last, nil)
	if t.segments = sliceutil.DeleteElements(t.segments, last, last+1); last > 0 {
		t.rebuildSegment(findParentIndex(last), t.segments[findParentIndex(last)].data, source)
	}
}

// removeLastSegment returns its records. Their hashes then address its parent, which lacks them.
func (t *idempotencyTable) removeLastSegment() []byte {
	last := len(t.segments) - 1
	removed := t.segments[last].data
	t.replaceSegment(last, nil)
	t.segments = sliceutil.DeleteElements(t.segments, last, last+1)
	t.sweepCursor = min(t.sweepCursor, last)
	return removed
}

// hasUnexpiredPartner reports whether record is that of a hold whose closing is in transit or unexpired, or that of a
// closing whose hold's record is deferred. Both have one hash, and so one segment.
func (g *generations) hasUnexpiredPartner(record retainedOutcome, segment []byte, isInTransit func(Identity) bool) bool {
	id, _ := record.decode()
	closing := id.DeriveClosing()
	for current := range iterateRetained(segment) {
		if current.getHash() != id.Hash {
			continue
		}
		candidate, _ := current.decode()
		if id != closing && candidate == closing && !g.isExpired(current.getGeneration()) {
			return true
		}
		if id == closing && candidate.DeriveClosing() == id && g.isDeferred(current.getGeneration()) {
			return true
		}
	}
	return id != closing && isInTransit(closing)
}

// rebuildSegment sets the segment at index to the unexpired records of sources that it addresses.
func (t *idempotencyTable) rebuildSegment(index int, sources ...[]byte) {
	var buffer [4 * meanRetainedBytes]byte
	kept := buffer[:0]
	for _, source := range sources {
		for current := range iterateRetained(source) {
			if findSegmentIndex(current.getHash(), len(t.segments)) == index &&
				(!t.isExpired(current.getGeneration()) || t.keepsHoldWithClosing() && t.hasUnexpiredPartner(current, source, t.isInTransit)) {
				kept = append(kept, current...)
			}
		}
	}
	if string(kept) != string(t.segments[index].data) {
		t.replaceSegment(index, sliceutil.ReallocateBytes(kept, len(kept)))
	}
}

func (t *idempotencyTable) replaceSegment(index int, data []byte) {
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

func (t *idempotencyTable) getMemoryBytes() int64 {
	return t.capacityBytes + int64(cap(t.segments))*int64(unsafe.Sizeof(retainedSegment{}))
}
