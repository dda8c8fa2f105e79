package kv

import (
	"math/rand/v2"
	"testing"
)

func TestTransferIndexMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var index transferIndex
	expected := map[identity]*Transfer{}
	// Phases of growth alternate with phases that empty the index. Three identities share each hash.
	for step := range 200_000 {
		id, isGrowing := identity{hash: random.Uint64N(700) * 3, check: random.Uint32N(3)}, step/50_000%2 == 0
		if found := index.findTransfer(id); found != expected[id] || index.count != len(expected) {
			t.Fatalf("step %d: found %p among %d, expected %p among %d", step, found, index.count, expected[id], len(expected))
		} else if found != nil {
			index.removeTransfer(found)
			delete(expected, id)
		} else if isGrowing {
			expected[id] = &Transfer{debit: debit{requestDigest: requestDigest{identity: id}}}
			index.addTransfer(expected[id])
		}
	}
	if len(index.buckets) != maxIdleIndexBuckets {
		t.Errorf("the empty index has %d buckets, expected %d", len(index.buckets), maxIdleIndexBuckets)
	}
}
