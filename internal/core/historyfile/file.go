package historyfile

import (
	"bytes"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
)

// File reads one history file. It is safe for concurrent use if Data is.
// Damage is an *archive.DamageError. Any other error is that of Data, and says nothing about the file.
type File struct {
	*archive.Descriptor
	Data io.ReaderAt
	// Indexes may be nil. It saves the read of the index.
	Indexes *IndexCache
}

// maxReadBytes bounds one read of several blocks.
const maxReadBytes = 256 << 10

type readBuffer struct{ stored, rows []byte }

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

// VisitKey calls visit for the records of key whose position is below beforePosition, newest first, until it returns
// false. A record is valid during the call. After an error, older records may exist than those that were visited.
func (f File) VisitKey(key []byte, beforePosition uint64, visit func(Record) bool) error {
	if beforePosition <= f.FirstPosition {
		return nil
	}
	index, err := f.loadIndex()
	if err != nil {
		return err
	}
	hash := hashKey(key)
	first := index.findBlock(buildSortKey(hash, beforePosition-1-f.FirstPosition))
	end := min(index.findBlock(buildSortKey(hash, 0))+1, index.countBlocks())
	return f.visitBlocks(index, first, end, func(_ int, record *Record) bool {
		return record.Position >= beforePosition || !bytes.Equal(record.Key, key) || visit(*record)
	})
}

// VisitRecords calls visit for each record, in the order of the file. A record is valid during the call.
func (f File) VisitRecords(visit func(Record)) error {
	index, err := f.loadIndex()
	if err != nil {
		return err
	}
	recordCount := 0
	err = f.visitBlocks(index, 0, index.countBlocks(), func(_ int, record *Record) bool {
		recordCount++
		visit(*record)
		return true
	})
	if err == nil && recordCount != f.RecordCount {
		return f.NewDamageError("it has %d records, expected %d", recordCount, f.RecordCount)
	}
	return err
}

// VerifyRecords checks that the file has the records of its descriptor, and that VisitKey finds each. A builder must
// run it before it offers a file: checksums only protect what was right when they were set.
func (f File) VerifyRecords() error {
	index, err := f.readIndex()
	if err != nil {
		return err
	}
	actual := *f.Descriptor
	actual.Summary = archive.Summary{}
	actual.MinTime = archive.MaxTime
	actual.RecordBytes = 0
	isOrdered := true
	var previous sortKey
	err = f.visitBlocks(index, 0, index.countBlocks(), func(block int, record *Record) bool {
		key := buildSortKey(hashKey(record.Key), record.Position-f.FirstPosition)
		isOrdered = key > previous && key <= index.getLastKey(block) && (block == 0 || key > index.getLastKey(block-1))
		previous = key
		addToDescriptor(&actual, *record)
		return isOrdered
	})
	switch {
	case err != nil:
		return err
	case !isOrdered:
		return f.NewDamageError("the row with hash %08x is out of order, or the index misses it", previous.getHash())
	case actual != *f.Descriptor:
		return f.NewDamageError("its records have %+v and %+v, expected %+v and %+v", actual.Summary, actual.HistorySpan, f.Summary, f.HistorySpan)
	}
	return nil
}

func (f File) loadIndex() (blockIndex, error) {
	if f.Indexes == nil {
		return f.readIndex()
	}
	if index, ok := f.Indexes.findIndex(f.Name); ok {
		return index, nil
	}
	index, err := f.readIndex()
	if err == nil {
		f.Indexes.addIndex(f.Name, slices.Clone(index))
	}
	return index, err
}

func (f File) readIndex() (blockIndex, error) {
	stored := make([]byte, f.GetFileBytes()-f.GetFilterOffset())
	if err := f.readFull(stored, f.GetFilterOffset()); err != nil {
		return nil, err
	}
	index, ok := decodeIndex(stored, f.Descriptor)
	if !ok {
		return nil, f.NewDamageError("the index has a wrong checksum or wrong offsets")
	}
	return index, nil
}

func (f File) readFull(buffer []byte, offset int64) error {
	return archive.File{Descriptor: f.Descriptor, Data: f.Data}.ReadFull(buffer, offset)
}

// visitBlocks visits the rows of the blocks from first to before end, until visit returns false.
// Its reads double in size, because a page of a statement usually ends in the first two blocks.
func (f File) visitBlocks(index blockIndex, first, end int, visit func(block int, record *Record) bool) error {
	buffer := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	seed := f.GetChecksumSeed()
	readBytes := int64(2 * blockBytes)
	var unread []byte
	var record Record
	for block := first; block < end; block++ {
		offset := index.getOffset(block)
		if len(unread) == 0 {
			readEnd := block + 1
			for readEnd < end && index.getOffset(readEnd+1)-offset <= readBytes {
				readEnd++
			}
			readBytes = min(2*readBytes, maxReadBytes)
			sizeBytes := int(index.getOffset(readEnd) - offset)
			buffer.stored = slices.Grow(buffer.stored[:0], sizeBytes)[:sizeBytes]
			unread = buffer.stored
			if err := f.readFull(unread, offset); err != nil {
				return err
			}
		}
		stored := unread[:index.getOffset(block+1)-offset]
		unread = unread[len(stored):]
		if !archive.IsBlockIntact(stored, seed+uint64(offset)) || !buffer.decompress(stored[checksumBytes:]) {
			return f.NewDamageError("block %d has a wrong checksum or encoding", block)
		}
		record = getBlockStart(f.Descriptor)
		for reader := codec.NewReader(buffer.rows); reader.Len() > 0; {
			readRow(&reader, &record, f.Descriptor)
			if reader.Err() != nil {
				return f.NewDamageError("block %d has a malformed row", block)
			}
			if !visit(block, &record) {
				return nil
			}
		}
	}
	return nil
}

// decompress sets b.rows. It checks the size first, because the library allocates what a block declares.
func (b *readBuffer) decompress(compressed []byte) bool {
	sizeBytes, err := s2.DecodedLen(compressed)
	if err != nil || sizeBytes > archive.MaxFileBytes {
		return false
	}
	b.rows, err = s2.Decode(b.rows[:cap(b.rows)], compressed)
	return err == nil
}
