package storage

import (
	"slices"

	"bunting.example/wqkv/internal/core/archive"
)

// maxBatchReads fill one ioBuffer.
const maxBatchReads = maxIOBytes / archive.LookupBytes

// fileRead is one read of a batch.
type fileRead struct {
	path   string
	offset int64
	// buffer is aligned. The batch truncates it to the bytes that it has read, which are none after an error.
	buffer []byte
}

// batchFS is an FS that can have up to maxBatchReads in flight from one goroutine.
type batchFS interface {
	readBatch(reads []fileRead)
}

// ReadBatch implements archive.BatchDisk.
func (a *Archive) ReadBatch(lookups []archive.Lookup, visit func(index int, content []byte)) {
	buffer := ioBuffers.Get().(*ioBuffer)
	defer ioBuffers.Put(buffer)
	fileSystem, canBatch := a.directory.fs.(batchFS)
	startIndex := 0
	for batch := range slices.Chunk(lookups, maxBatchReads) {
		reads := make([]fileRead, len(batch))
		// A single read gains nothing, so a node whose filters are in memory rarely needs a context for batches.
		if canBatch && len(batch) > 1 {
			for index, lookup := range batch {
				reads[index] = fileRead{
					path:   a.directory.joinPath(FormatArchiveKey(lookup.Key)),
					offset: lookup.GetOffset(),
					buffer: buffer[index*archive.LookupBytes:][:archive.LookupBytes],
				}
			}
			fileSystem.readBatch(reads)
		}
		for index, read := range reads {
			visit(startIndex+index, read.buffer)
		}
		startIndex += len(batch)
	}
}
