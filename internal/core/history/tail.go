package history

// A tail is an append-only log in chunks. A record in a chunk is its time, its key and its body.
// There is no hash table, whose cache miss would cost more than the rest of an append: a search for a key scans
// 4 bytes per record instead, off the event loop.

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/base/sliceutil"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/historyfile"
)

const (
	// chunkBytes bounds the offset of a record in its chunk. Only a chunk with one record is larger. It is part of the digest.
	chunkBits  = 14
	chunkBytes = 1 << chunkBits
	slotBytes  = 4
	// stackRecordBytes covers a payment with ordinary keys and metadata.
	stackRecordBytes = 384
)

// slot is the low bits of a key's hash above the offset of its record. A shard's keys share the high bits.
type slot uint32

func buildSlot(keyHash uint64, offset int) slot { return slot(keyHash<<chunkBits) | slot(offset) }

func (s slot) getOffset() int { return int(s % chunkBytes) }

// chunk has whole records. Its bytes and slots never change once appended, so a copy of the value is frozen.
type chunk struct {
	start, end historyfile.Point
	// maxTimeMs is the time of the latest record.
	maxTimeMs int64
	data      []byte
	// slots has one element for each record.
	slots []slot
}

func newChunk(start historyfile.Point) chunk { return chunk{start: start, end: start} }

func advancePoint(point historyfile.Point, record historyfile.Record) historyfile.Point {
	return historyfile.Point{Position: record.Position, Sum: point.Sum + record.GetChecksum()}
}

// indexRecord follows the append of record to data at offset.
func (c *chunk) indexRecord(record historyfile.Record, keyHash uint64, offset int) {
	c.slots = append(c.slots, buildSlot(keyHash, offset))
	c.end = advancePoint(c.end, record)
	c.maxTimeMs = max(c.maxTimeMs, record.TimeMs)
}

func (c *chunk) getRecord(index int) historyfile.Record {
	end := len(c.data)
	if index+1 < len(c.slots) {
		end = c.slots[index+1].getOffset()
	}
	reader := codec.NewReader(c.data[c.slots[index].getOffset():end:end])
	record := historyfile.Record{Position: c.start.Position + uint64(index) + 1, TimeMs: readTimeMs(&reader), Key: reader.Bytes()}
	record.Body = reader.Take(reader.Len())
	return record
}

func (c *chunk) countMemoryBytes() int64 { return int64(cap(c.data) + slotBytes*cap(c.slots)) }

// decodeChunk copies the records of data, which follow start. It reports whether they are well formed.
func decodeChunk(start historyfile.Point, data []byte) (decoded chunk, isValid bool) {
	decoded = newChunk(start)
	decoded.data = bytes.Clone(data)
	for reader := codec.NewReader(data); reader.Len() > 0; {
		offset := len(data) - reader.Len()
		record := historyfile.Record{Position: decoded.end.Position + 1, TimeMs: readTimeMs(&reader), Key: reader.Bytes()}
		bodyOffset := len(data) - reader.Len()
		new(Record).readBody(&reader)
		if reader.Err() != nil || offset >= chunkBytes {
			return chunk{}, false
		}
		record.Body = data[bodyOffset : len(data)-reader.Len()]
		decoded.indexRecord(record, command.HashKey(record.Key), offset)
	}
	return decoded, true
}

// tail is frozen by a copy of the value.
type tail struct {
	// closed only grows, or is replaced. None of its chunks is empty.
	closed []chunk
	// open follows them, and is empty only if they are absent.
	open chunk
	// closedBytes and closedMemoryBytes are the size and the capacity of closed.
	closedBytes, closedMemoryBytes int64
}

func newTail(start historyfile.Point) tail { return tail{open: newChunk(start)} }

func (t *tail) countChunks() int { return len(t.closed) + 1 }

func (t *tail) getChunk(index int) *chunk {
	if index == len(t.closed) {
		return &t.open
	}
	return &t.closed[index]
}

