// Package linearhash has the addressing of the two tables of outcomes that grow one segment at a time. They do not
// share their segments: either layout costs the other table an eighth of its memory or over a quarter of its time.
// See journal/idempotency-keys.md.
package linearhash

import "math/bits"

// FindSegmentIndex is the address function of linear hashing.
func FindSegmentIndex(identity uint64, segmentCount int) int {
	mask := uint64(1)<<bits.Len(uint(segmentCount-1)) - 1
	if index := identity & mask; index < uint64(segmentCount) {
		return int(index)
	}
	return int(identity & (mask >> 1))
}

// FindParentIndex returns the segment from which the one at index was split.
func FindParentIndex(index int) int { return index - 1<<(bits.Len(uint(index))-1) }

// GetFilterMask returns the four bits that identity sets in one word of a Bloom filter.
func GetFilterMask(identity uint64) uint64 {
	return 1<<(identity>>52&63) | 1<<(identity>>46&63) | 1<<(identity>>40&63) | 1<<(identity>>34&63)
}
