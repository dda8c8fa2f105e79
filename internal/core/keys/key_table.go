package keys

// The key table is a sorted directory of pages. Page i contains the hashes in
// [lowerBounds[i], lowerBounds[i+1]), and lowerBounds[0] is 0. An operation
// modifies one page and may split or merge it, so nothing rehashes or compacts
// the whole table and no dead record remains.
//
// A view copies the directory and increments generation. While any view
// is live, a page of an earlier generation is copied before it is modified.

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"bunting.example/wqkv/internal/base/sliceutil"
)

const directoryEntryBytes = int64(8 + unsafe.Sizeof(page{}))

type keyTable struct {
	lowerBounds []uint64
	pages       []page
	// pagesPerHash is the directory's mean density, for interpolation search.
	pagesPerHash float64
	keyCount     int64
	pageBytes    int64
	recordBytes  int64
	generation   uint32
	liveViews    atomic.Int32
}

// Location is valid until the table is modified.
type Location struct {
	slotSearch
	hash      uint64
	pageIndex int
	// These are the result of ParseBalance for the value, once isParsed is set.
	balance             int64
	isBalance, isParsed bool
}

// GetVersion returns the version of the key, or 0 if it is missing.
func (l *Location) GetVersion() uint64 {
	if l.record == nil {
		return 0
	}
	return l.record.version()
}

// findPage returns the index of the page that covers hash. Hashes are uniform
// within the shard's range, so interpolation usually ends within a few entries.
func (t *keyTable) findPage(hash uint64) int {
	bounds := t.lowerBounds
	last := len(bounds) - 1
	if last <= 0 || hash < bounds[1] {
		return 0
	}
	if hash >= bounds[last] {
		return last
	}
	index := t.interpolatePage(t.interpolatePage(1, hash), hash)
	for range 8 {
		switch {
		case hash < bounds[index]:
			index--
		case hash >= bounds[index+1]:
			index++
		default:
			return index
		}
	}
	index, _ = slices.BinarySearch(bounds, hash+1)
	return index - 1
}

// interpolatePage estimates the page of hash from its distance to the page at index. It needs three pages or more.
func (t *keyTable) interpolatePage(index int, hash uint64) int {
	distance := int64(hash>>1) - int64(t.lowerBounds[index]>>1)
	return min(max(index+int(2*float64(distance)*t.pagesPerHash), 1), len(t.lowerBounds)-2)
}

func (t *keyTable) findKey(hash uint64, key []byte) Location {
	if len(t.pages) == 0 {
		return Location{slotSearch: slotSearch{slot: int(hash % slotCount)}, hash: hash}
	}
	index := t.findPage(hash)
	return Location{slotSearch: t.pages[index].findKey(hash, key), hash: hash, pageIndex: index}
}

// putKey inserts or replaces the key at location, which keeps its importedFlag. keyFlag is accountFlag or 0.
func (t *keyTable) putKey(location *Location, key, value []byte, version uint64, keyFlag uint16) {
	version |= location.record.getImportedFlag()
	if len(t.pages) == 0 {
		t.insertPage(0, 0, t.allocatePage(0))
	}
	oldSize, newSize := len(location.record), recordHeaderBytes+len(key)+len(value)
	t.recordBytes += int64(newSize - oldSize)
	target := t.prepareWrite(location.pageIndex, newSize-oldSize)
	if location.record == nil {
		target.setSlot(location.slot, getHashTag(location.hash)|uint32(len(target.data)))
		target.keyCount++
		t.keyCount++
	}
	offset := int(target.getSlot(location.slot) & offsetMask)
	target.resizeRecord(offset, oldSize, newSize)
	record(target.data[offset:]).encode(key, value, version, keyFlag)
	if newSize > oldSize {
		t.splitPage(location.pageIndex)
	} else if newSize < oldSize {
		t.shrinkPage(location.pageIndex)
	}
}

// deleteKey removes the key at location, which must exist.
func (t *keyTable) deleteKey(location *Location) {
	t.keyCount--
	t.recordBytes -= int64(len(location.record))
	if t.pages[location.pageIndex].keyCount == 1 {
		t.removePage(location.pageIndex)
		return
	}
	target := t.prepareWrite(location.pageIndex, 0)
	target.resizeRecord(int(target.getSlot(location.slot)&offsetMask), len(location.record), 0)
	target.rebuildSlots()
	t.shrinkPage(location.pageIndex)
}

// prepareWrite returns the page at index, unshared and with capacity for extraBytes.
func (t *keyTable) prepareWrite(index, extraBytes int) *page {
	target := &t.pages[index]
	size := len(target.data) + max(extraBytes, 0)
	if size > cap(target.data) {
		t.reallocatePage(target, size+min(size, maxPageBytes)/8)
	} else if target.generation != t.generation && t.liveViews.Load() > 0 {
		t.reallocatePage(target, size)
	}
	return target
}

