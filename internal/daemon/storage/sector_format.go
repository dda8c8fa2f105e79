package storage

// A disk writes each sector atomically, so a torn write leaves every sector with its old or its new content. In this
// format both are valid: each sector ends with a checksum, from the creation of its segment on. A sector without one,
// such as zeros or the content of another position, is therefore damage, even in the last batch.
//
//   - A sector's checksum depends on its position in its file, and not on the file's name, so recycling rewrites nothing.
//   - A block's checksum combines the hashes of its sectors, so a mix of old and new sectors is no block,
//     and encoding needs no second pass over the payload.

import (
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	sectorFormatVersion = 2
	sectorChecksumBytes = 4
	// The segment header is the file header, a checksum (8) and the origin block (8).
	segmentHeaderBytes = fileHeaderBytes + checksumBytes + 8
	// sectorHashMultiplier is odd, so that a change of any one sector's hash changes the block's checksum.
	sectorHashMultiplier = 0x9e3779b97f4a7c15
)

// sectorFormat is the blockFormat of one segment file.
type sectorFormat struct {
	blockBytes  int
	sectorBytes int
	ownerHash   uint64
	// originBlock is the first block of the file at its creation. No two listed segments have the same.
	originBlock uint64
}

func (l *segmentedLog) newSectorFormat(originBlock uint64) sectorFormat {
	return sectorFormat{blockBytes: l.blockBytes, sectorBytes: l.fs.SectorBytes(), ownerHash: l.ownerHash, originBlock: originBlock}
}

// decodeSegmentHeader returns the format of the segment that starts at firstBlock, or ErrCorrupt or ErrNewerFormat.
func (l *segmentedLog) decodeSegmentHeader(header []byte, firstBlock uint64) (blockFormat, error) {
	if err := checkFileHeader(header, segmentMagic); err != nil {
		return nil, err
	}
	if getFileVersion(header) < sectorFormatVersion {
		return legacyFormat{l.blockBytes}, nil
	}
	if len(header) < segmentHeaderBytes || !hasValidChecksum(header[fileHeaderBytes:segmentHeaderBytes]) {
		return nil, ErrCorrupt
	}
	format := l.newSectorFormat(byteOrder.Uint64(header[fileHeaderBytes+checksumBytes:]))
	// Recycling only moves a file forward, so this would be the content of another segment.
	if format.originBlock > firstBlock {
		return nil, ErrCorrupt
	}
	return format, nil
}

// computeOriginChecksum binds the name of each of segments that m lists to its origin. Recycling keeps a file's sectors
// valid under any later name, so without this a file in the position of another would pass for an unwritten segment.
func (m *manifest) computeOriginChecksum(segments []segment) (checksum uint64) {
	for _, candidate := range segments {
		format, ok := candidate.format.(sectorFormat)
		if !ok || candidate.firstBlock < m.firstBlock || candidate.firstBlock >= m.endBlock {
			continue
		}
		var encoded [16]byte
		byteOrder.PutUint64(encoded[:], candidate.firstBlock)
		byteOrder.PutUint64(encoded[8:], format.originBlock)
		checksum += xxh3.Hash(encoded[:])
	}
	return checksum
}

func (f sectorFormat) encodeSegmentHeader(block []byte) {
	clear(block)
	putFileHeader(block, segmentMagic, sectorFormatVersion)
	byteOrder.PutUint64(block[fileHeaderBytes+checksumBytes:], f.originBlock)
	putChecksum(block[fileHeaderBytes:segmentHeaderBytes])
}

func (f sectorFormat) getPayloadBytes() int {
	return f.blockBytes - blockHeaderBytes - f.blockBytes/f.sectorBytes*sectorChecksumBytes
}

// computeFirstPosition returns the number that is added to the checksum of a block's first sector. Each further sector adds 1.
func (f sectorFormat) computeFirstPosition(blockIndex uint64) uint32 {
	return uint32(f.ownerHash + (f.originBlock+blockIndex)*uint64(f.blockBytes/f.sectorBytes))
}

func (f sectorFormat) encodeBlock(block []byte, blockIndex uint64, header blockHeader, payload []byte) {
	bodyBytes := f.sectorBytes - sectorChecksumBytes
	header.encode(block)
	copyPadded(block[blockHeaderBytes:bodyBytes], payload)
	payload = payload[min(len(payload), bodyBytes-blockHeaderBytes):]
	for sector := range slices.Chunk(block[f.sectorBytes:], f.sectorBytes) {
		copyPadded(sector[:bodyBytes], payload)
		payload = payload[min(len(payload), bodyBytes):]
	}
	firstPosition := f.computeFirstPosition(blockIndex)
	position := firstPosition
	blockChecksum := xxh3.Hash(block[checksumBytes:bodyBytes])
	for sector := range slices.Chunk(block[f.sectorBytes:], f.sectorBytes) {
		position++
		blockChecksum = blockChecksum*sectorHashMultiplier + putSectorChecksum(sector, position)
	}
	// The first sector contains the block's checksum, so its own comes last.
	byteOrder.PutUint64(block, blockChecksum)
	putSectorChecksum(block[:f.sectorBytes], firstPosition)
}

// putSectorChecksum returns the hash of the rest of sector.
func putSectorChecksum(sector []byte, position uint32) uint64 {
	bodyBytes := len(sector) - sectorChecksumBytes
	hash := xxh3.Hash(sector[:bodyBytes])
	byteOrder.PutUint32(sector[bodyBytes:], uint32(hash)+position)
	return hash
}

func (f sectorFormat) encodeUnwrittenBlock(block []byte, blockIndex uint64) {
	fillBytes(block)
	position := f.computeFirstPosition(blockIndex)
	for sector := range slices.Chunk(block, f.sectorBytes) {
		putSectorChecksum(sector, position)
		position++
	}
}

func (f sectorFormat) decodeBlock(block []byte, blockIndex uint64) (payload []byte, state blockState) {
	bodyBytes := f.sectorBytes - sectorChecksumBytes
	position := f.computeFirstPosition(blockIndex)
	blockChecksum := xxh3.Hash(block[checksumBytes:bodyBytes])
	bodies := block[:0]
	for sector := range slices.Chunk(block, f.sectorBytes) {
		hash := xxh3.Hash(sector[:bodyBytes])
		if byteOrder.Uint32(sector[bodyBytes:]) != uint32(hash)+position {
			return nil, blockCorrupt
		}
		if len(bodies) > 0 {
			blockChecksum = blockChecksum*sectorHashMultiplier + hash
		}
		bodies = append(bodies, sector[:bodyBytes]...)
		position++
	}
	if byteOrder.Uint64(block) != blockChecksum {
		return nil, blockIncomplete
	}
	return bodies[blockHeaderBytes:], blockComplete
}
