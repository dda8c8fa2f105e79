package outcome

// The outcome table and the idempotency table share their addressing, and not their segments: either
// layout costs the other table an eighth of its memory or over a quarter of its time. See journal/idempotency-keys.md.

import "math/bits"

// findSegmentIndex is the address function of linear hashing.
func findSegmentIndex(identity uint64, segmentCount int) int {
	mask := uint64(1)<<bits.Len(uint(segmentCount-1)) - 1
	if index := identity & mask; index < uint64(segmentCount) {
		return int(index)
	}
	return int(identity & (mask >> 1))
}

// findParentIndex returns the segment from which the one at index was split.
func findParentIndex(index int) int { return index - 1<<(bits.Len(uint(index))-1) }

// getFilterMask returns the four bits that identity sets in one word of a Bloom filter.
func getFilterMask(identity uint64) uint64 {
	return 1<<(identity>>52&63) | 1<<(identity>>46&63) | 1<<(identity>>40&63) | 1<<(identity>>34&63)
}
