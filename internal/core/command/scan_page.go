package command

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
)

// scanTrailerBytes is the size of NextCursor and Done, which follow the entries.
const scanTrailerBytes = 9

// ScanEntry is one key of a ScanPage.
type ScanEntry struct {
	Key, Value []byte
	Version    uint64
}

// ScanPage is the Value of a Scan result: one shard's entries in (hash, key) order.
//
// The work per page is bounded, so a page may be short or empty without being
// the last. Keys with equal hashes are never split over pages, so on a hash
// collision a page may exceed the limit.
type ScanPage struct {
	Entries []ScanEntry
	// NextCursor is the Cursor of the next Scan, unless Done is set.
	NextCursor uint64
	// Done means that the shard has no further keys.
	Done bool
}

// AppendScanEntry appends one entry to a page under construction.
func AppendScanEntry(dst, key, value []byte, version uint64) []byte {
	return binary.AppendUvarint(codec.AppendBytes(codec.AppendBytes(dst, key), value), version)
}

// FinishScanPage completes a page built by AppendScanEntry.
func FinishScanPage(dst []byte, nextCursor uint64, done bool) []byte {
	return codec.AppendBool(codec.AppendUint64(dst, nextCursor), done)
}

// Decode overwrites p with the page in src. It reuses the capacity of Entries,
// whose keys and values alias src.
func (p *ScanPage) Decode(src []byte) error {
	if len(src) < scanTrailerBytes {
		return codec.ErrMalformed
	}
	trailerOffset := len(src) - scanTrailerBytes
	trailer := codec.NewReader(src[trailerOffset:])
	*p = ScanPage{Entries: p.Entries[:0], NextCursor: trailer.Uint64(), Done: trailer.Bool()}
	reader := codec.NewReader(src[:trailerOffset])
	for reader.Len() > 0 {
		p.Entries = append(p.Entries, ScanEntry{Key: reader.Bytes(), Value: reader.Bytes(), Version: reader.Uvarint()})
	}
	return reader.Err()
}
