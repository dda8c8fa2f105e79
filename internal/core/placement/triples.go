package placement

// A leader asks two other replicas in each round, and a frame costs far more than the messages
// in it. If all the shards that a node leads include the same two peers, and those choose it
// in turn, each of the three sends two frames per iteration whatever the size of the cell.
// Triples only break ties in placement, so they cause no move. See journal/small-machines.md.

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"bunting.example/wqkv/internal/core/quorum"
)

const tripleSize = 3

// groupTriples divides the indexes of nodes into triples of different zones and similar capacity.
func groupTriples(nodes []*Node) [][]int {
	indexes, zoneRanks, zoneCounts := make([]int, len(nodes)), make([]int, len(nodes)), map[string]int{}
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(nodes[b].Capacity, nodes[a].Capacity) })
	for _, index := range indexes {
		zoneRanks[index] = zoneCounts[nodes[index].Zone]
		zoneCounts[nodes[index].Zone]++
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(zoneRanks[a], zoneRanks[b]) })
	return slices.Collect(slices.Chunk(indexes, tripleSize))
}

// shuffleTriples returns all nodes in a pseudorandom order that depends on shard and keeps each triple together.
func shuffleTriples(triples [][]int, shard quorum.ShardID) []int {
	var order []int
	for _, index := range rand.New(rand.NewPCG(uint64(shard), 0)).Perm(len(triples)) {
		order = append(order, triples[index]...)
	}
	return order
}

// ComputeAffinities scores each node that shares a shard with self by the similarity (Jaccard index, in
// thousandths) of their sets of shards. The score is symmetric, and highest within a triple.
func (m *Map) ComputeAffinities(self quorum.NodeID) map[quorum.NodeID]int {
	affinities, replicaCounts := map[quorum.NodeID]int{}, map[quorum.NodeID]int{}
	for _, shard := range m.Shards {
		isShared := slices.Contains(shard.Members, self)
		for _, id := range shard.Members {
			replicaCounts[id]++
			if isShared && id != self {
				affinities[id]++
			}
		}
	}
	for id, sharedCount := range affinities {
		affinities[id] = 1000 * sharedCount / (replicaCounts[self] + replicaCounts[id] - sharedCount)
	}
	return affinities
}