func (t *tail) getStart() historyfile.Point { return t.getChunk(0).start }

func (t *tail) getEnd() historyfile.Point { return t.open.end }

func (t *tail) countBytes() int64 { return t.closedBytes + int64(len(t.open.data)) }

func (t *tail) countMemoryBytes() int64 { return t.closedMemoryBytes + t.open.countMemoryBytes() }

func (t *tail) findMaxTimeMs() (maxTimeMs int64) {
	for index := range t.countChunks() {
		maxTimeMs = max(maxTimeMs, t.getChunk(index).maxTimeMs)
	}
	return maxTimeMs
}

// addChunk makes next, which starts at the end of t, the open chunk.
func (t *tail) addChunk(next chunk) {
	if len(t.open.slots) > 0 {
		t.closed = append(t.closed, t.open)
		t.closedBytes += int64(len(t.open.data))
		t.closedMemoryBytes += t.open.countMemoryBytes()
	}
	t.open = next
}

// addRecord copies record, and gives it the next position.
func (t *tail) addRecord(record *Record, keyHash uint64) {
	open := &t.open
	maxBytes := record.boundEncodedBytes()
	if len(open.data)+maxBytes > min(cap(open.data), chunkBytes) {
		t.reserveBytes(maxBytes)
	}
	offset := len(open.data)
	// The end of the chunk is not in the cache, so a hash of bytes that were just stored there would wait for memory.
	var buffer [stackRecordBytes]byte
	encoded := buffer[:0]
	if maxBytes > len(buffer) {
		encoded = open.data[offset:]
	}
	header := codec.AppendBytes(binary.AppendUvarint(encoded, uint64(record.TimeMs)), record.Key)
	encoded = record.appendBody(header)
	stored := historyfile.Record{Position: open.end.Position + 1, TimeMs: record.TimeMs, Key: record.Key, Body: encoded[len(header):]}
	open.indexRecord(stored, keyHash, offset)
	open.data = append(open.data, encoded...)
	prefetch.Append(open.data, 2*len(encoded))
}

// reserveBytes gives the open chunk room for a record. Where a chunk ends depends on no capacity, so replicas agree on it.
func (t *tail) reserveBytes(maxBytes int) {
	open := &t.open
	if len(open.slots) > 0 && len(open.data)+maxBytes > chunkBytes {
		next := newChunk(open.end)
		next.slots = make([]slot, 0, len(open.slots)*9/8)
		t.addChunk(next)
	}
	// Only the first chunk grows, which keeps the tail of an idle shard small.
	capacity := chunkBytes
	if len(t.closed) == 0 {
		capacity = min(2*(len(open.data)+maxBytes), chunkBytes)
	}
	open.data = sliceutil.ReallocateBytes(open.data, max(capacity, maxBytes))
}

// findChunk returns the index of the chunk with the record after position, or of the open one.
func (t *tail) findChunk(position uint64) int {
	return sort.Search(len(t.closed), func(index int) bool { return t.closed[index].end.Position > position })
}

// findPoint returns the point at position, which must be within t. It hashes the records from the nearer end of one chunk.
func (t *tail) findPoint(position uint64) historyfile.Point {
	found := t.getChunk(t.findChunk(position))
	count := int(position - found.start.Position)
	point := historyfile.Point{Position: position}
	if count < len(found.slots)/2 {
		point.Sum = found.start.Sum + found.sumChecksums(0, count)
	} else {
		point.Sum = found.end.Sum - found.sumChecksums(count, len(found.slots))
	}
	return point
}

func (c *chunk) sumChecksums(startIndex, endIndex int) (sum uint64) {
	for index := startIndex; index < endIndex; index++ {
		sum += c.getRecord(index).GetChecksum()
	}
	return sum
}

