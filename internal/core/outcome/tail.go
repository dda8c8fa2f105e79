package outcome

// A tail has the retained outcomes that are in no file yet. It is an append-only log beside a hash index, so adding a
// record is one copy and one store, a view shares the log, and a Freeze moves the whole tail. A record is:
//
//	hash (8), time (4), size (1) of the body; the body: key hash (8), check (4), fingerprint (4), reason, version, balance
//
// journal/archive-state.md has the measurements.

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"unsafe"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/base/sliceutil"
	"bunting.example/wqkv/internal/core/archive"
)

const (
	tailHeaderBytes = 13
	// bodyIdentityBytes is the part of an Identity besides its Hash.
	bodyIdentityBytes  = IdentityBytes - 8
	maxTailRecordBytes = tailHeaderBytes + bodyIdentityBytes + 4 + MaxFieldBytes

	// chunkBytes bounds what the growth of a log copies. It is part of the digest.
	chunkBits  = 14
	chunkBytes = 1 << chunkBits

	// A slot of the index is 0, or the high bits of a hash above one more than the offset of its record.
	offsetMask   = 1<<40 - 1
	minSlotCount = 8
)

// appendRecordBody appends the archive.Record.Body of an outcome.
func appendRecordBody(dst []byte, id Identity, first First) []byte {
	return first.AppendTo(binary.LittleEndian.AppendUint32(codec.AppendUint64(dst, id.KeyHash), id.check))
}

// DecodeArchived returns the outcome that a record of the archive has, or an error if its body is malformed.
func DecodeArchived(record archive.Record) (Identity, First, error) {
	reader := codec.NewReader(record.Body)
	id := Identity{Hash: record.Hash, KeyHash: reader.Uint64(), check: readUint32(&reader)}
	first := ReadFirst(&reader)
	return id, first, reader.Finish()
}

// matchRecord returns the outcome in record if that is the one of id.
func matchRecord(record archive.Record, id Identity) (first First, found bool) {
	if record.Hash != id.Hash {
		return First{}, false
	}
	candidate, first, err := DecodeArchived(record)
	return first, err == nil && candidate == id
}

// cutTailRecord returns the record that data starts with and its encoded size, which is 0 if data is shorter than that.
func cutTailRecord(data []byte) (record archive.Record, size int) {
	if len(data) < tailHeaderBytes {
		return archive.Record{}, 0
	}
	size = tailHeaderBytes + int(data[tailHeaderBytes-1])
	if size > len(data) {
		return archive.Record{}, 0
	}
	record.Hash = binary.LittleEndian.Uint64(data)
	record.Time = archive.Time(binary.LittleEndian.Uint32(data[8:]))
	record.Body = data[tailHeaderBytes:size:size]
	return record, size
}

// recordLog is a sequence of chunks of whole records. The bytes of a chunk never change once appended.
type recordLog [][]byte

// iterateOldestFirst yields each record with its offset.
func (l recordLog) iterateOldestFirst(yield func(offset uint64, record archive.Record) bool) {
	for index, chunk := range l {
		for start := 0; start < len(chunk); {
			record, size := cutTailRecord(chunk[start:])
			if !yield(uint64(index<<chunkBits+start), record) {
				return
			}
			start += size
		}
	}
}

func (l recordLog) iterateNewestFirst(yield func(archive.Record) bool) {
	var starts []uint64
	for index := range slices.Backward(l) {
		chunk := l[index : index+1]
		starts = starts[:0]
		for start := range chunk.iterateOldestFirst {
			starts = append(starts, start)
		}
		for _, start := range slices.Backward(starts) {
			if !yield(chunk.getRecord(start)) {
				return
			}
		}
	}
}

func (l recordLog) getRecord(offset uint64) archive.Record {
	record, _ := cutTailRecord(l[offset>>chunkBits][offset%chunkBytes:])
	return record
}

// tail is empty as its zero value.
type tail struct {
	log recordLog
	// slots has one entry for each record, by linear probing from findFirstSlot. Its size is a power of
	// two, and at most three quarters are used. It is not part of a view.
	slots                                 []uint64
	recordCount, dataBytes, capacityBytes int64
	// maxTime is that of the latest record.
	maxTime archive.Time
}

