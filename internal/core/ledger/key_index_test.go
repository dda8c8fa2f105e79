package ledger

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// TestKeyIndexAgreesWithMap adds items in random order, so that lists both take insertions and need a sort.
func TestKeyIndexAgreesWithMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var index KeyIndex[int]
	expected := map[Position]*int{}
	drawPosition := func() Position { return Position{1 + random.Uint64N(2000), random.Uint64N(3)} }
	for round := range 60 {
		for range 1000 {
			position := drawPosition()
			var replacement *int
			if random.IntN(100) < []int{90, 10}[round/30] {
				replacement = new(int)
			}
			if expected[position] != nil {
				index.ReplaceItem(7, position, expected[position], replacement)
			} else if replacement != nil {
				index.AddItem(7, position, replacement)
			}
			expected[position] = replacement
		}
		after := drawPosition()
		positions := slices.DeleteFunc(slices.SortedFunc(maps.Keys(expected), Position.Compare), func(p Position) bool {
			return expected[p] == nil || p.Compare(after) <= 0
		})
		for position, item := range index.IterateItems(7, after) {
			if len(positions) == 0 || position != positions[0] || item != expected[position] {
				t.Fatalf("round %d: the index has an unexpected item at %v", round, position)
			}
			positions = positions[1:]
		}
		if len(positions) > 0 {
			t.Fatalf("round %d: the index lacks %d items", round, len(positions))
		}
	}
}
