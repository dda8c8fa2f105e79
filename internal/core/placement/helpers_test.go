package placement

import (
	"fmt"
	"slices"

	"bunting.example/wqkv/internal/core/quorum"
)

// testReporter is the part of testing.TB that rapid.T also implements.
type testReporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func buildNode(number, zoneCount int) Node {
	return Node{Name: fmt.Sprintf("n%d", number), Address: fmt.Sprintf("127.0.0.1:%d", 7000+number), Zone: fmt.Sprintf("z%d", number%zoneCount)}
}

func buildNodes(first, last, zoneCount int) []Node {
	var nodes []Node
	for number := first; number <= last; number++ {
		nodes = append(nodes, buildNode(number, zoneCount))
	}
	return nodes
}

func requireMap(t testReporter) func(*Map, error) *Map {
	return func(m *Map, err error) *Map {
		t.Helper()
		if err != nil {
			t.Fatalf("unexpected error: %v", err)
		}
		return m
	}
}

func countMoves(before, after *Map) int {
	moveCount := 0
	for index, shard := range after.Shards {
		for _, id := range shard.Members {
			if !slices.Contains(before.Shards[index].Members, id) {
				moveCount++
			}
		}
	}
	return moveCount
}

// computeImbalance returns the highest ratio of a node's load to its share by capacity.
func computeImbalance(m *Map) (replicaRatio, leaderRatio float64) {
	replicaCounts, leaderCounts := map[quorum.NodeID]float64{}, map[quorum.NodeID]float64{}
	for _, shard := range m.Shards {
		leaderCounts[shard.Members[0]]++
		for _, id := range shard.Members {
			replicaCounts[id]++
		}
	}
	totalCapacity := 0
	for _, node := range m.listActiveNodes() {
		totalCapacity += node.Capacity
	}
	for _, node := range m.listActiveNodes() {
		leaderShare := float64(len(m.Shards)*node.Capacity) / float64(totalCapacity)
		replicaRatio = max(replicaRatio, replicaCounts[node.ID]/leaderShare/float64(m.ReplicaCount))
		leaderRatio = max(leaderRatio, leaderCounts[node.ID]/leaderShare)
	}
	return replicaRatio, leaderRatio
}
