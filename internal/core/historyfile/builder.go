package historyfile

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/invariant"
	"bunting.example/wqkv/internal/base/prefetch"
	"bunting.example/wqkv/internal/core/archive"
)

const (
	timeBytes = 8
	// The order of a file is random in the builder's memory, so it prefetches this many records ahead.
	prefetchDistance = 8
	prefetchBytes    = 128
)

// Builder collects the records of one file in memory, and encodes it. It takes about twice their size, and keeps
// that memory for the next file. The zero value is ready for Reset.
type Builder struct {
	// descriptor describes the records so far.
	descriptor archive.Descriptor
	// records has each record's time (8), key and body. offsets has its start, by its offset from FirstPosition.
	records []byte
	offsets []uint32
	// keys has one element for each record.
	keys, spareKeys []sortKey

	rows, compressed, output []byte
	index                    blockIndex
}

// Reset starts a file that covers extent, and has the recordCount records after start.
func (b *Builder) Reset(extent archive.Extent, start Point, recordCount int) {
	b.descriptor = archive.Descriptor{Extent: extent}
	b.descriptor.FirstPosition = start.Position + 1
	b.descriptor.PreviousSum = start.Sum
	b.descriptor.MinTime = archive.MaxTime
	b.records = b.records[:0]
	b.offsets = append(b.offsets[:0], make([]uint32, recordCount)...)
	b.keys = append(b.keys[:0], make([]sortKey, recordCount)...)
}

// ReserveBytes follows Reset, and makes room for records whose encodings have about sizeBytes in all.
// A pool keeps a builder only until the second garbage collection, and growth would copy each byte five times.
func (b *Builder) ReserveBytes(sizeBytes int) {
	b.records = slices.Grow(b.records, sizeBytes+len(b.offsets)*timeBytes)
	b.output = slices.Grow(b.output[:0], sizeBytes)
}

// AddRecord copies record. Each position must arrive once, in any order.
func (b *Builder) AddRecord(record Record) {
	d := &b.descriptor
	positionOffset := record.Position - d.FirstPosition
	if positionOffset >= uint64(len(b.offsets)) {
		invariant.Failf("position %d is not among the %d from %d", record.Position, len(b.offsets), d.FirstPosition)
	}
	b.offsets[positionOffset] = uint32(len(b.records))
	b.keys[len(b.keys)-1-int(positionOffset)] = buildSortKey(hashKey(record.Key), positionOffset)
	b.records = codec.AppendUint64(b.records, uint64(record.TimeMs))
	b.records = codec.AppendBytes(codec.AppendBytes(b.records, record.Key), record.Body)
	addToDescriptor(d, record)
}

func addToDescriptor(d *archive.Descriptor, record Record) {
	AddToSummary(&d.Summary, record)
	d.MinTime = min(d.MinTime, convertTimeDown(record.TimeMs))
	d.RecordBytes += record.CountBytes()
}

// LoadMerge starts the file that replaces inputs, which are adjacent and oldest first, and collects their records.
func (b *Builder) LoadMerge(inputs []*archive.Descriptor, getData func(archive.Name) io.ReaderAt) error {
	extent := GetExtent(inputs[0].Tails.First, inputs[len(inputs)-1].Tails.Last)
	b.Reset(extent, GetStart(inputs[0]), SumFiles(inputs).RecordCount)
	sizeBytes := 0
	for _, input := range inputs {
		sizeBytes += input.RecordBytes - input.RecordCount*timeBytes
	}
	b.ReserveBytes(sizeBytes)
	for _, input := range inputs {
		if err := (File{Descriptor: input, Data: getData(input.Name)}).VisitRecords(b.AddRecord); err != nil {
			return err
		}
	}
	return nil
}

// Build returns the file's descriptor, and its content, which is valid until the next Build.
func (b *Builder) Build() (archive.Descriptor, []byte, error) {
	d := b.descriptor
	if d.RecordCount == 0 || d.RecordCount != len(b.offsets) || d.RecordBytes > archive.MaxFileBytes {
		return archive.Descriptor{}, nil, fmt.Errorf("the history file of %+v has %d records of %d bytes, expected %d of at most %d bytes",
			d.Extent, d.RecordCount, d.RecordBytes, len(b.offsets), archive.MaxFileBytes)
	}
	b.sortKeys()
	b.encodeBlocks()
	b.output, d.PageCount = archive.PadToPage(b.output)
	b.output = binary.LittleEndian.AppendUint32(codec.AppendUint64(b.output, 0), uint32(b.index.countBlocks()))
	b.output, d.FilterPageCount = archive.PadToPage(append(b.output, b.index...))
	d.FilterPageCount -= d.PageCount
	archive.SealBlock(b.output[d.GetFilterOffset():], getIndexSeed(&d))
	d.Name = sha256.Sum256(b.output)
	return d, b.output, nil
}

// sortKeys is a stable radix sort by hash, of keys that start newest first. Its time does not depend on the skew.
func (b *Builder) sortKeys() {
	const digitBits = 11
	b.spareKeys = slices.Grow(b.spareKeys[:0], len(b.keys))[:len(b.keys)]
	for shift := 32; shift < 64; shift += digitBits {
		var starts [1<<digitBits + 1]uint32
		for _, key := range b.keys {
			starts[key>>shift%(1<<digitBits)+1]++
		}
		for digit := 1; digit < len(starts); digit++ {
			starts[digit] += starts[digit-1]
		}
		for _, key := range b.keys {
			start := &starts[key>>shift%(1<<digitBits)]
			b.spareKeys[*start] = key
			*start++
		}
		b.keys, b.spareKeys = b.spareKeys, b.keys
	}
}

// encodeBlocks sets b.output and b.index.
func (b *Builder) encodeBlocks() {
	d := &b.descriptor
	seed := d.GetChecksumSeed()
	b.output = b.output[:0]
	b.index = b.index[:0]
	b.rows = b.rows[:0]
	previous := getBlockStart(d)
	for number, key := range b.keys {
		b.prefetchAfter(number)
		record := b.getRecord(key.getPositionOffset())
		b.rows = appendRow(b.rows, &record, &previous, d.FirstPosition)
		previous = record
		if len(b.rows) < blockBytes && number < len(b.keys)-1 {
			continue
		}
		start := len(b.output)
		b.compressed = s2.Encode(b.compressed[:cap(b.compressed)], b.rows)
		b.output = append(codec.AppendUint64(b.output, 0), b.compressed...)
		archive.SealBlock(b.output[start:], seed+uint64(start))
		b.index = b.index.appendEntry(key, len(b.output))
		b.rows = b.rows[:0]
		previous = getBlockStart(d)
	}
}

// prefetchAfter fetches an offset one prefetchDistance before the record that it points to.
func (b *Builder) prefetchAfter(number int) {
	if number+2*prefetchDistance < len(b.keys) {
		prefetch.Value(&b.offsets[b.keys[number+2*prefetchDistance].getPositionOffset()])
		ahead := b.records[b.offsets[b.keys[number+prefetchDistance].getPositionOffset()]:]
		prefetch.Slice(ahead[:min(len(ahead), prefetchBytes)])
	}
}

func (b *Builder) getRecord(positionOffset uint32) Record {
	reader := codec.NewReader(b.records[b.offsets[positionOffset]:])
	position := b.descriptor.FirstPosition + uint64(positionOffset)
	return Record{Position: position, TimeMs: int64(reader.Uint64()), Key: reader.Bytes(), Body: reader.Bytes()}
}
