// Package archive keeps a shard's old records in immutable files, sorted by hash.
//
// Recent records are in the shard's replicated state, its tail. Each frozen tail has a number, and becomes one
// file. Files are later merged, so that a lookup reads few of them. Every file therefore covers a rectangle: it has
// all retained records of a range of tails whose hashes are in a range. The Catalog, which is replicated state too,
// lists the files, and a new file replaces whatever the catalog has in its rectangle.
//
// The package does no I/O of its own and reads no clock: a file is an io.Writer or an io.ReaderAt.
// Package filesync replicates the files. journal/archive-files.md has the design and its measurements.
package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/bits"

	"bunting.example/wqkv/internal/base/codec"
)

// Name is the SHA-256 of a file.
type Name [sha256.Size]byte

func (n Name) String() string { return hex.EncodeToString(n[:]) }

// Range is an inclusive range, which is never empty.
type Range struct{ First, Last uint64 }

// AllHashes is the hash range of the file that a frozen tail becomes.
var AllHashes = Range{First: 0, Last: math.MaxUint64}

// Contains reports whether value is in r.
func (r Range) Contains(value uint64) bool { return r.First <= value && value <= r.Last }

func (r Range) overlaps(other Range) bool { return r.First <= other.Last && other.First <= r.Last }

// findPart divides r into partCount equal parts, and returns the index of the one that contains value.
// It never falls as value rises, and it is part of the file format.
func (r Range) findPart(value uint64, partCount int) int {
	high, low := bits.Mul64(value-r.First, uint64(partCount))
	if r == AllHashes {
		return int(high)
	}
	index, _ := bits.Div64(high, low, r.Last-r.First+1)
	return int(index)
}

// getShare returns the size of r as a share of all hashes.
func (r Range) getShare() float64 { return (float64(r.Last-r.First) + 1) / (1 << 64) }

// Kind tells which of a shard's two archives a file belongs to. Each has its own tails and catalog.
type Kind uint8

const (
	// OutcomeKind files have the format of this package.
	OutcomeKind Kind = iota
	// HistoryKind files have that of package historyfile, and always cover AllHashes.
	HistoryKind
	// KindCount is the number of kinds.
	KindCount
)

// Extent is the rectangle that a file covers.
type Extent struct {
	Kind Kind
	// Tails are the numbers of frozen tails, which start at 1.
	Tails  Range
	Hashes Range
}

// Descriptor is all that a replica keeps in memory for a file without its filter.
type Descriptor struct {
	Name Name
	Extent
	Summary
	// HomePageCount pages divide Hashes evenly. PageCount is higher if records overflow the last of them.
	HomePageCount, PageCount int
	// FilterPageCount is the size of the filter, which follows those pages. A history file has its index there,
	// and no home pages.
	FilterPageCount int
	HistorySpan
}

// HistorySpan is zero unless a file is of HistoryKind.
type HistorySpan struct {
	// FirstPosition is the first of the RecordCount consecutive positions of the file.
	FirstPosition uint64
	// PreviousSum is the wrapping sum of the checksums of all records of the shard before FirstPosition.
	PreviousSum uint64
	// MinTime is that of the earliest record, rounded down.
	MinTime Time
	// RecordBytes is the size of the records in memory.
	RecordBytes int
}

const (
	// fileFormat plus the kind starts an encoded descriptor. The files have no header, since nothing reads one without its descriptor.
	fileFormat = 1
	// MaxFileBytes bounds what a descriptor from a peer or a backup can make a node allocate or fetch.
	MaxFileBytes = 256 << 20
)

// GetFileBytes returns the size of the file, which is a multiple of 4,096, as direct I/O needs it.
func (d *Descriptor) GetFileBytes() int64 { return int64(d.PageCount+d.FilterPageCount) * pageBytes }

// AppendTo appends the encoding of d.
func (d *Descriptor) AppendTo(dst []byte) []byte {
	dst = append(dst, fileFormat+byte(d.Kind))
	dst = append(dst, d.Name[:]...)
	dst = d.appendExtent(dst)
	dst = codec.AppendUint64(dst, d.Sum)
	dst = binary.AppendUvarint(dst, uint64(d.MaxTime))
	for _, count := range [...]int{d.RecordCount, d.HomePageCount, d.PageCount, d.FilterPageCount} {
		dst = binary.AppendUvarint(dst, uint64(count))
	}
	if d.Kind == HistoryKind {
		dst = binary.AppendUvarint(dst, d.FirstPosition)
		dst = codec.AppendUint64(dst, d.PreviousSum)
		dst = binary.AppendUvarint(dst, uint64(d.MinTime))
		dst = binary.AppendUvarint(dst, uint64(d.RecordBytes))
	}
	return dst
}

func (e Extent) appendExtent(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, e.Tails.First)
	dst = binary.AppendUvarint(dst, e.Tails.Last)
	dst = codec.AppendUint64(dst, e.Hashes.First)
	return codec.AppendUint64(dst, e.Hashes.Last)
}

func (e Extent) isValid() bool {
	return 1 <= e.Tails.First && e.Tails.First <= e.Tails.Last && e.Hashes.First <= e.Hashes.Last
}

// ReadDescriptor decodes what AppendTo wrote. It fails reader if the fields describe no possible file.
func ReadDescriptor(reader *codec.Reader) Descriptor {
	var d Descriptor
	d.Kind = Kind(reader.Byte() - fileFormat)
	copy(d.Name[:], reader.Take(len(d.Name)))
	d.Tails = Range{First: reader.Uvarint(), Last: reader.Uvarint()}
	d.Hashes = Range{First: reader.Uint64(), Last: reader.Uint64()}
	d.Sum = reader.Uint64()
	d.MaxTime = ReadTime(reader)
	d.RecordCount = reader.Count(MaxFileBytes / recordHeaderBytes)
	d.HomePageCount = reader.Count(MaxFileBytes / pageBytes)
	d.PageCount = reader.Count(MaxFileBytes / pageBytes)
	d.FilterPageCount = reader.Count(MaxFileBytes / pageBytes)
	hasValidSizes := 1 <= d.HomePageCount && d.HomePageCount <= d.PageCount && d.FilterPageCount > 0
	if d.Kind == HistoryKind {
		d.FirstPosition = reader.Uvarint()
		d.PreviousSum = reader.Uint64()
		d.MinTime = ReadTime(reader)
		d.RecordBytes = reader.Count(MaxFileBytes)
		hasValidSizes = d.FirstPosition > 0 && d.RecordCount > 0 && d.PageCount > 0 && d.FilterPageCount > 0 && d.Hashes == AllHashes
	}
	if d.Kind >= KindCount || !d.isValid() || !hasValidSizes || d.MaxTime > MaxTime || d.GetFileBytes() > MaxFileBytes {
		reader.Fail()
	}
	return d
}

// DamageError reports that a file is not what its descriptor says. It never means that a record is absent.
type DamageError struct {
	Name  Name
	Cause error
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("archive file %s is damaged: %v", e.Name, e.Cause)
}
func (e *DamageError) Unwrap() error { return e.Cause }

// NewDamageError returns a *DamageError for the file of d.
func (d *Descriptor) NewDamageError(format string, arguments ...any) error {
	return &DamageError{Name: d.Name, Cause: fmt.Errorf(format, arguments...)}
}
