package placement

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
	_ "bunting.example/wqkv/internal/testsupport/rapidseed"
)

// checkInvariants verifies that each shard has ReplicaCount distinct active members in one cell,
// and that no other node of that cell would spread them better over zones or machines.
func checkInvariants(t testReporter, m *Map) {
	t.Helper()
	cells := map[int][]*Node{}
	for _, node := range m.listActiveNodes() {
		cells[node.Cell] = append(cells[node.Cell], node)
	}
	minSize, maxSize := m.computeCellLimits()
	for index, nodes := range cells {
		if len(nodes) > max(maxSize, 2*minSize-1) || len(cells) > 1 && len(nodes) < minSize {
			t.Fatalf("cell %d has %d nodes, expected %d to %d", index, len(nodes), minSize, maxSize)
		}
	}
	for shardID, shard := range m.Shards {
		if len(slices.Compact(slices.Sorted(slices.Values(shard.Members)))) != m.ReplicaCount || len(shard.Members) != m.ReplicaCount {
			t.Fatalf("shard %d has members %v, expected %d distinct nodes", shardID, shard.Members, m.ReplicaCount)
		}
		cellIndex := m.FindNode(shard.Members[0]).Cell
		zoneCounts, machineCounts := map[string]int{}, map[string]int{}
		for _, id := range shard.Members {
			node := m.FindNode(id)
			if node.State != Active || node.Cell != cellIndex {
				t.Fatalf("shard %d in cell %d has member %+v", shardID, cellIndex, node)
			}
			zoneCounts[node.Zone]++
			if node.Machine != "" {
				machineCounts[node.Machine]++
			}
		}
		for _, other := range cells[cellIndex] {
			if slices.Contains(shard.Members, other.ID) {
				continue
			}
			for _, id := range shard.Members {
				member := m.FindNode(id)
				zoneExcess := zoneCounts[member.Zone] - zoneCounts[other.Zone]
				sharesMachine := machineCounts[member.Machine]-machineCounts[other.Machine] > 1
				if zoneExcess > 1 || sharesMachine && (member.Zone == other.Zone || zoneExcess == 1) {
					t.Fatalf("shard %d uses %+v although %+v is available", shardID, member, other)
				}
			}
		}
	}
}

func TestRandomMembershipChangesKeepInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(1, 5).Draw(t, "zoneCount")
		machineCount := rapid.IntRange(0, 10).Draw(t, "machineCount")
		nodeCount := 0
		drawNodes := func(count int) []Node {
			nodes := buildNodes(nodeCount+1, nodeCount+count, zoneCount)
			nodeCount += count
			for index := range nodes {
				nodes[index].Capacity = rapid.IntRange(1, 4).Draw(t, "capacity")
				if machineCount > 0 {
					nodes[index].Machine = fmt.Sprint(nodes[index].Zone, "-", rapid.IntRange(1, machineCount).Draw(t, "machine"))
				}
			}
			return nodes
		}
		config := Config{ShardCount: rapid.IntRange(1, 100).Draw(t, "shardCount"), Settings: Settings{
			ReplicaCount: rapid.IntRange(5, 7).Draw(t, "replicaCount"), CellSize: rapid.IntRange(8, 16).Draw(t, "cellSize")}}
		m := requireMap(t)(NewMap(config, drawNodes(rapid.IntRange(7, 50).Draw(t, "nodeCount"))))
		checkInvariants(t, m)
		for range 25 {
			encoded, active := m.Encode(), m.listActiveNodes()
			name := rapid.SampledFrom(active).Draw(t, "node").Name
			var change func() (*Map, error)
			switch operation := rapid.IntRange(0, 7).Draw(t, "operation"); {
			case operation == 7 || len(active) == m.ReplicaCount:
				nodes := drawNodes(rapid.IntRange(1, 12).Draw(t, "addCount"))
				change = func() (*Map, error) { return m.AddNodes(nodes...) }
			case operation == 6:
				replacement := drawNodes(1)[0]
				change = func() (*Map, error) { return m.ReplaceNode(name, replacement) }
			case operation%2 == 0:
				change = func() (*Map, error) { return m.DrainNode(name) }
			default:
				change = func() (*Map, error) { return m.RemoveNode(name) }
			}
			next := requireMap(t)(change())
			if !bytes.Equal(next.Encode(), requireMap(t)(change()).Encode()) {
				t.Fatalf("the same change gave two different maps")
			}
			if !bytes.Equal(m.Encode(), encoded) || next.Version != m.Version+1 {
				t.Fatalf("the change modified version %d or returned version %d", m.Version, next.Version)
			}
			for index, shard := range next.Shards {
				for _, id := range m.Shards[index].Members {
					if slices.Contains(shard.Members, id) == slices.Contains(shard.Previous, id) {
						t.Fatalf("shard %d: earlier member %d must be in exactly one of %+v", index, id, shard)
					}
				}
			}
			checkInvariants(t, next)
			m = requireMap(t)(Decode(next.Encode()))
		}
	})
}