func (t *tail) addOutcome(id Identity, first First, time archive.Time) {
	var buffer [maxTailRecordBytes]byte
	encoded := binary.LittleEndian.AppendUint32(codec.AppendUint64(buffer[:0], id.Hash), uint32(time))
	encoded = appendRecordBody(append(encoded, 0), id, first)
	encoded[tailHeaderBytes-1] = byte(len(encoded) - tailHeaderBytes)
	if (t.recordCount+1)*4 > int64(len(t.slots))*3 {
		t.growIndex()
	}
	t.insertSlot(id.Hash, t.appendEncoded(encoded))
	t.recordCount++
	t.dataBytes += int64(len(encoded))
	t.maxTime = max(t.maxTime, time)
}

// appendEncoded returns the offset of the record.
func (t *tail) appendEncoded(encoded []byte) uint64 {
	if len(t.log) == 0 || len(t.log[len(t.log)-1])+len(encoded) > chunkBytes {
		t.log = append(t.log, nil)
	}
	last := len(t.log) - 1
	chunk := t.log[last]
	if len(chunk)+len(encoded) > cap(chunk) {
		// Only the first chunk grows, which keeps the tail of an idle shard small.
		capacity := chunkBytes
		if last == 0 {
			capacity = min(2*(len(chunk)+len(encoded)), chunkBytes)
		}
		t.capacityBytes -= int64(cap(chunk))
		chunk = sliceutil.ReallocateBytes(chunk, capacity)
		t.capacityBytes += int64(cap(chunk))
	}
	t.log[last] = append(chunk, encoded...)
	prefetch.Append(t.log[last], 4*len(encoded))
	return uint64(last<<chunkBits + len(chunk))
}

func (t *tail) growIndex() {
	t.slots = make([]uint64, max(2*len(t.slots), minSlotCount))
	for offset, record := range t.log.iterateOldestFirst {
		t.insertSlot(record.Hash, offset)
	}
}

// findFirstSlot depends on all bits of hash. The records of an earlier table arrive grouped by their low bits, and those
// of a file by their high bits. Either part alone would put them into one run of slots, whose probing is quadratic.
func (t *tail) findFirstSlot(hash uint64) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	index, _ := bits.Mul64(hash*goldenRatio, uint64(len(t.slots)))
	return index
}

func (t *tail) insertSlot(hash, offset uint64) {
	mask := uint64(len(t.slots) - 1)
	index := t.findFirstSlot(hash)
	for t.slots[index] != 0 {
		index = (index + 1) & mask
	}
	t.slots[index] = hash&^offsetMask | (offset + 1)
}

// visitRecords calls visit for each record with hash. Slots are filled in the log's order, so the oldest is first.
func (t *tail) visitRecords(hash uint64, visit func(archive.Record)) {
	if len(t.slots) == 0 {
		return
	}
	mask := uint64(len(t.slots) - 1)
	for index := t.findFirstSlot(hash); t.slots[index] != 0; index = (index + 1) & mask {
		if (t.slots[index]^hash)&^offsetMask != 0 {
			continue
		}
		record := t.log.getRecord(t.slots[index]&offsetMask - 1)
		if record.Hash == hash {
			visit(record)
		}
	}
}

// findOutcome returns the newest record of id.
func (t *tail) findOutcome(id Identity) (first First, found bool) {
	t.visitRecords(id.Hash, func(record archive.Record) {
		if candidate, ok := matchRecord(record, id); ok {
			first = candidate
			found = true
		}
	})
	return first, found
}

// loadChunk adds the records of a chunk of a view, and reports whether they are well formed.
func (t *tail) loadChunk(data []byte) bool {
	for len(data) > 0 {
		record, size := cutTailRecord(data)
		id, first, err := DecodeArchived(record)
		if err != nil || record.Time > archive.MaxTime {
			return false
		}
		t.addOutcome(id, first, record.Time)
		data = data[size:]
	}
	return true
}

func (t *tail) getSize() Size {
	memoryBytes := t.capacityBytes + int64(len(t.slots))*8 + int64(cap(t.log))*int64(unsafe.Sizeof([]byte(nil)))
	return Size{RecordCount: t.recordCount, DataBytes: t.dataBytes, MemoryBytes: memoryBytes}
}
