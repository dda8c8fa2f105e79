// Package historyfile keeps a shard's old changes in immutable files.
//
// The records of a shard have consecutive positions. A frozen tail becomes one file, and adjacent files are later
// merged, so each file has a range of positions. Inside a file the records are sorted by the hash of their key, and
// then newest first: the changes of a key are one read, and the feed sorts a file back by position.
//
// The package does no I/O of its own, reads no clock, and never interprets a record's body. Package filesync
// replicates the files with those of package archive. journal/history-files.md has the design and its measurements.
package historyfile

import (
	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/core/archive"
)

// Record is one change of a key.
type Record struct {
	// Position is 1 for the first record of a shard, and one more for each later one.
	Position uint64
	// TimeMs is a Unix time. It need not rise with Position.
	TimeMs    int64
	Key, Body []byte
}

// recordOverheadBytes is what CountBytes adds for a record's position, time and sizes.
const recordOverheadBytes = 16

// CountBytes returns the size by which limits count r.
func (r Record) CountBytes() int { return recordOverheadBytes + len(r.Key) + len(r.Body) }

// GetChecksum covers every field. It is a stored format.
func (r Record) GetChecksum() uint64 {
	// Odd multipliers keep a change of either number from cancelling a small change of the other.
	seed := xxh3.Hash(r.Key) + r.Position*0x9e3779b97f4a7c15 + uint64(r.TimeMs)*0xc2b2ae3d27d4eb4f
	return xxh3.HashSeed(r.Body, seed)
}

// AddToSummary makes summary describe record too.
func AddToSummary(summary *archive.Summary, record Record) {
	summary.RecordCount++
	summary.Sum += record.GetChecksum()
	summary.MaxTime = max(summary.MaxTime, archive.ConvertTime(record.TimeMs))
}

// Point is the end of a prefix of a shard's records.
type Point struct {
	// Position is that of the last record of the prefix, or 0.
	Position uint64
	// Sum is the wrapping sum of the checksums of the prefix.
	Sum uint64
}

// GetStart returns the point before the first record of file.
func GetStart(file *archive.Descriptor) Point {
	return Point{Position: file.FirstPosition - 1, Sum: file.PreviousSum}
}

// GetEnd returns the point after the last record of file.
func GetEnd(file *archive.Descriptor) Point {
	return Point{Position: file.FirstPosition - 1 + uint64(file.RecordCount), Sum: file.PreviousSum + file.Sum}
}

// GetExtent returns the extent of the file that has the tails from first to last.
func GetExtent(first, last uint64) archive.Extent {
	return archive.Extent{Kind: archive.HistoryKind, Tails: archive.Range{First: first, Last: last}, Hashes: archive.AllHashes}
}

// hashKey gives the order of a file, and so is a stored format. Keys with one hash cost each other only time.
func hashKey(key []byte) uint32 { return uint32(xxh3.Hash(key) >> 32) }

// convertTimeDown is archive.ConvertTime, but rounds down.
func convertTimeDown(unixMs int64) archive.Time { return archive.ConvertTime(max(unixMs, 0) - 999) }
