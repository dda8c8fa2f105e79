package hashindex_test

import (
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/base/hashindex"
)

func TestIndexMatchesMap(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		keyCount := 1 + random.IntN(1500)
		// Few distinct hashes give long runs, equal hashes and runs that wrap around.
		hashes := make([]uint64, keyCount)
		for key := range hashes {
			hashes[key] = -random.Uint64N(uint64(1 + keyCount*int(seed%4)))
		}
		var index hashindex.Index[int]
		expected := map[int]*int{}
		for step := range 6 * keyCount {
			key := random.IntN(keyCount)
			found := index.Find(hashes[key], func(item *int) bool { return *item == key })
			if found != expected[key] || index.Len() != len(expected) {
				t.Fatalf("seed %d: key %d has %p among %d items, expected %p among %d", seed, key, found, index.Len(), expected[key], len(expected))
			}
			if index.Remove(hashes[key], new(key)) {
				t.Fatalf("seed %d: an item that was never added was removed", seed)
			}
			if found != nil && index.Remove(hashes[key], found) {
				delete(expected, key)
			} else if step < 2*keyCount {
				expected[key] = &key
				index.Add(hashes[key], &key)
			}
		}
	}
}

func TestEmptiedIndexReleasesMemory(t *testing.T) {
	var index hashindex.Index[int]
	items := make([]int, 50_000)
	for position := range items {
		index.Add(uint64(position)*0x9e3779b97f4a7c15, &items[position])
	}
	for position := range items {
		if !index.Remove(uint64(position)*0x9e3779b97f4a7c15, &items[position]) {
			t.Fatalf("item %d is missing", position)
		}
	}
	if index.CountMemoryBytes() > 8<<10 {
		t.Errorf("the empty index takes %d bytes, expected at most 8 KiB", index.CountMemoryBytes())
	}
}
