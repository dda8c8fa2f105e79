package placement

// A node that leads any shard runs rounds, and their frames, flushes and wake-ups cost it and two of its peers
// far more than the requests in them. So the weak nodes of a mixed cell lead nothing, and only follow in
// large batches. The planner still gives them shards if the others are busy. See journal/small-machine-costs.md.

import "slices"

// The weak nodes have at most maxWeakEighths of a cell's capacity, which raises the others' requests by up to 60%.
const maxWeakEighths = 3

// ComputeMinStrongCapacity returns the capacity below which a node is weak among nodes of these capacities, which must not be
// empty. A weak node has less than half the capacity of the third strongest, so the strong ones can form a quorum.
func ComputeMinStrongCapacity(capacities []int) int {
	capacities = slices.Sorted(slices.Values(capacities))
	totalCapacity := 0
	for _, capacity := range capacities {
		totalCapacity += capacity
	}
	thirdStrongest, weakCapacity := capacities[max(len(capacities)-tripleSize, 0)], 0
	for _, capacity := range capacities {
		weakCapacity += capacity
		if 2*capacity >= thirdStrongest || 8*weakCapacity > maxWeakEighths*totalCapacity {
			return capacity
		}
	}
	return 0
}
