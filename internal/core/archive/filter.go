package archive

import (
	"bytes"
	"encoding/binary"

	"github.com/FastFilter/xorfilter"
)

// Filter tells, without a read, that a file has no record with a hash. It takes about 2.3 bytes per hash.
// The library's hash function is thereby a stored format, which TestStoredFileOpens pins.
type Filter struct{ fuse *xorfilter.BinaryFuse[uint16] }

// MayContain is true for every hash of the file, and for one in 65,536 others.
func (f Filter) MayContain(hash uint64) bool { return f.fuse.Contains(hash) }

// GetMemoryBytes returns the size of the filter in memory.
func (f Filter) GetMemoryBytes() int { return 2 * len(f.fuse.Fingerprints) }

// BoundFilterBytes is an upper bound of the size in memory of the file's filter, by which both the merge policy and
// the cache count it. Whole pages would overstate that of a small file.
func (d *Descriptor) BoundFilterBytes() int64 {
	const maxBytesPerRecord, maxFixedBytes = 3, 384
	return min(d.GetFileBytes()-d.GetFilterOffset(), maxBytesPerRecord*int64(d.RecordCount)+maxFixedBytes)
}

// The stored filter is a checksum of the rest (8) and the library's encoding: a seed (8), four sizes (4 each),
// the fingerprint count (4) and the fingerprints (2 each). Zeros fill its last page.
const (
	fingerprintCountOffset = checksumBytes + 24
	filterHeaderBytes      = fingerprintCountOffset + 4
)

// appendFilter appends the filter of hashes, which must be distinct.
func appendFilter(dst []byte, builder *xorfilter.BinaryFuseBuilder, hashes []uint64, seed uint64) ([]byte, error) {
	fuse, err := xorfilter.BuildBinaryFuse[uint16](builder, hashes)
	if err != nil {
		return nil, err
	}
	output := bytes.NewBuffer(append(dst, make([]byte, checksumBytes)...))
	if err := fuse.Save(output); err != nil {
		return nil, err
	}
	output.Write(make([]byte, (pageBytes-output.Len()%pageBytes)%pageBytes))
	SealBlock(output.Bytes()[len(dst):], seed)
	return output.Bytes(), nil
}

// decodeFilter checks the sizes itself, because the library allocates and indexes by them without a check.
func decodeFilter(block []byte, seed uint64) (filter Filter, ok bool) {
	if !IsBlockIntact(block, seed) {
		return Filter{}, false
	}
	fingerprintCount := uint64(binary.LittleEndian.Uint32(block[fingerprintCountOffset:]))
	if 2*fingerprintCount > uint64(len(block)-filterHeaderBytes) {
		return Filter{}, false
	}
	fuse, err := xorfilter.LoadBinaryFuse[uint16](bytes.NewReader(block[checksumBytes:]))
	if err != nil {
		return Filter{}, false
	}
	segmentLength := uint64(fuse.SegmentLength)
	isPowerOfTwo := segmentLength == uint64(fuse.SegmentLengthMask)+1 && fuse.SegmentLength&fuse.SegmentLengthMask == 0
	hasWholeSegments := fuse.SegmentCount > 0 && uint64(fuse.SegmentCountLength) == uint64(fuse.SegmentCount)*segmentLength
	return Filter{fuse}, isPowerOfTwo && hasWholeSegments && fingerprintCount == uint64(fuse.SegmentCountLength)+2*segmentLength
}
