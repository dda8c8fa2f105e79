package replica

import (
	"encoding/binary"
	"slices"

	"bunting.example/wqkv/internal/base/codec"
)

// Position identifies a log entry. Positions compare by term, then index.
type Position struct{ Term, Index uint64 }

// IsAfter reports whether p is later than other.
func (p Position) IsAfter(other Position) bool {
	return p.Term > other.Term || p.Term == other.Term && p.Index > other.Index
}

func (p Position) appendTo(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, p.Term), p.Index)
}

func readPosition(reader *codec.Reader) Position {
	return Position{Term: reader.Uvarint(), Index: reader.Uvarint()}
}

type entryKind uint8

const (
	noopEntry entryKind = iota
	commandEntry
	configEntry
	incarnationEntry
)

type entry struct {
	term    uint64
	kind    entryKind
	payload []byte
}

func readEntry(reader *codec.Reader) entry {
	return entry{term: reader.Uvarint(), kind: entryKind(reader.Byte()), payload: reader.Bytes()}
}

// measureCommand returns the size of the command entry that encoded starts with, or 0 if it starts with no whole one.
// It is the part of readEntry that a follower needs for nearly every entry, without a call for each field.
func measureCommand(encoded []byte) (term uint64, size, payloadBytes int) {
	term, termBytes := binary.Uvarint(encoded)
	if termBytes <= 0 || termBytes == len(encoded) || entryKind(encoded[termBytes]) != commandEntry {
		return 0, 0, 0
	}
	length, lengthBytes := binary.Uvarint(encoded[termBytes+1:])
	headerBytes := termBytes + 1 + lengthBytes
	if lengthBytes <= 0 || length > uint64(len(encoded)-headerBytes) {
		return 0, 0, 0
	}
	return term, headerBytes + int(length), int(length)
}

// checkEntries reports whether encoded is a well-formed run of entries.
func checkEntries(encoded []byte) bool {
	for _, size, _ := measureCommand(encoded); size > 0; _, size, _ = measureCommand(encoded) {
		encoded = encoded[size:]
	}
	reader := codec.NewReader(encoded)
	for reader.Len() > 0 {
		next := readEntry(&reader)
		if next.kind == configEntry {
			if _, err := decodeConfig(next.payload); err != nil {
				return false
			}
		} else if next.kind > incarnationEntry || next.kind == incarnationEntry && len(next.payload) != incarnationBytes {
			return false
		}
	}
	return reader.Err() == nil
}

// entryLog contains the entries after base in their wire and disk encoding, so that
// sending or saving a range is one copy and the garbage collector has nothing to scan.
type entryLog struct {
	base, last Position
	data       []byte
	slots      []entrySlot
}

type entrySlot struct {
	term uint64
	// end is the offset in data after the entry.
	end          int
	payloadBytes uint32
	kind         entryKind
}

func (l *entryLog) getSlot(index uint64) *entrySlot { return &l.slots[index-l.base.Index-1] }

// getTerm requires base.Index <= index <= last.Index, as does getEnd.
func (l *entryLog) getTerm(index uint64) uint64 {
	if index == l.base.Index {
		return l.base.Term
	}
	return l.getSlot(index).term
}

func (l *entryLog) getEnd(index uint64) int {
	if index == l.base.Index {
		return 0
	}
	return l.getSlot(index).end
}

func (l *entryLog) getPosition(index uint64) Position { return Position{l.getTerm(index), index} }

func (l *entryLog) contains(position Position) bool {
	return position.Index >= l.base.Index && position.Index <= l.last.Index && l.getTerm(position.Index) == position.Term
}

// getRange returns the encoded entries in (after, through].
func (l *entryLog) getRange(after, through uint64) []byte {
	return l.data[l.getEnd(after):l.getEnd(through)]
}

func (l *entryLog) getEntry(index uint64) entry {
	slot := l.getSlot(index)
	return entry{term: slot.term, kind: slot.kind, payload: l.data[slot.end-int(slot.payloadBytes) : slot.end : slot.end]}
}

// countBytesAfter returns the size of the retained entries after index.
func (l *entryLog) countBytesAfter(index uint64) int {
	return len(l.data) - l.getEnd(max(index, l.base.Index))
}

// findIndexAtOffset returns the first index whose entry ends at or after offset, or the last index.
func (l *entryLog) findIndexAtOffset(offset int) uint64 {
	if offset >= len(l.data) {
		return l.last.Index
	}
	count, _ := slices.BinarySearchFunc(l.slots, offset, func(slot entrySlot, offset int) int { return slot.end - offset })
	return l.base.Index + uint64(count) + 1
}

func (l *entryLog) append(next entry) {
	l.data = append(binary.AppendUvarint(l.data, next.term), byte(next.kind))
	l.data = codec.AppendBytes(l.data, next.payload)
	l.slots = append(l.slots, entrySlot{term: next.term, end: len(l.data), payloadBytes: uint32(len(next.payload)), kind: next.kind})
	l.last = Position{next.term, l.last.Index + 1}
}

// appendCommands appends the command entries that encoded starts with, in one copy, and returns the entries after them.
func (l *entryLog) appendCommands(encoded []byte) (rest []byte) {
	offset := 0
	for {
		term, size, payloadBytes := measureCommand(encoded[offset:])
		if size == 0 {
			break
		}
		offset += size
		l.slots = append(l.slots, entrySlot{term: term, end: len(l.data) + offset, payloadBytes: uint32(payloadBytes), kind: commandEntry})
		l.last = Position{term, l.last.Index + 1}
	}
	l.data = append(l.data, encoded[:offset]...)
	return encoded[offset:]
}

func (l *entryLog) truncateAfter(index uint64) {
	l.last = l.getPosition(index)
	l.data = l.data[:l.getEnd(index)]
	l.slots = l.slots[:index-l.base.Index]
}

func (l *entryLog) compactThrough(index uint64) {
	base, byteCount := l.getPosition(index), l.getEnd(index)
	l.data = dropPrefix(l.data, byteCount, 64<<10)
	l.slots = dropPrefix(l.slots, int(index-l.base.Index), 1<<10)
	l.base = base
	for offset := range l.slots {
		l.slots[offset].end -= byteCount
	}
}

// dropPrefix removes count elements in place, or frees the array if a burst left it far too large.
func dropPrefix[T byte | entrySlot](elements []T, count, slack int) []T {
	if cap(elements) > 4*(len(elements)-count)+slack {
		return slices.Clone(elements[count:])
	}
	return elements[:copy(elements, elements[count:])]
}
