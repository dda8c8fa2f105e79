package outcome

// The outcome table has one bucket per bucketWidthMs of request ID timestamps, so
// current requests touch only the last buckets and expiry drops whole buckets.
// A bucket grows by linear hashing, one segment at a time.
//
// A segment has no index. Almost every lookup is for a new request, which the
// segment's Bloom filter answers; a repeat scans the segment.
//
// Invariant: the bytes of a segment never change once appended, so a view
// shares them without copy-on-write. Filters are not part of a view.

import (
	"cmp"
	"math/bits"
	"slices"
	"unsafe"

	"bunting.example/wqkv/internal/base/linearhash"
	"bunting.example/wqkv/internal/base/sliceutil"
)

const (
	// bucketWidthMs is part of the view format and of the digest.
	bucketWidthMs    = 1024
	meanSegmentBytes = 4 << 10
	// minFilteredBytes keeps sparse buckets small: a shorter segment is just scanned.
	minFilteredBytes = 256
)

// bloomFilter sets four bits of one word per identity. It uses the high bits of
// the identity, because the low bits select the segment.
type bloomFilter [64]uint64

func (f *bloomFilter) locateBits(identity uint64) (word *uint64, mask uint64) {
	return &f[identity>>58], linearhash.GetFilterMask(identity)
}

func (f *bloomFilter) addIdentity(identity uint64) {
	word, mask := f.locateBits(identity)
	*word |= mask
}

func (f *bloomFilter) mayContain(identity uint64) bool {
	word, mask := f.locateBits(identity)
	return *word&mask == mask
}

type segment struct {
	data   []byte
	filter *bloomFilter
}

func newSegment(data []byte) segment {
	if len(data) < minFilteredBytes {
		return segment{data: data}
	}
	filter := new(bloomFilter)
	for current := range iterateOutcomes(data) {
		filter.addIdentity(current.identity())
	}
	return segment{data: data, filter: filter}
}

func (s *segment) getMemoryBytes() int64 {
	size := int64(unsafe.Sizeof(*s)) + int64(cap(s.data))
	if s.filter != nil {
		size += int64(unsafe.Sizeof(*s.filter))
	}
	return size
}

// appendOutcome appends the outcome that consists of prefix and value.
func (s *segment) appendOutcome(prefix storedOutcome, value []byte) {
	if size := len(s.data) + len(prefix) + len(value); size > cap(s.data) {
		s.data = sliceutil.ReallocateBytes(s.data, size+min(size/4+32, meanSegmentBytes))
	}
	s.data = append(append(s.data, prefix...), value...)
	if s.filter == nil {
		*s = newSegment(s.data)
	} else {
		s.filter.addIdentity(prefix.identity())
	}
}

type bucket struct {
	// number is the request ID timestamp divided by bucketWidthMs.
	number       int64
	segments     []segment
	outcomeCount int64
	dataBytes    int64
	memoryBytes  int64
}

// splitSegment adds a segment and moves to it the outcomes that it now addresses.
func (b *bucket) splitSegment() {
	count := len(b.segments)
	highBit := bits.Len(uint(count)) - 1
	source := &b.segments[linearhash.FindParentIndex(count)]
	var sizes [2]int
	for current := range iterateOutcomes(source.data) {
		sizes[current.identity()>>highBit&1] += len(current)
	}
	halves := [2][]byte{sliceutil.AllocateBytes(sizes[0]), sliceutil.AllocateBytes(sizes[1])}
	for current := range iterateOutcomes(source.data) {
		half := &halves[current.identity()>>highBit&1]
		*half = append(*half, current...)
	}
	low, high := newSegment(halves[0]), newSegment(halves[1])
	b.memoryBytes += low.getMemoryBytes() + high.getMemoryBytes() - source.getMemoryBytes()
	*source = low
	b.segments = append(b.segments, high)
}

type outcomeTable struct {
	// buckets is sorted by number.
	buckets      []bucket
	outcomeCount int64
	bucketBytes  int64
	dataBytes    int64
}

func (t *outcomeTable) findBucket(number int64) (index int, found bool) {
	if last := len(t.buckets) - 1; last >= 0 && t.buckets[last].number == number {
		return last, true
	}
	return slices.BinarySearchFunc(t.buckets, number, func(candidate bucket, number int64) int {
		return cmp.Compare(candidate.number, number)
	})
}

// findSegment returns the segment for the identity hash of a request ID with the timestamp requestMs, or nil.
func (t *outcomeTable) findSegment(requestMs int64, hash uint64) *segment {
	index, found := t.findBucket(requestMs / bucketWidthMs)
	if !found {
		return nil
	}
	segments := t.buckets[index].segments
	return &segments[linearhash.FindSegmentIndex(hash, len(segments))]
}

// findOutcome returns the outcome with the identity of digest, or nil.
func (t *outcomeTable) findOutcome(digest *Digest) storedOutcome {
	candidates := t.findSegment(digest.RequestMs, digest.Hash)
	if candidates == nil || candidates.filter != nil && !candidates.filter.mayContain(digest.Hash) {
		return nil
	}
	for current := range iterateOutcomes(candidates.data) {
		if current.identity() == digest.Hash {
			return current
		}
	}
	return nil
}

// addOutcome stores the outcome that consists of prefix and value.
func (t *outcomeTable) addOutcome(bucketNumber int64, prefix storedOutcome, value []byte) {
	index, found := t.findBucket(bucketNumber)
	if !found {
		t.insertBucket(index, bucket{number: bucketNumber, segments: make([]segment, 1), memoryBytes: new(segment).getMemoryBytes()})
	}
	owner := &t.buckets[index]
	t.bucketBytes -= owner.memoryBytes
	target := &owner.segments[linearhash.FindSegmentIndex(prefix.identity(), len(owner.segments))]
	owner.memoryBytes -= target.getMemoryBytes()
	target.appendOutcome(prefix, value)
	owner.memoryBytes += target.getMemoryBytes()
	owner.dataBytes += int64(len(prefix) + len(value))
	t.dataBytes += int64(len(prefix) + len(value))
	if owner.dataBytes > int64(len(owner.segments))*meanSegmentBytes {
		owner.splitSegment()
	}
	t.bucketBytes += owner.memoryBytes
	owner.outcomeCount++
	t.outcomeCount++
}

func (t *outcomeTable) insertBucket(index int, inserted bucket) {
	t.buckets = slices.Insert(t.buckets, index, inserted)
	t.outcomeCount += inserted.outcomeCount
	t.bucketBytes += inserted.memoryBytes
	t.dataBytes += inserted.dataBytes
}

// countExpiredBuckets counts the buckets whose timestamps are all below horizonMs.
func (t *outcomeTable) countExpiredBuckets(horizonMs int64) int {
	count, _ := t.findBucket(horizonMs / bucketWidthMs)
	return count
}

func (t *outcomeTable) dropExpiredBuckets(horizonMs int64) {
	count := t.countExpiredBuckets(horizonMs)
	for _, expired := range t.buckets[:count] {
		t.outcomeCount -= expired.outcomeCount
		t.bucketBytes -= expired.memoryBytes
		t.dataBytes -= expired.dataBytes
	}
	t.buckets = sliceutil.DeleteElements(t.buckets, 0, count)
}

func (t *outcomeTable) getMemoryBytes() int64 {
	return t.bucketBytes + int64(cap(t.buckets))*int64(unsafe.Sizeof(bucket{}))
}