func TestGrowthFromSevenToFortyTwoNodes(t *testing.T) {
	for _, zoneCount := range []int{1, 3} {
		for _, step := range []int{1, 7, 35} {
			m := requireMap(t)(NewMap(Config{}, buildNodes(1, 7, zoneCount)))
			moveCount, minMoveCount := 0, 0
			for last := 7 + step; last <= 42; last += step {
				next := requireMap(t)(m.AddNodes(buildNodes(last-step+1, last, zoneCount)...))
				checkInvariants(t, next)
				moveCount += countMoves(m, next)
				minMoveCount += len(m.Shards) * m.ReplicaCount * step / last // the share of the new nodes
				m = next
			}
			replicaRatio, leaderRatio := computeImbalance(m)
			if len(m.listCellMembers()) != 3 || replicaRatio > 1.1 || leaderRatio > 1.35 || moveCount > 2*minMoveCount {
				t.Errorf("zones %d, step %d: %d cells, replica ratio %.2f, leader ratio %.2f, %d moves against a minimum of %d",
					zoneCount, step, len(m.listCellMembers()), replicaRatio, leaderRatio, moveCount, minMoveCount)
			}
		}
	}
}

func TestLargeClusterSpreadsByZoneMachineAndCapacity(t *testing.T) {
	nodes := buildNodes(1, 1000, 3)
	for index := range nodes {
		nodes[index].Machine = fmt.Sprint(nodes[index].Zone, "-", index/12)
		nodes[index].Capacity = 1 << (index / 12 % 3)
	}
	m := requireMap(t)(NewMap(Config{}, nodes))
	checkInvariants(t, m)
	for shardID, shard := range m.Shards {
		zoneCounts, machines := map[string]int{}, map[string]bool{}
		for _, id := range shard.Members {
			zoneCounts[m.FindNode(id).Zone]++
			machines[m.FindNode(id).Machine] = true
		}
		if !slices.Equal(slices.Collect(maps.Values(zoneCounts)), []int{2, 2, 2}) || len(machines) != 6 {
			t.Fatalf("shard %d has zone counts %v on %d machines", shardID, zoneCounts, len(machines))
		}
	}
	if replicaRatio, leaderRatio := computeImbalance(m); m.CountDataShards() != 8000 || replicaRatio > 1.2 || leaderRatio > 1.25 {
		t.Errorf("%d shards, replica ratio %.2f, leader ratio %.2f", m.CountDataShards(), replicaRatio, leaderRatio)
	}
}

func TestReplaceMovesOnlyTheReplacedReplicas(t *testing.T) {
	m := requireMap(t)(NewMap(Config{}, buildNodes(1, 42, 3)))
	replacement := buildNode(43, 3)
	replacement.Address = m.FindNodeByName("n1").Address
	next := requireMap(t)(m.ReplaceNode("n1", replacement))
	for index, shard := range m.Shards {
		expected := slices.Clone(shard.Members)
		if member := slices.Index(expected, DeriveNodeID("n1")); member >= 0 {
			expected[member] = DeriveNodeID("n43")
		}
		if !slices.Equal(next.Shards[index].Members, expected) {
			t.Fatalf("shard %d has members %v, expected %v", index, next.Shards[index].Members, expected)
		}
	}
}

