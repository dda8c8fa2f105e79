package feed

import (
	"slices"
	"time"
	"unsafe"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/historyfile"
)

const (
	// batchTimeout frees the memory of a batch that nobody reads.
	batchTimeout = 5 * time.Second
	// A batch is in use for activeBatchTimeout after a page that left a part of it, but not beyond batchTimeout after its pass.
	activeBatchTimeout = 250 * time.Millisecond
	// passReserveBytes is about the memory of a full batch of payments.
	passReserveBytes = 7 << 20
)

// SharedBatch is the result of a pass over a file. It is immutable, and a page may start at any of its records.
type SharedBatch struct {
	name    archive.Name
	records []historyfile.Record
	// sums has the sum of the point before each record.
	sums        []uint64
	memoryBytes int64
}

func newSharedBatch(name archive.Name, batch historyfile.Batch) *SharedBatch {
	shared := &SharedBatch{name: name, records: batch.Records, sums: make([]uint64, len(batch.Records))}
	sum := batch.Start.Sum
	for index, record := range batch.Records {
		shared.sums[index] = sum
		sum += record.GetChecksum()
		shared.memoryBytes += int64(record.CountBytes()) + int64(unsafe.Sizeof(record))
	}
	return shared
}

// BatchCache keeps batches for the next pages of all consumers. A pass costs as much as dozens of pages, so a batch that
// is in use is never evicted: another pass waits instead. The zero BatchCache has room for one batch.
type BatchCache struct {
	// MaxBytes bounds the memory of the batches, apart from those in use when passes end that were larger than expected.
	MaxBytes int64
	entries  []cachedBatch
}

type cachedBatch struct {
	*SharedBatch
	firstPosition                uint64
	storedAt, usedAt, inUseUntil time.Duration
}

func (c *BatchCache) findEntry(name archive.Name, start historyfile.Point) *cachedBatch {
	for index := range c.entries {
		entry := &c.entries[index]
		offset := start.Position + 1 - entry.firstPosition
		if offset < uint64(len(entry.sums)) && entry.sums[offset] == start.Sum && entry.name == name {
			return entry
		}
	}
	return nil
}

// HasBatch reports whether the cache has the record of the file name that follows start.
func (c *BatchCache) HasBatch(name archive.Name, start historyfile.Point) bool {
	return c.findEntry(name, start) != nil
}

// GetBatch returns the records of the file name that follow start, or none.
func (c *BatchCache) GetBatch(name archive.Name, start historyfile.Point) historyfile.Batch {
	entry := c.findEntry(name, start)
	if entry == nil {
		return historyfile.Batch{}
	}
	return historyfile.Batch{Start: start, Records: entry.records[start.Position+1-entry.firstPosition:]}
}

// NotePage follows a successful Run of read from a file.
func (c *BatchCache) NotePage(read *Read, now time.Duration) {
	if read.passResult != nil {
		c.entries = append(c.entries, cachedBatch{SharedBatch: read.passResult, firstPosition: read.passResult.records[0].Position, storedAt: now, usedAt: now})
	}
	entry := c.findEntry(read.FindFile().Name, read.GetPoint())
	if entry != nil {
		entry.usedAt = now
		entry.inUseUntil = now
		if len(read.Batch.Records) > 0 {
			entry.inUseUntil = min(now+activeBatchTimeout, entry.storedAt+batchTimeout)
		}
	}
	c.EvictBatches(now)
}

// HasRoom reports whether another pass may start beside passCount running ones.
func (c *BatchCache) HasRoom(passCount int, now time.Duration) bool {
	usedBytes := int64(passCount) * passReserveBytes
	for index := range c.entries {
		if now < c.entries[index].inUseUntil {
			usedBytes += c.entries[index].memoryBytes
		}
	}
	return usedBytes == 0 || usedBytes+passReserveBytes <= c.MaxBytes
}

// EvictBatches removes the batches that have timed out, and those that exceed MaxBytes, the least recently used first.
func (c *BatchCache) EvictBatches(now time.Duration) {
	slices.SortStableFunc(c.entries, func(a, b cachedBatch) int { return int(b.usedAt - a.usedAt) })
	var totalBytes int64
	c.entries = slices.DeleteFunc(c.entries, func(entry cachedBatch) bool {
		totalBytes += entry.memoryBytes
		return now >= entry.inUseUntil && (totalBytes > c.MaxBytes || now-entry.usedAt > batchTimeout)
	})
}
