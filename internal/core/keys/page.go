package keys

// A page contains the keys of one hash range in a single pointer-free allocation:
//
//	slots:   slotCount x uint32, a linear-probing index of (hash tag, record offset); 0 is empty
//	records: version and importedFlag (8), key size and accountFlag (2), value size (3), key, value; unordered, without gaps
//
// The value size of an account includes the AccountData that follows its value.
//
// Invariants between operations:
//   - 1 <= keyCount <= maxPageKeys < slotCount, so every search ends.
//   - A page exceeds maxPageBytes only if all its keys have the same hash.
//   - At most maxEqualHashKeys keys have the same hash, so an offset fits offsetBits.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/core/command"
)

const (
	slotCount         = 128
	slotTableBytes    = 4 * slotCount
	offsetBits        = 27
	offsetMask        = 1<<offsetBits - 1
	recordHeaderBytes = 13

	// ReadStore enforces these three limits: lowering one changes the view format.
	maxPageKeys      = 104
	maxPageBytes     = 32 << 10
	maxEqualHashKeys = 8
)

// record is the encoding of one key, value and version.
type record []byte

func getRecordSize(header []byte) int {
	valueSize := binary.LittleEndian.Uint32(header[9:]) >> 8
	return recordHeaderBytes + int(binary.LittleEndian.Uint16(header[8:])&^accountFlag) + int(valueSize)
}

func (r record) keyEnd() int {
	return recordHeaderBytes + int(binary.LittleEndian.Uint16(r[8:])&^accountFlag)
}
func (r record) key() []byte     { return r[recordHeaderBytes:r.keyEnd():r.keyEnd()] }
func (r record) value() []byte   { return r[r.keyEnd() : len(r)-r.countAccountBytes()] }
func (r record) version() uint64 { return binary.LittleEndian.Uint64(r) &^ importedFlag }

// getImportedFlag returns importedFlag or 0. r may be nil.
func (r record) getImportedFlag() uint64 {
	if r == nil {
		return 0
	}
	return binary.LittleEndian.Uint64(r) & importedFlag
}

func (r record) encode(key, value []byte, version uint64, keyFlag uint16) {
	binary.LittleEndian.PutUint64(r, version)
	binary.LittleEndian.PutUint16(r[8:], uint16(len(key))|keyFlag)
	r[10], r[11], r[12] = byte(len(value)), byte(len(value)>>8), byte(len(value)>>16)
	copy(r[recordHeaderBytes:], key)
	copy(r[recordHeaderBytes+len(key):], value)
}

type page struct {
	data     []byte
	keyCount uint32
	// generation is the table's generation when data was allocated.
	generation uint32
}

// slotSearch locates a key in a page.
type slotSearch struct {
	// record is nil if the key is missing; slot is then where to insert it.
	record record
	slot   int
	// collisionCount counts other keys with the same hash; exact only if record is nil.
	collisionCount int
}

func getHashTag(hash uint64) uint32 { return uint32(hash/slotCount) << offsetBits }

func (p *page) getSlot(slot int) uint32 { return binary.LittleEndian.Uint32(p.data[4*slot:]) }

func (p *page) setSlot(slot int, content uint32) {
	binary.LittleEndian.PutUint32(p.data[4*slot:], content)
}

func (p *page) getRecord(offset int) record {
	end := offset + getRecordSize(p.data[offset:])
	return p.data[offset:end:end]
}

func (p *page) findKey(hash uint64, key []byte) slotSearch {
	result := slotSearch{slot: int(hash % slotCount)}
	for tag := getHashTag(hash); ; result.slot = (result.slot + 1) % slotCount {
		content := p.getSlot(result.slot)
		if content == 0 {
			return result
		}
		if content&^offsetMask != tag {
			continue
		}
		candidate := p.getRecord(int(content & offsetMask))
		if bytes.Equal(candidate.key(), key) {
			result.record = candidate
			return result
		}
		if command.HashKey(candidate.key()) == hash {
			result.collisionCount++
		}
	}
}

// indexRecord adds the record at offset to the slots. It reports false for a duplicate key.
func (p *page) indexRecord(hash uint64, key []byte, offset int) bool {
	search := p.findKey(hash, key)
	p.setSlot(search.slot, getHashTag(hash)|uint32(offset))
	p.keyCount++
	return search.record == nil
}

// rebuildSlots derives the slots and keyCount from the records, which may be
// untrusted. It returns the range of their hashes, and whether they are well formed.
func (p *page) rebuildSlots() (minHash, maxHash uint64, valid bool) {
	clear(p.data[:slotTableBytes])
	p.keyCount, minHash = 0, ^uint64(0)
	for offset := slotTableBytes; offset < len(p.data); {
		rest := p.data[offset:]
		if p.keyCount == maxPageKeys || offset > offsetMask || len(rest) < recordHeaderBytes || len(rest) < getRecordSize(rest) {
			return 0, 0, false
		}
		current := p.getRecord(offset)
		hash := command.HashKey(current.key())
		if len(current) < current.keyEnd()+current.countAccountBytes() || !IsWithinLimits(current.key(), current.value()) || !p.indexRecord(hash, current.key(), offset) {
			return 0, 0, false
		}
		minHash, maxHash = min(minHash, hash), max(maxHash, hash)
		offset += len(current)
	}
	return minHash, maxHash, true
}

// resizeRecord moves the records after the one at offset. The capacity must suffice.
func (p *page) resizeRecord(offset, oldSize, newSize int) {
	tail := p.data[offset+oldSize:]
	p.data = p.data[:len(p.data)+newSize-oldSize]
	if len(tail) == 0 || newSize == oldSize {
		return
	}
	copy(p.data[offset+newSize:], tail)
	for slot := range slotCount {
		content := p.getSlot(slot)
		// The mask is all ones if the slot's record follows offset; a branch would mispredict.
		mask := uint32((int32(offset) - int32(content&offsetMask)) >> 31)
		p.setSlot(slot, content+uint32(newSize-oldSize)&mask)
	}
}

// recordReference is a record of a known page, with the hash of its key.
type recordReference struct {
	hash   uint64
	offset int
}

// sortRecords returns in dst the records that have prefix and a hash of at least
// minHash, in (hash, key) order.
func (p *page) sortRecords(dst *[slotCount]recordReference, prefix []byte, minHash uint64) []recordReference {
	references := dst[:0]
	for offset := slotTableBytes; offset < len(p.data); {
		current := p.getRecord(offset)
		if bytes.HasPrefix(current.key(), prefix) {
			if hash := command.HashKey(current.key()); hash >= minHash {
				references = append(references, recordReference{hash, offset})
			}
		}
		offset += len(current)
	}
	slices.SortFunc(references, func(a, b recordReference) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return bytes.Compare(p.getRecord(a.offset).key(), p.getRecord(b.offset).key())
	})
	return references
}

// IsWithinLimits reports whether key and value fit a record.
func IsWithinLimits(key, value []byte) bool {
	return len(key) <= command.MaxKeyBytes && len(value) <= command.MaxSystemValueBytes
}
