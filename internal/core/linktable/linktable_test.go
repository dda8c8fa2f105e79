package linktable_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/linktable"
	"bunting.example/wqkv/internal/core/quorum"
)

func TestTableMatchesMap(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var table linktable.Table[int]
		expected := map[quorum.ShardID]int{}
		// A rising bound turns an array into a sparse table again.
		for step, bound := 1, uint32(1); step < 400; step++ {
			if random.IntN(40) == 0 {
				bound += random.Uint32N(1 << (seed % 12))
			}
			peer := quorum.ShardID(random.Uint32N(bound))
			found := table.FindEnd(peer)
			if (found == nil) != (expected[peer] == 0) || found != nil && *found != expected[peer] {
				t.Fatalf("seed %d: peer %d has %v, expected %d", seed, peer, found, expected[peer])
			}
			if random.IntN(2) == 0 {
				*table.FindOrAddEnd(peer, 0) += step
				expected[peer] += step
			}
		}
		var peers []quorum.ShardID
		for peer := range table.IterateEnds {
			peers = append(peers, peer)
		}
		if !slices.Equal(peers, slices.Sorted(maps.Keys(expected))) || table.Len() != len(expected) {
			t.Fatalf("seed %d: the table has %d ends with the peers %v, expected those of %v", seed, table.Len(), peers, expected)
		}
	}
}

func TestMemoryFollowsUsedLinks(t *testing.T) {
	const shardCount, slotBytes = 2400, 16
	var table linktable.Table[int64]
	for count, peer := range rand.New(rand.NewPCG(1, 2)).Perm(shardCount) {
		table.FindOrAddEnd(quorum.ShardID(peer+1), 0)
		limitBytes := int64(slotBytes * min(2*(count+1), shardCount*9/8+1))
		if table.CountMemoryBytes() > limitBytes {
			t.Fatalf("%d ends take %d bytes, expected at most %d", count+1, table.CountMemoryBytes(), limitBytes)
		}
	}
}