// visitAfter visits the records after position, which must not be after the end of t, and returns false once visit has.
func (t *tail) visitAfter(position uint64, visit func(historyfile.Record) bool) bool {
	for chunkIndex := t.findChunk(position); chunkIndex < t.countChunks(); chunkIndex++ {
		current := t.getChunk(chunkIndex)
		for index := int(max(position, current.start.Position) - current.start.Position); index < len(current.slots); index++ {
			if !visit(current.getRecord(index)) {
				return false
			}
		}
	}
	return true
}

// visitKey visits the records of key before a position, newest first, and returns false once visit has.
func (t *tail) visitKey(key []byte, beforePosition uint64, visit func(historyfile.Record) bool) bool {
	tag := buildSlot(command.HashKey(key), 0)
	for chunkIndex := t.findChunk(beforePosition); chunkIndex >= 0; chunkIndex-- {
		current := t.getChunk(chunkIndex)
		for index, candidate := range slices.Backward(current.slots) {
			if candidate^tag >= chunkBytes {
				continue
			}
			record := current.getRecord(index)
			if record.Position < beforePosition && bytes.Equal(record.Key, key) && !visit(record) {
				return false
			}
		}
	}
	return true
}

// dropThrough removes the records up to position, which must be within t, and returns the latest of their times.
func (t *tail) dropThrough(position uint64) (maxTimeMs int64) {
	dropped, kept := t.splitAfter(position)
	*t = kept
	return dropped.findMaxTimeMs()
}

// splitAfter returns the records up to position, which must be within t, and the later ones. It copies at most one chunk.
func (t *tail) splitAfter(position uint64) (earlier, later tail) {
	earlier = newTail(t.getStart())
	later = newTail(t.findPoint(position))
	for index := range t.countChunks() {
		current := t.getChunk(index)
		switch {
		case current.end.Position <= position:
			earlier.addChunk(*current)
		case current.start.Position >= position:
			later.addChunk(*current)
		default:
			offset := current.slots[position-current.start.Position].getOffset()
			before, _ := decodeChunk(current.start, current.data[:offset])
			after, _ := decodeChunk(before.end, current.data[offset:])
			earlier.addChunk(before)
			later.addChunk(after)
		}
	}
	return earlier, later
}

// FrozenTail has the records that the next history file will have. It is immutable, and any goroutine may use it.
type FrozenTail struct {
	// Number is one more than that of the catalog's last tail.
	Number  uint64
	records tail
}

// GetExtent returns the extent of the file of f.
func (f *FrozenTail) GetExtent() archive.Extent { return historyfile.GetExtent(f.Number, f.Number) }

// GetPreviousSum returns the sum of the checksums of all earlier records.
func (f *FrozenTail) GetPreviousSum() uint64 { return f.records.getStart().Sum }

// GetSummary returns the summary that the file of f must have. It reads no record.
func (f *FrozenTail) GetSummary() archive.Summary {
	start := f.records.getStart()
	end := f.records.getEnd()
	return archive.Summary{
		RecordCount: int(end.Position - start.Position),
		Sum:         end.Sum - start.Sum,
		MaxTime:     archive.ConvertTime(f.records.findMaxTimeMs()),
	}
}

// CountBytes returns the size of the encoded records.
func (f *FrozenTail) CountBytes() int64 { return f.records.countBytes() }

// LoadBuilder starts the file of f in builder, and adds all records.
func (f *FrozenTail) LoadBuilder(builder *historyfile.Builder) {
	builder.Reset(f.GetExtent(), f.records.getStart(), f.GetSummary().RecordCount)
	builder.ReserveBytes(int(f.CountBytes()))
	f.VisitRecords(builder.AddRecord)
}

// VisitRecords visits all records in the order of their positions.
func (f *FrozenTail) VisitRecords(visit func(historyfile.Record)) {
	f.records.visitAfter(0, func(record historyfile.Record) bool {
		visit(record)
		return true
	})
}
