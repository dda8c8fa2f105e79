package outcome

import (
	"slices"
	"sync"

	"bunting.example/wqkv/internal/core/archive"
)

// FrozenTail has the records that the archive's next file will have. It is immutable, and any goroutine may use it.
type FrozenTail struct {
	// Number is one more than that of the catalog's last tail.
	Number uint64
	// time is that of every record whose own is earlier.
	time    archive.Time
	records tail

	summarizeOnce sync.Once
	summary       archive.Summary
}

// GetExtent returns the rectangle that the file of f covers.
func (f *FrozenTail) GetExtent() archive.Extent {
	return archive.Extent{Tails: archive.Range{First: f.Number, Last: f.Number}, Hashes: archive.AllHashes}
}

// CountBytes returns the size of the records.
func (f *FrozenTail) CountBytes() int64 { return f.records.dataBytes }

// GetSummary returns the summary that the file of f must have. The first call reads every record,
// so a job that makes it saves the event loop that work at the AddFile.
func (f *FrozenTail) GetSummary() archive.Summary {
	f.summarizeOnce.Do(func() {
		for _, record := range f.records.log.iterateOldestFirst {
			f.summary.AddRecord(f.dateRecord(record))
		}
	})
	return f.summary
}

// LoadBuilder starts the file of f in builder, and adds all records.
func (f *FrozenTail) LoadBuilder(builder *archive.Builder) {
	builder.Reset(f.GetExtent())
	for record := range f.records.log.iterateNewestFirst {
		builder.AddRecord(f.dateRecord(record))
	}
}

// VisitRecords calls visit for each record with hash, newest first, as a lookup in the file of f would.
func (f *FrozenTail) VisitRecords(hash uint64, visit func(archive.Record)) {
	var found []archive.Record
	f.records.visitRecords(hash, func(record archive.Record) { found = append(found, record) })
	for _, record := range slices.Backward(found) {
		visit(f.dateRecord(record))
	}
}

func (f *FrozenTail) dateRecord(record archive.Record) archive.Record {
	record.Time = max(record.Time, f.time)
	return record
}
