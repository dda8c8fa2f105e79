package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func TestWeakNodesOfAMixedCellLeadNothing(t *testing.T) {
	for _, test := range []struct{ capacities, expectedLeading []int }{
		{[]int{1, 1, 1, 3, 3, 3, 7, 7, 7}, []int{7}},
		// Without the nodes of capacity 3, the others would get 71% more requests.
		{[]int{1, 1, 1, 3, 3, 3, 3, 7, 7, 7}, []int{3, 7}},
		{[]int{1, 1, 1, 1, 1, 1, 3, 3, 3}, []int{1, 3}},
		{[]int{4, 4, 4, 8, 8, 8, 8, 8, 8}, []int{4, 8}},
		// Two nodes must not lead a whole cell.
		{[]int{1, 1, 1, 1, 1, 7, 7}, []int{1, 7}},
	} {
		t.Run(fmt.Sprint(test.capacities), func(t *testing.T) {
			nodes := buildNodes(1, len(test.capacities), 3)
			for index, capacity := range test.capacities {
				nodes[index].Capacity = capacity
			}
			m := requireMap(t)(NewMap(Config{}, nodes))
			checkInvariants(t, m)
			leading := map[int]bool{}
			for _, shard := range m.Shards {
				leading[m.FindNode(shard.Members[0]).Capacity] = true
			}
			if actual := slices.Sorted(maps.Keys(leading)); !slices.Equal(actual, test.expectedLeading) {
				t.Errorf("the preferred leaders have the capacities %v, expected %v", actual, test.expectedLeading)
			}
			if _, leaderRatio := computeImbalance(m); leaderRatio > 1.65 {
				t.Errorf("a node leads %.2f times its share by capacity, expected at most 1.65", leaderRatio)
			}
		})
	}
}
