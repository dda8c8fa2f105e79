package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"
)

// File reads one archive file. It is safe for concurrent use if Data is.
// Damage is a *DamageError. Any other error is that of Data, and says nothing about the file.
type File struct {
	*Descriptor
	Data io.ReaderAt
}

const (
	// lookupPageCount pages make one read of a lookup.
	lookupPageCount = 2
	scanPageCount   = 64
)

var readBuffers = sync.Pool{New: func() any { return new([scanPageCount * pageBytes]byte) }}

// VisitRecords calls visit for each record with a hash in hashes, by ascending hash and then newest first.
// The body is valid during the call. After an error, records may be missing from those that were visited.
func (f File) VisitRecords(hashes Range, visit func(Record)) error {
	if !f.Hashes.overlaps(hashes) {
		return nil
	}
	firstHomeIndex := f.findHomeIndex(max(hashes.First, f.Hashes.First))
	lastHomeIndex := f.findHomeIndex(min(hashes.Last, f.Hashes.Last))
	pagesPerRead := min(lastHomeIndex-firstHomeIndex+lookupPageCount, scanPageCount)
	var previousHash uint64
	return f.visitPages(firstHomeIndex, pagesPerRead, func(index int, current page) (needsNext bool, err error) {
		// The whole page is checked, because one hash that is too high would otherwise hide the records after it.
		for data := current.records; len(data) > 0; {
			record := getFirstRecord(data)
			switch {
			case record == nil:
				return false, f.NewDamageError("page %d ends inside a record", index)
			case record.getHash() < previousHash || record.getTime() > f.MaxTime:
				return false, f.NewDamageError("hash %016x in page %d is out of order, or its time is after %d", record.getHash(), index, f.MaxTime)
			case hashes.Contains(record.getHash()):
				visit(record.decode())
			}
			previousHash = record.getHash()
			data = data[len(record):]
		}
		return previousHash <= hashes.Last && (index < lastHomeIndex || current.overflows), nil
	})
}

func (d *Descriptor) findHomeIndex(hash uint64) int { return d.Hashes.findPart(hash, d.HomePageCount) }

// visitPages calls visit for the page at firstIndex and its successors, for as long as visit needs the next one.
func (f File) visitPages(firstIndex, pagesPerRead int, visit func(index int, current page) (needsNext bool, err error)) error {
	buffer := readBuffers.Get().(*[scanPageCount * pageBytes]byte)
	defer readBuffers.Put(buffer)
	seed := f.GetChecksumSeed()
	var unread []byte
	for index := firstIndex; index < f.PageCount; index++ {
		if len(unread) == 0 {
			unread = buffer[:min(pagesPerRead, f.PageCount-index)*pageBytes]
			if err := f.ReadFull(unread, int64(index)*pageBytes); err != nil {
				return err
			}
		}
		current, ok := decodePage(unread[:pageBytes], seed+uint64(index))
		if !ok {
			return f.NewDamageError("page %d has a wrong checksum", index)
		}
		needsNext, err := visit(index, current)
		if !needsNext || err != nil {
			return err
		}
		unread = unread[pageBytes:]
	}
	return f.NewDamageError("the last page, %d, overflows", f.PageCount-1)
}

// ReadFull fills buffer from offset. A file that ends earlier is damaged.
func (f File) ReadFull(buffer []byte, offset int64) error {
	size, err := f.Data.ReadAt(buffer, offset)
	switch {
	case size == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return f.NewDamageError("it ends before offset %d, expected %d bytes", offset+int64(len(buffer)), f.GetFileBytes())
	}
	return fmt.Errorf("read archive file %s at offset %d: %w", f.Name, offset, err)
}

// LoadFilter reads the file's filter.
func (f File) LoadFilter() (Filter, error) {
	return f.ReadFilter(io.NewSectionReader(f.Data, f.GetFilterOffset(), f.GetFileBytes()-f.GetFilterOffset()))
}

// GetFilterOffset returns where the filter starts. It ends with the file.
func (d *Descriptor) GetFilterOffset() int64 { return int64(d.PageCount) * pageBytes }

// ReadFilter reads the filter from source, which has the file's content from GetFilterOffset on.
func (d *Descriptor) ReadFilter(source io.Reader) (Filter, error) {
	block := make([]byte, d.FilterPageCount*pageBytes)
	_, err := io.ReadFull(source, block)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return Filter{}, d.NewDamageError("it ends inside its filter, expected %d bytes", d.GetFileBytes())
	}
	if err != nil {
		return Filter{}, fmt.Errorf("read the filter of archive file %s: %w", d.Name, err)
	}
	filter, ok := decodeFilter(block, d.GetChecksumSeed()+uint64(d.PageCount))
	if !ok {
		return Filter{}, d.NewDamageError("the filter has a wrong checksum or wrong sizes")
	}
	return filter, nil
}

// VerifyName checks that Data is the file that the descriptor names. It suffices for a copy or a scrub.
func (f File) VerifyName() error {
	digest := sha256.New()
	size, err := io.Copy(digest, io.NewSectionReader(f.Data, 0, f.GetFileBytes()+1))
	if err != nil {
		return fmt.Errorf("read archive file %s: %w", f.Name, err)
	}
	actual := Name(digest.Sum(nil))
	if actual != f.Name {
		return f.NewDamageError("its %d bytes have the SHA-256 %s, expected %d bytes", size, actual, f.GetFileBytes())
	}
	return nil
}

// VerifyRecords checks that the file has the records of its summary, and that a lookup finds each, with the filter
// and without. A builder must run it before it offers a file: checksums only protect what was right when they were set.
func (f File) VerifyRecords() error {
	filter, err := f.LoadFilter()
	if err != nil {
		return err
	}
	var summary Summary
	var previousHash uint64
	// A lookup reaches the present page from this one on.
	firstReachingIndex := 0
	err = f.visitPages(0, scanPageCount, func(index int, current page) (needsNext bool, err error) {
		for data := current.records; len(data) > 0; {
			record := getFirstRecord(data)
			if record == nil {
				return false, f.NewDamageError("page %d ends inside a record", index)
			}
			hash := record.getHash()
			if hash < previousHash || !f.Hashes.Contains(hash) || !filter.MayContain(hash) {
				return false, f.NewDamageError("hash %016x in page %d is out of order, or not in the filter", hash, index)
			}
			homeIndex := f.findHomeIndex(hash)
			if homeIndex < firstReachingIndex || homeIndex > index {
				return false, f.NewDamageError("a lookup from page %d misses hash %016x in page %d", homeIndex, hash, index)
			}
			summary.addRecord(record)
			previousHash = hash
			data = data[len(record):]
		}
		if !current.overflows {
			firstReachingIndex = index + 1
		}
		return index < f.PageCount-1 || current.overflows, nil
	})
	if err == nil && summary != f.Summary {
		return f.NewDamageError("its records have the summary %+v, expected %+v", summary, f.Summary)
	}
	return err
}
