package historyfile

// A file is a series of blocks, zeros up to a page boundary, and an index.
//
// A block is a checksum of the rest (8), and its rows in the S2 block format. A row is:
//   - the key's size plus one (uvarint) and the key, or 0 if the previous row of the block has that key;
//   - how far its position is below that of the previous row if the key is omitted, and otherwise above FirstPosition (uvarint);
//   - its time less that of the previous row of the block, or less MinTime (varint);
//   - the body's size (uvarint) and the body.
//
// The index is a checksum of the rest (8), the block count (4), an entry for each block, and zeros up to a page
// boundary. An entry is the sortKey of the block's last row (8), and the offset of the block's end (4).

import (
	"bytes"
	"encoding/binary"
	"math"
	"sort"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/archive"
)

const (
	// blockBytes is the size of the rows at which a block ends. A row is never split.
	blockBytes       = 16 << 10
	checksumBytes    = 8
	indexHeaderBytes = checksumBytes + 4
	indexEntryBytes  = 12
)

// sortKey rises in the order of a file: it is the key's hash, and then the complement of the offset from FirstPosition.
type sortKey uint64

func buildSortKey(hash uint32, positionOffset uint64) sortKey {
	return sortKey(hash)<<32 | sortKey(^uint32(min(positionOffset, math.MaxUint32)))
}

func (k sortKey) getHash() uint32 { return uint32(k >> 32) }

func (k sortKey) getPositionOffset() uint32 { return ^uint32(k) }

// getBlockStart returns what the first row of a block is relative to.
func getBlockStart(file *archive.Descriptor) Record {
	return Record{TimeMs: int64(file.MinTime) * 1000}
}

func appendRow(dst []byte, record, previous *Record, firstPosition uint64) []byte {
	if previous.Position != 0 && bytes.Equal(record.Key, previous.Key) {
		dst = binary.AppendUvarint(append(dst, 0), previous.Position-record.Position)
	} else {
		dst = append(binary.AppendUvarint(dst, uint64(len(record.Key))+1), record.Key...)
		dst = binary.AppendUvarint(dst, record.Position-firstPosition)
	}
	dst = binary.AppendVarint(dst, record.TimeMs-previous.TimeMs)
	return codec.AppendBytes(dst, record.Body)
}

// readRow replaces record, which is the previous row.
func readRow(reader *codec.Reader, record *Record, file *archive.Descriptor) {
	keySize := reader.Count(reader.Len())
	if keySize == 0 {
		record.Position -= reader.Uvarint()
	} else {
		record.Key = reader.Take(keySize - 1)
		record.Position = file.FirstPosition + reader.Uvarint()
	}
	record.TimeMs += reader.Varint()
	record.Body = reader.Bytes()
	if record.Position-file.FirstPosition >= uint64(file.RecordCount) {
		reader.Fail()
	}
}

// blockIndex is the entries of a file's index. Their offsets rise by more than a checksum, and are before the index.
type blockIndex []byte

func (x blockIndex) countBlocks() int { return len(x) / indexEntryBytes }

func (x blockIndex) getLastKey(block int) sortKey {
	return sortKey(binary.LittleEndian.Uint64(x[block*indexEntryBytes:]))
}

// getOffset returns where block starts, which for countBlocks is where the last one ends.
func (x blockIndex) getOffset(block int) int64 {
	if block == 0 {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(x[block*indexEntryBytes-4:]))
}

// findBlock returns the first block that does not end before key, or countBlocks.
func (x blockIndex) findBlock(key sortKey) int {
	return sort.Search(x.countBlocks(), func(block int) bool { return x.getLastKey(block) >= key })
}

func (x blockIndex) appendEntry(lastKey sortKey, endOffset int) blockIndex {
	return binary.LittleEndian.AppendUint32(codec.AppendUint64(x, uint64(lastKey)), uint32(endOffset))
}

// getIndexSeed differs from the seed of each block, which is the file's plus the block's offset.
func getIndexSeed(file *archive.Descriptor) uint64 {
	return file.GetChecksumSeed() + uint64(file.GetFilterOffset())
}

func decodeIndex(stored []byte, file *archive.Descriptor) (index blockIndex, ok bool) {
	sizeBytes := indexEntryBytes * int64(binary.LittleEndian.Uint32(stored[checksumBytes:]))
	if !archive.IsBlockIntact(stored, getIndexSeed(file)) || sizeBytes == 0 || sizeBytes > int64(len(stored)-indexHeaderBytes) {
		return nil, false
	}
	index = stored[indexHeaderBytes:][:sizeBytes]
	for block := range index.countBlocks() {
		if index.getOffset(block+1) <= index.getOffset(block)+checksumBytes {
			return nil, false
		}
	}
	return index, index.getOffset(index.countBlocks()) <= file.GetFilterOffset()
}
