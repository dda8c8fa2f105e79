package importfile

import (
	"slices"
	"sync"
)

// hashSet collects 64-bit hashes at about 8 bytes each, a quarter of the cost of a map.
// It is partitioned so that growth copies little and sorting is parallel.
type hashSet struct{ partitions [256][]uint64 }

// AddHash appends hash. It must not be called after SortHashes.
func (s *hashSet) AddHash(hash uint64) { s.partitions[hash>>56] = append(s.partitions[hash>>56], hash) }

// SortHashes prepares ContainsHash, and returns the hashes that were added more than once.
func (s *hashSet) SortHashes() (repeated *hashSet, repeatCount int) {
	var group sync.WaitGroup
	for _, partition := range &s.partitions {
		group.Go(func() { slices.Sort(partition) })
	}
	group.Wait()
	repeated = &hashSet{}
	for _, partition := range &s.partitions {
		for index := 1; index < len(partition); index++ {
			if partition[index] == partition[index-1] {
				repeated.AddHash(partition[index])
				repeatCount++
			}
		}
	}
	return repeated, repeatCount
}

// ContainsHash reports whether hash is in the sorted set.
func (s *hashSet) ContainsHash(hash uint64) bool {
	_, found := slices.BinarySearch(s.partitions[hash>>56], hash)
	return found
}
