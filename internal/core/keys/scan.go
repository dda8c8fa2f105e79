package keys

import (
	"bunting.example/wqkv/internal/base/sliceutil"
	"bunting.example/wqkv/internal/core/command"
)

// These limits bound the time for which one Scan occupies the event loop.
const (
	maxScannedPages = 24
	maxScanBytes    = 256 << 10
)

// scanKeys returns an encoded command.ScanPage. It allocates the page, because a
// retained buffer would cost maxScanBytes in every shard that was ever scanned.
func (t *keyTable) scanKeys(prefix []byte, cursor uint64, limit int) []byte {
	var (
		encoded      []byte
		buffer       [slotCount]recordReference
		entryCount   int
		previousHash uint64
	)
	firstIndex := t.findPage(cursor)
	for index := firstIndex; index < len(t.pages); index++ {
		if index-firstIndex == maxScannedPages {
			return command.FinishScanPage(encoded, t.lowerBounds[index], false)
		}
		source := &t.pages[index]
		for _, reference := range source.sortRecords(&buffer, prefix, cursor) {
			// A cursor is a hash, so it cannot point between keys with equal hashes.
			canStop := entryCount > 0 && reference.hash != previousHash
			if canStop && (entryCount >= limit || len(encoded) >= maxScanBytes) {
				return command.FinishScanPage(encoded, reference.hash, false)
			}
			current := source.getRecord(reference.offset)
			if size := len(encoded) + 2*len(current); size > cap(encoded) {
				encoded = sliceutil.ReallocateBytes(encoded, max(2*size, min(limit*len(current), maxScanBytes/4)))
			}
			encoded = command.AppendScanEntry(encoded, current.key(), current.value(), current.version())
			entryCount, previousHash = entryCount+1, reference.hash
		}
	}
	return command.FinishScanPage(encoded, 0, true)
}
