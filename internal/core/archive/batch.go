package archive

// LookupBytes is the size of the first read of a lookup, which is nearly always its only one.
const LookupBytes = lookupPageCount * pageBytes

// Lookup is the search for one hash in one file.
type Lookup struct {
	Key  Key
	File *Descriptor
	Hash uint64
}

// GetOffset returns where the first read of the lookup starts.
func (l Lookup) GetOffset() int64 {
	return int64(l.File.findHomeIndex(min(max(l.Hash, l.File.Hashes.First), l.File.Hashes.Last))) * pageBytes
}

// BatchDisk is a Disk that can have the reads of several lookups in flight from one goroutine.
type BatchDisk interface {
	Disk
	// ReadBatch calls visit once for each lookup, with a prefix of the LookupBytes at its offset. The content is valid
	// during the call. It is empty after any error, which a read through GetData then reports.
	ReadBatch(lookups []Lookup, visit func(index int, content []byte))
}

// OpenLookups calls visit once for each lookup, with a file that is valid during the call.
func OpenLookups(disk Disk, lookups []Lookup, visit func(index int, file File)) {
	var data prefetchedData
	visitContent := func(index int, content []byte) {
		lookup := lookups[index]
		data = prefetchedData{disk: disk, key: lookup.Key, offset: lookup.GetOffset(), content: content}
		visit(index, File{Descriptor: lookup.File, Data: &data})
	}
	if batchDisk, ok := disk.(BatchDisk); ok {
		batchDisk.ReadBatch(lookups, visitContent)
		return
	}
	for index := range lookups {
		visitContent(index, nil)
	}
}

// prefetchedData is a file of which content, at offset, is in memory.
type prefetchedData struct {
	disk    Disk
	key     Key
	offset  int64
	content []byte
}

func (d *prefetchedData) ReadAt(dst []byte, offset int64) (int, error) {
	if offset == d.offset && len(dst) <= len(d.content) {
		return copy(dst, d.content), nil
	}
	return d.disk.GetData(d.key).ReadAt(dst, offset)
}
