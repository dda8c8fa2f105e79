package archive

// A file is a series of pages, and then a filter. The records are in hash order, and each is in its home page,
// which follows from its hash, or in a later one if that is full. So a lookup needs no index: it reads the home page
// and its successor together, and more only after a rare overflow of both.
//
// A page is a checksum of the rest (8), the size of its records (2), whether it overflows (1), the records, and zeros.

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/base/codec"
)

const (
	pageBytes        = 4096
	checksumBytes    = 8
	sizeOffset       = checksumBytes
	overflowOffset   = sizeOffset + 2
	pageHeaderBytes  = overflowOffset + 1
	pagePayloadBytes = pageBytes - pageHeaderBytes
	// homeBytesPerPage is the mean size of the records whose home a page is. The rest absorbs their variance.
	homeBytesPerPage = pagePayloadBytes * 94 / 100
)

// page has a valid checksum.
type page struct {
	records []byte
	// overflows means that a later page has a record whose home is this page or an earlier one.
	overflows bool
}

// GetChecksumSeed ties checksums to the file. The seed of a page adds its index, and that of the filter adds
// PageCount, so an intact page from another file or another offset is damage. It covers every field that selects
// a home page, since a lookup in a wrong one would find nothing.
func (d *Descriptor) GetChecksumSeed() uint64 {
	var buffer [56]byte
	fields := codec.AppendUint64(d.appendExtent(buffer[:0]), d.Sum)
	return xxh3.Hash(codec.AppendUint64(fields, uint64(d.HomePageCount)))
}

// SealBlock sets the checksum that block starts with.
func SealBlock(block []byte, seed uint64) {
	binary.LittleEndian.PutUint64(block, xxh3.HashSeed(block[checksumBytes:], seed))
}

// IsBlockIntact reports whether block starts with the checksum that SealBlock would set.
func IsBlockIntact(block []byte, seed uint64) bool {
	return binary.LittleEndian.Uint64(block) == xxh3.HashSeed(block[checksumBytes:], seed)
}

// appendTo appends pageBytes.
func (p page) appendTo(dst []byte, seed uint64) []byte {
	start := len(dst)
	dst = codec.AppendUint64(dst, 0)
	dst = binary.LittleEndian.AppendUint16(dst, uint16(len(p.records)))
	dst = codec.AppendBool(dst, p.overflows)
	dst = append(dst, p.records...)
	dst = append(dst, make([]byte, pagePayloadBytes-len(p.records))...)
	SealBlock(dst[start:], seed)
	return dst
}

func decodePage(block []byte, seed uint64) (decoded page, ok bool) {
	size := int(binary.LittleEndian.Uint16(block[sizeOffset:]))
	if size > pagePayloadBytes || !IsBlockIntact(block, seed) {
		return page{}, false
	}
	return page{records: block[pageHeaderBytes:][:size], overflows: block[overflowOffset] != 0}, true
}

// PadToPage appends zeros up to the end of the last page of content, and returns the page count.
func PadToPage(content []byte) (padded []byte, pageCount int) {
	padded = append(content, make([]byte, (pageBytes-len(content)%pageBytes)%pageBytes)...)
	return padded, len(padded) / pageBytes
}
