package archive

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"github.com/FastFilter/xorfilter"

	"bunting.example/wqkv/internal/base/invariant"
)

// Builder collects the records of one file in memory, and encodes it. It takes about four times the file's size,
// and keeps that memory for the next file. The zero value is ready for Reset.
type Builder struct {
	extent Extent
	// records are encoded, in the order of their arrival. entries point into them.
	records []byte
	entries []builderEntry
	// isSorted means that entries are in the file's order.
	isSorted bool

	spareEntries  []builderEntry
	bucketEnds    []uint32
	hashes        []uint64
	filterBuilder xorfilter.BinaryFuseBuilder
	pageRecords   []byte
	output        []byte
}

type builderEntry struct {
	hash uint64
	// offset rises with the order of arrival.
	offset int
}

// Reset starts a file that covers extent.
func (b *Builder) Reset(extent Extent) {
	if !extent.isValid() {
		invariant.Failf("the extent %+v of an archive file is empty", extent)
	}
	b.extent = extent
	b.records = b.records[:0]
	b.entries = b.entries[:0]
}

// AddRecord copies record. Records of one hash must arrive newest first, and keep that order.
func (b *Builder) AddRecord(record Record) {
	if len(record.Body) > MaxBodyBytes || record.Time > MaxTime || !b.extent.Hashes.Contains(record.Hash) {
		invariant.Failf("the record %+v does not fit a file of %+v", record, b.extent)
	}
	b.entries = append(b.entries, builderEntry{hash: record.Hash, offset: len(b.records)})
	b.records = record.appendTo(b.records)
	b.isSorted = false
}

// LoadMerge starts the file of merge, and collects its records. getData returns the content of an input.
func (b *Builder) LoadMerge(merge Merge, getData func(Name) io.ReaderAt) error {
	b.Reset(merge.Extent)
	for _, input := range merge.Inputs {
		file := File{Descriptor: input, Data: getData(input.Name)}
		if err := file.VisitRecords(merge.Hashes, b.AddRecord); err != nil {
			return err
		}
	}
	if merge.Horizon > 0 {
		b.dropRecordsBefore(merge.Horizon)
	}
	return nil
}

// dropRecordsBefore removes the records of each hash whose latest record is before horizon.
// They go together, because a hold without its capture would count as open, and a capture without its hold as new.
// That covers only this merge's inputs: see Catalog.Expire.
func (b *Builder) dropRecordsBefore(horizon Time) {
	b.sortEntries()
	kept := b.entries[:0]
	for remaining := b.entries; len(remaining) > 0; {
		groupSize := 0
		var maxTime Time
		for groupSize < len(remaining) && remaining[groupSize].hash == remaining[0].hash {
			maxTime = max(maxTime, b.getRecord(remaining[groupSize]).getTime())
			groupSize++
		}
		if maxTime >= horizon {
			kept = append(kept, remaining[:groupSize]...)
		}
		remaining = remaining[groupSize:]
	}
	b.entries = kept
}

// Summarize returns the summary that the file's descriptor would have.
func (b *Builder) Summarize() Summary {
	summary, _ := b.measureRecords()
	return summary
}

func (b *Builder) measureRecords() (summary Summary, recordBytes int) {
	for _, entry := range b.entries {
		record := b.getRecord(entry)
		summary.addRecord(record)
		recordBytes += len(record)
	}
	return summary, recordBytes
}

// Build returns the file's descriptor, and its content, which is valid until the next Build.
func (b *Builder) Build() (Descriptor, []byte, error) {
	summary, recordBytes := b.measureRecords()
	descriptor := Descriptor{Extent: b.extent, Summary: summary, HomePageCount: recordBytes/homeBytesPerPage + 1}
	seed := descriptor.GetChecksumSeed()
	b.sortEntries()
	b.encodePages(&descriptor, seed)

	b.hashes = b.hashes[:0]
	for _, entry := range b.entries {
		b.hashes = append(b.hashes, entry.hash)
	}
	content, err := appendFilter(b.output, &b.filterBuilder, slices.Compact(b.hashes), seed+uint64(descriptor.PageCount))
	if err != nil {
		return Descriptor{}, nil, fmt.Errorf("build the filter of %d records: %w", summary.RecordCount, err)
	}
	if len(content) > MaxFileBytes {
		return Descriptor{}, nil, fmt.Errorf("the archive file of %+v has %d bytes, and the limit is %d", b.extent, len(content), MaxFileBytes)
	}
	descriptor.FilterPageCount = len(content)/pageBytes - descriptor.PageCount
	descriptor.Name = sha256.Sum256(content)
	b.output = content
	return descriptor, content, nil
}

// encodePages sets b.output and descriptor.PageCount.
func (b *Builder) encodePages(descriptor *Descriptor, seed uint64) {
	b.output = b.output[:0]
	remaining := b.entries
	for index := 0; index < descriptor.HomePageCount || len(remaining) > 0; index++ {
		current := page{records: b.pageRecords[:0]}
		for len(remaining) > 0 && descriptor.findHomeIndex(remaining[0].hash) <= index {
			record := b.getRecord(remaining[0])
			if len(current.records)+len(record) > pagePayloadBytes {
				current.overflows = true
				break
			}
			current.records = append(current.records, record...)
			remaining = remaining[1:]
		}
		b.pageRecords = current.records
		b.output = current.appendTo(b.output, seed+uint64(index))
		descriptor.PageCount++
	}
}

func (b *Builder) getRecord(entry builderEntry) encodedRecord {
	return getFirstRecord(b.records[entry.offset:])
}

// sortEntries is a bucket sort with one bucket per entry, which takes linear time because the hashes are spread evenly.
func (b *Builder) sortEntries() {
	if b.isSorted {
		return
	}
	count := len(b.entries)
	ends := append(b.bucketEnds[:0], make([]uint32, count+1)...)
	for _, entry := range b.entries {
		ends[b.extent.Hashes.findPart(entry.hash, count)+1]++
	}
	for bucket := range count {
		ends[bucket+1] += ends[bucket]
	}
	// Each element of ends is now the start of its bucket, and reaches the end as the bucket fills.
	sorted := slices.Grow(b.spareEntries[:0], count)[:count]
	for _, entry := range b.entries {
		end := &ends[b.extent.Hashes.findPart(entry.hash, count)]
		sorted[*end] = entry
		*end++
	}
	var start uint32
	for _, end := range ends[:count] {
		if end-start > 1 {
			slices.SortFunc(sorted[start:end], compareEntries)
		}
		start = end
	}
	b.bucketEnds = ends
	b.spareEntries = b.entries
	b.entries = sorted
	b.isSorted = true
}

func compareEntries(left, right builderEntry) int {
	return cmp.Or(cmp.Compare(left.hash, right.hash), cmp.Compare(left.offset, right.offset))
}
