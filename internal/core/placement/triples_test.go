package placement

import (
	"fmt"
	"testing"
)

func TestEveryNodeSharesAllShardsWithTwoPeersOfOtherZones(t *testing.T) {
	for _, nodeCount := range []int{9, 15, 300} {
		nodes := make([]Node, nodeCount)
		for index := range nodes {
			nodes[index] = Node{Name: fmt.Sprint("n", index), Address: fmt.Sprintf("host%d:7400", index), Zone: fmt.Sprint(index % 3)}
		}
		m, err := NewMap(Config{}, nodes)
		if err != nil {
			t.Fatal(err)
		}
		for _, node := range m.Nodes {
			zones := map[string]bool{node.Zone: true}
			for id, affinity := range m.ComputeAffinities(node.ID) {
				if affinity == 1000 {
					zones[m.FindNode(id).Zone] = true
				}
			}
			if len(zones) != 3 {
				t.Errorf("%d nodes: the triple of %s spans zones %v, expected 3", nodeCount, node.Name, zones)
			}
		}
	}
}
