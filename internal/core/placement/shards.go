package placement

import (
	"cmp"
	"slices"

	"bunting.example/wqkv/internal/core/quorum"
)

// assignShards returns the shards of each cell, in proportion to its usable capacity.
// A shard goes to the cell that has most of its members, as far as quotas allow.
func assignShards(m *Map, cells []*cell) [][]quorum.ShardID {
	overlaps := make([][]uint8, len(m.Shards)) // members of the shard in each cell
	currentCounts := make([]int, len(cells))
	for shardID, shard := range m.Shards {
		overlap := make([]uint8, len(cells))
		for _, id := range shard.Members {
			if node := m.FindNode(id); node.State == Active {
				overlap[node.Cell]++
			}
		}
		if count := slices.Max(overlap); count > 0 {
			currentCounts[slices.Index(overlap, count)]++
		}
		overlaps[shardID] = overlap
	}

	capacities := make([]int, len(cells))
	for index, c := range cells {
		capacities[index] = c.computeUsableCapacity(m.ReplicaCount)
	}
	quotas := computeQuotas(capacities, currentCounts, len(m.Shards))
	cellShards := make([][]quorum.ShardID, len(cells))
	assigned := make([]bool, len(m.Shards))
	for minOverlap := m.ReplicaCount; minOverlap >= 0; minOverlap-- {
		for shardID, overlap := range overlaps {
			if assigned[shardID] {
				continue
			}
			bestCell, maxVacancy := -1, 0
			for cellIndex, count := range overlap {
				if vacancy := quotas[cellIndex] - len(cellShards[cellIndex]); int(count) >= minOverlap && vacancy > maxVacancy {
					bestCell, maxVacancy = cellIndex, vacancy
				}
			}
			if bestCell >= 0 {
				cellShards[bestCell] = append(cellShards[bestCell], quorum.ShardID(shardID))
				assigned[shardID] = true
			}
		}
	}
	return cellShards
}

// computeQuotas rounds each cell's share of shardCount up or down. Cells that already have the
// larger count keep it, so that rounding alone moves no shard.
func computeQuotas(capacities, currentCounts []int, shardCount int) []int {
	totalCapacity := 0
	for _, capacity := range capacities {
		totalCapacity += capacity
	}
	quotas, priorities, order := make([]int, len(capacities)), make([]int, len(capacities)), make([]int, len(capacities))
	remainingCount := shardCount
	for index, capacity := range capacities {
		quotas[index], priorities[index] = shardCount*capacity/totalCapacity, shardCount*capacity%totalCapacity
		if priorities[index] > 0 && currentCounts[index] > quotas[index] {
			priorities[index] += totalCapacity
		}
		remainingCount -= quotas[index]
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(priorities[b], priorities[a]) })
	for _, index := range order[:remainingCount] {
		quotas[index]++
	}
	return quotas
}

// computeUsableCapacity returns the capacity of c, limited by its smallest zone: every zone contains
// the same number of a shard's replicas, whatever its capacity.
func (c *cell) computeUsableCapacity(replicaCount int) int {
	zoneCapacities := map[string]int{}
	for _, node := range c.nodes {
		zoneCapacities[node.Zone] += node.Capacity
	}
	usableCapacity := c.capacity
	if replicasPerZone := replicaCount / len(zoneCapacities); replicasPerZone > 0 {
		for _, capacity := range zoneCapacities {
			usableCapacity = min(usableCapacity, capacity*replicaCount/replicasPerZone)
		}
	}
	return usableCapacity
}