func TestReusedNameGetsNewIDEachTime(t *testing.T) {
	m := requireMap(t)(NewMap(Config{}, buildNodes(1, 7, 1)))
	earlierIDs := []quorum.NodeID{m.FindNodeByName("n7").ID}
	for range 3 {
		m = requireMap(t)(requireMap(t)(m.RemoveNode("n7")).AddNodes(buildNode(7, 1)))
		m = requireMap(t)(Decode(m.Encode()))
		added := m.FindNodeByName("n7")
		isInUse := func(id quorum.NodeID) bool { return m.FindNode(id).State != Removed }
		if added.State != Active || slices.ContainsFunc(earlierIDs, isInUse) {
			t.Fatalf("n7 is %+v, expected an active node with an ID other than %v, which stay removed", added, earlierIDs)
		}
		if _, err := m.AddNodes(Node{Name: "n7", Address: "localhost:1"}); err == nil {
			t.Fatal("a second active node called n7 was added")
		}
		earlierIDs = append(earlierIDs, added.ID)
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	m := requireMap(t)(requireMap(t)(NewMap(Config{}, buildNodes(1, 7, 1))).RemoveNode("n7"))
	older := requireMap(t)(requireMap(t)(NewMap(Config{ProtocolVersion: protocol.Version4}, buildNodes(1, 7, 1))).RemoveNode("n7"))
	getError := func(_ *Map, err error) error { return err }
	for _, testCase := range []struct {
		err      error
		expected string
	}{
		{getError(m.DrainNode("n1")), "would have 5 active nodes"},
		{getError(m.RemoveNode("n1")), "would have 5 active nodes"},
		{getError(m.RemoveNode("n7")), "already removed"},
		{getError(m.DrainNode("n9")), "not in the cluster"},
		{getError(older.AddNodes(buildNode(7, 1))), "only after the upgrade"},
		{getError(m.ReplaceNode("n1", buildNode(1, 1))), "has the same name"},
		{getError(m.AddNodes(buildNode(1, 1))), "already in use"},
		{getError(m.AddNodes(Node{Name: "n8", Address: "127.0.0.1:7001"})), `in use by node "n1"`},
		{getError(m.AddNodes(Node{Name: "n8", Address: "localhost"})), "expected host:port"},
		{getError(m.AddNodes(Node{Name: "a,b", Address: "localhost:1"})), "is invalid"},
		{getError(m.AddNodes(Node{Name: "n8", Address: "localhost:1", Capacity: -1})), "capacity"},
		{getError(NewMap(Config{}, buildNodes(1, 5, 1))), "need at least 6"},
		{getError(NewMap(Config{ShardCount: -1}, buildNodes(1, 7, 1))), "shard count"},
		{getError(NewMap(Config{Settings: Settings{ReplicaCount: 4}}, buildNodes(1, 7, 1))), "replica count"},
		{getError(NewMap(Config{Settings: Settings{MinWriteCopies: 6}}, buildNodes(1, 7, 1))), "min_write_copies"},
		{getError(NewMap(Config{Settings: Settings{FailureMargin: 3}}, buildNodes(1, 7, 1))), "failure_margin"},
	} {
		if testCase.err == nil || !strings.Contains(testCase.err.Error(), testCase.expected) {
			t.Errorf("error is %v, expected it to contain %q", testCase.err, testCase.expected)
		}
	}
}

func TestPeersAreSymmetricBoundedAndConnected(t *testing.T) {
	for _, nodeCount := range []int{8, 19, 42, 300, 1000} {
		m := requireMap(t)(NewMap(Config{ShardCount: 16}, buildNodes(1, nodeCount, 3)))
		m = requireMap(t)(requireMap(t)(m.DrainNode("n2")).RemoveNode("n3"))
		peers := map[quorum.NodeID][]quorum.NodeID{}
		for _, node := range m.Nodes {
			peers[node.ID] = m.ListPeers(node.ID)
		}
		for id, list := range peers {
			for _, peer := range list {
				if peer == id || !slices.Contains(peers[peer], id) || len(list) > 20 {
					t.Fatalf("%d nodes: node %d has peers %v, and node %d has %v", nodeCount, id, list, peer, peers[peer])
				}
			}
		}
		distances := map[quorum.NodeID]int{m.Nodes[0].ID: 0}
		for queue := []quorum.NodeID{m.Nodes[0].ID}; len(queue) > 0; queue = queue[1:] {
			for _, peer := range peers[queue[0]] {
				if _, found := distances[peer]; !found {
					distances[peer] = distances[queue[0]] + 1
					queue = append(queue, peer)
				}
			}
		}
		if maxDistance := slices.Max(slices.Collect(maps.Values(distances))); len(distances) != nodeCount-1 || maxDistance > 7 {
			t.Errorf("%d nodes: %d are reachable within %d links", nodeCount, len(distances), maxDistance)
		}
	}
}

func BenchmarkNewMapOf1000Nodes(b *testing.B) {
	nodes := buildNodes(1, 1000, 3)
	for b.Loop() {
		requireMap(b)(NewMap(Config{}, nodes))
	}
}