func (t *keyTable) reallocatePage(target *page, capacity int) {
	data := sliceutil.ReallocateBytes(target.data, capacity)
	t.pageBytes += int64(cap(data) - cap(target.data))
	target.data, target.generation = data, t.generation
}

// advanceGeneration makes every page older than the table, also when the counter wraps.
func (t *keyTable) advanceGeneration() {
	if t.generation++; t.generation == 0 {
		for index := range t.pages {
			t.pages[index].generation = 0
		}
		t.generation = 1
	}
}

func (t *keyTable) allocatePage(recordBytes int) page {
	return page{data: sliceutil.AllocateBytes(slotTableBytes + recordBytes)[:slotTableBytes], generation: t.generation}
}

// splitPage halves the page at index until its parts are within the limits.
func (t *keyTable) splitPage(index int) {
	source := t.pages[index]
	if source.keyCount == 1 || source.keyCount <= maxPageKeys && len(source.data) <= maxPageBytes {
		return
	}
	var buffer [slotCount]recordReference
	references := source.sortRecords(&buffer, nil, 0)
	middle := findSplitIndex(references)
	if middle == 0 {
		return
	}
	t.replacePage(index, t.buildPage(&source, references[:middle]))
	t.insertPage(index+1, references[middle].hash, t.buildPage(&source, references[middle:]))
	t.splitPage(index + 1)
	t.splitPage(index)
}

// findSplitIndex returns an index near the middle at which the hash changes, or 0 if none.
func findSplitIndex(references []recordReference) int {
	splitIndex := 0
	for index := 1; index < len(references) && splitIndex < len(references)/2; index++ {
		if references[index].hash != references[index-1].hash {
			splitIndex = index
		}
	}
	return splitIndex
}

func (t *keyTable) buildPage(source *page, references []recordReference) page {
	recordBytes := 0
	for _, reference := range references {
		recordBytes += len(source.getRecord(reference.offset))
	}
	built := t.allocatePage(recordBytes)
	for _, reference := range references {
		current := source.getRecord(reference.offset)
		built.indexRecord(reference.hash, current.key(), len(built.data))
		built.data = append(built.data, current...)
	}
	return built
}

// shrinkPage frees the memory that the page at index no longer needs. Pages merge
// at half the split limits, so that a workload cannot alternate between the two.
func (t *keyTable) shrinkPage(index int) {
	for leftIndex := max(index-1, 0); leftIndex <= index && leftIndex+1 < len(t.pages); leftIndex++ {
		left, right := &t.pages[leftIndex], &t.pages[leftIndex+1]
		if left.keyCount+right.keyCount > maxPageKeys/2 || len(left.data)+len(right.data) > maxPageBytes/2 {
			continue
		}
		records := right.data[slotTableBytes:]
		t.reallocatePage(left, len(left.data)+len(records))
		left.data = append(left.data, records...)
		left.rebuildSlots()
		t.removePage(leftIndex + 1)
		return
	}
	if target := &t.pages[index]; cap(target.data) > len(target.data)*3/2 {
		t.reallocatePage(target, len(target.data))
	}
}

func (t *keyTable) replacePage(index int, replacement page) {
	t.pageBytes += int64(cap(replacement.data) - cap(t.pages[index].data))
	t.pages[index] = replacement
}

func (t *keyTable) insertPage(index int, lowerBound uint64, inserted page) {
	t.pageBytes += int64(cap(inserted.data))
	t.pages = slices.Insert(t.pages, index, inserted)
	t.lowerBounds = slices.Insert(t.lowerBounds, index, lowerBound)
	t.updateDirectory()
}

// removePage gives the hash range of the page at index to a neighbor.
func (t *keyTable) removePage(index int) {
	t.pageBytes -= int64(cap(t.pages[index].data))
	t.pages = sliceutil.DeleteElements(t.pages, index, index+1)
	t.lowerBounds = sliceutil.DeleteElements(t.lowerBounds, index, index+1)
	t.updateDirectory()
}

func (t *keyTable) updateDirectory() {
	last := len(t.lowerBounds) - 1
	if last >= 0 {
		t.lowerBounds[0] = 0
	}
	if last >= 2 {
		t.pagesPerHash = float64(last-1) / float64(t.lowerBounds[last]-t.lowerBounds[1])
	}
}

func (t *keyTable) getMemoryBytes() int64 {
	return t.pageBytes + int64(cap(t.pages))*directoryEntryBytes
}
