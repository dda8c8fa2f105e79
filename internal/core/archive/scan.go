package archive

// A restore passes a catalog's records through new tails. Each tail, and each run of them, becomes a file whose
// layout needs evenly spread hashes, so the records must not arrive in the order of their files. A scan therefore
// cuts a run into slices of hashes that are smaller than a page, and visits them in bit-reversed order: any
// consecutive part of that order is spread evenly.

import (
	"io"
	"math/bits"
	"slices"
)

// maxSliceRecords is the highest mean size of a slice. Smaller slices cost reads of the scan, and larger ones
// reads of the later lookups. The order of a scan is part of the restore's protocol, which counts records.
const maxSliceRecords = 64

// ScanRecords calls visit once for each record, in an order that depends only on c. Those of one hash are oldest
// first. getData returns the content of a file. The body is valid during the call, and an error ends the scan.
func (c *Catalog) ScanRecords(getData func(Name) io.ReaderAt, visit func(Record) error) error {
	var buffer []byte
	var offsets []int
	collect := func(record Record) {
		offsets = append(offsets, len(buffer))
		buffer = record.appendTo(buffer)
	}
	for _, current := range c.runs {
		sliceBits := bits.Len(uint(current.countRecords() / maxSliceRecords))
		for number := range uint64(1) << sliceBits {
			first := bits.Reverse64(number)
			buffer = buffer[:0]
			offsets = offsets[:0]
			if err := current.visitRecords(Range{First: first, Last: first | AllHashes.Last>>sliceBits}, getData, collect); err != nil {
				return err
			}
			for _, offset := range slices.Backward(offsets) {
				if err := visit(getFirstRecord(buffer[offset:]).decode()); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// countRecords counts twice what a merge in progress has taken from the files that it has not passed.
func (r *run) countRecords() (recordCount int) {
	r.yieldFiles(AllHashes, func(file *Descriptor) bool {
		recordCount += file.RecordCount
		return true
	})
	return recordCount
}

// visitRecords visits the records of hashes. For any one hash, they are newest first.
func (r *run) visitRecords(hashes Range, getData func(Name) io.ReaderAt, visit func(Record)) (err error) {
	r.yieldFiles(hashes, func(file *Descriptor) bool {
		current := hashes
		if file.Tails != r.tails { // a source's lower hashes are in the merged files
			current.First = max(current.First, r.nextHash)
		}
		err = File{file, getData(file.Name)}.VisitRecords(current, visit)
		return err == nil
	})
	return err
}
