package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
)

// membershipCase is one operator's command on a settled cluster.
type membershipCase struct {
	replicaCount int
	// zones has one letter for each initial node, and addedZones for each node that the command adds.
	zones, addedZones string
	// The first limitedCount nodes are full.
	limitedCount int
	// dead and drained are node names, or empty.
	dead, drained string
	// secondDead is another dead node's name, or empty.
	secondDead string
	// machines has one letter for each initial and added node, or is empty.
	machines string
	// cellSize and shardCount are zero for the defaults.
	cellSize, shardCount int
	// advertisesAddresses makes each added node commit another address during the moves.
	advertisesAddresses bool
}

func (m membershipCase) run(c *cluster) {
	s := buildProductionScenario(len(m.zones)+len(m.addedZones), m.replicaCount, cmp.Or(m.shardCount, 6))
	s.settings.CellSize, s.machines = m.cellSize, m.machines
	s.spareCount, s.zones = len(m.addedZones), m.zones+m.addedZones
	s.clientCount, s.keyCount, s.readPercent, s.requestInterval = 1, 6, 60, 100*millisecond
	c.start(s)
	c.runFor(time.Second)
	var added []placement.Node
	for _, n := range c.nodes {
		switch p := n.process; {
		case n.index >= len(m.zones):
			added = append(added, n.describe())
		case m.isDead(n):
			n.stop(powerLoss)
		case n.index < m.limitedCount:
			p.post(func() { p.engine.SetResourceLimit("simulated disk limit") })
		}
	}
	c.runFor(settlingTime)
	next, err := c.clusterMap, error(nil)
	if len(added) > 0 {
		next, err = next.AddNodes(added...)
	}
	if m.drained != "" && err == nil {
		next, err = next.DrainNode(m.drained)
	}
	requireNoError("change the map", err)
	c.publishMap(next)
	for index := 0; m.advertisesAddresses && index < len(added); index++ {
		c.schedule(time.Duration(index+1)*300*millisecond, func() {
			moved, err := c.clusterMap.MoveNode(added[index].Name, added[index].Name+".example:1")
			requireNoError("change an address", err)
			c.publishMap(moved)
		})
	}
	var initialMargins []int
	for _, shard := range c.shards {
		initialMargins = append(initialMargins, m.measureMargin(c, shard))
	}
	c.runUntil(90*time.Second, func() (remaining string) {
		for id, shard := range c.shards {
			config := shard.getLastCommitted().config
			if margin := m.measureMargin(c, shard); margin < initialMargins[id] {
				failf("shard %d has the margin %d after %q, expected at least %d: %s", id, margin, config.Reason, initialMargins[id], c.formatMembers(shard))
			}
			// A drain may wait for a faulty successor if no other node keeps the spread, and the command then names it.
			isBlocked := slices.ContainsFunc(next.Shards[id].Members, func(node quorum.NodeID) bool {
				return config.Table.FindMember(node) < 0 && !m.isUsable(c.findNode(node))
			})
			isMoving := len(config.Table.Members) != m.replicaCount || !isBlocked && config.Table.FindMember(placement.DeriveNodeID(m.drained)) >= 0
			for _, node := range added {
				id := placement.DeriveNodeID(node.Name)
				isMoving = isMoving || slices.Contains(next.Shards[shard.id].Members, id) && config.Table.FindMember(id) < 0
			}
			// A faulty intended member delays no other.
			isMoving = isMoving || m.limitedCount == 0 && slices.ContainsFunc(next.Shards[id].Members, func(node quorum.NodeID) bool {
				return config.Table.FindMember(node) < 0 && m.isUsable(c.findNode(node))
			})
			if isMoving {
				remaining += fmt.Sprintf("shard %d is moving: %s; ", id, c.formatMembers(shard))
			}
		}
		return remaining
	})
	c.checkLinearizability()
}

func (c *cluster) publishMap(next *placement.Map) {
	c.clusterMap = next
	for _, n := range c.nodes {
		n.adoptMap(next)
	}
}

func (m membershipCase) isDead(n *node) bool { return n.name == m.dead || n.name == m.secondDead }

func (m membershipCase) isUsable(n *node) bool { return !m.isDead(n) && n.index >= m.limitedCount }

// measureMargin returns how many voters that accept writes can fail, or -1 if they are too few.
func (m membershipCase) measureMargin(c *cluster, shard *shardOracle) int {
	table := shard.getLastCommitted().config.Table
	table.Members = slices.Clone(table.Members)
	for index, member := range table.Members {
		if !m.isUsable(c.findNode(member.Node)) {
			table.Members[index].Votes = 0
		}
	}
	return planner.ComputeFailureMargin(table)
}

func (c *cluster) formatMembers(shard *shardOracle) (text string) {
	for _, member := range shard.getLastCommitted().config.Table.Members {
		n := c.findNode(member.Node)
		text += fmt.Sprintf("%s/%c=%d ", n.name, c.zones[n.index], member.Votes)
	}
	text += "intended:"
	for _, id := range c.clusterMap.Shards[shard.id].Members {
		text += " " + c.findNode(id).name
	}
	return text
}

// drawMembershipCase leaves enough nodes that are neither dead, full nor drained for every replica.
func drawMembershipCase(c *cluster) membershipCase {
	drawZones := func(count int) (zones string) {
		zoneCount, isEven := 1+c.random.IntN(4), c.drawPercent(50)
		for index := range count {
			if !isEven {
				index = c.random.IntN(zoneCount)
			}
			zones += string(rune('a' + index%zoneCount))
		}
		return zones
	}
	m := membershipCase{replicaCount: 5 + c.random.IntN(3)}
	m.zones = drawZones(m.replicaCount + c.random.IntN(3))
	m.limitedCount = pick(c.random, 0, 0, 1, 3, len(m.zones))
	unusableCount := m.limitedCount
	for _, name := range []*string{&m.dead, &m.drained} {
		if c.drawPercent(40) {
			*name, unusableCount = fmt.Sprint("n", c.random.IntN(len(m.zones))), unusableCount+1
		}
	}
	minAddedCount := max(m.replicaCount-max(len(m.zones)-unusableCount, 0), 0)
	if m.drained == "" {
		minAddedCount = max(minAddedCount, 1)
	}
	m.addedZones = drawZones(minAddedCount + c.random.IntN(3))
	return m
}

// drawCellsCase has two or three cells, up to two dead nodes, and machine labels that may occur in several zones.
func drawCellsCase(c *cluster) membershipCase {
	m := membershipCase{replicaCount: 5 + c.random.IntN(3), cellSize: placement.MinCellSize, shardCount: 16, advertisesAddresses: c.drawPercent(50)}
	nodeCount, addedCount, zoneCount, machineCount := pick(c.random, 9, 16, 17), 1+c.random.IntN(7), pick(c.random, 1, 3, 3), pick(c.random, 0, 3, 4)
	var zones string
	for index := range nodeCount + addedCount {
		if zones += string(rune('a' + index%zoneCount)); machineCount > 0 {
			m.machines += string(rune('p' + index/zoneCount%machineCount))
		}
	}
	m.zones, m.addedZones = zones[:nodeCount], zones[nodeCount:]
	for _, name := range []*string{&m.dead, &m.secondDead, &m.drained} {
		if c.drawPercent(70) {
			*name = fmt.Sprint("n", c.random.IntN(nodeCount))
		}
	}
	return m
}

func TestMembershipCommandsConvergeAndKeepTheMargin(t *testing.T) {
	cases := []membershipCase{
		{replicaCount: 6, zones: "ababab", addedZones: "ccc"},
		{replicaCount: 6, zones: "aaaaaaa", addedZones: "aaaaaaa", limitedCount: 7},
		{replicaCount: 6, zones: "aaaaaaa", addedZones: "a", dead: "n0", drained: "n1"},
		{replicaCount: 6, zones: "abcabcabc", machines: "pppqqqrrr", drained: "n8"},
	}
	for seed := range uint64(40) {
		cases = append(cases, drawMembershipCase(newCluster(seed, nil)))
	}
	for seed := range uint64(60) {
		cases = append(cases, drawCellsCase(newCluster(seed, nil)))
	}
	for _, test := range cases {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			c := newCluster(1, nil)
			if err := c.catchViolation(func() { test.run(c) }); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// Each new leader of a shard needs one join to learn that a node of another cell is dead.
func TestDeadNodeOfAnotherCellDoesNotJoinRepeatedly(t *testing.T) {
	t.Parallel()
	c, test := newCluster(1, nil), membershipCase{replicaCount: 5, zones: "aaaaaaaaaaaaaaaaa", addedZones: "aaaaa", dead: "n3", cellSize: 8, shardCount: 24}
	if err := c.catchViolation(func() {
		test.run(c)
		isAbsent, joinCounts := make([]bool, len(c.shards)), make([]int, len(c.shards))
		for end := c.now + 100*time.Second; c.now < end; c.runFor(100 * millisecond) {
			for id, shard := range c.shards {
				isMember := shard.getLastCommitted().config.Table.FindMember(placement.DeriveNodeID(test.dead)) >= 0
				if isMember && isAbsent[id] {
					joinCounts[id]++
				}
				isAbsent[id] = !isMember
			}
		}
		if slices.Max(joinCounts) > 1 {
			failf("the dead node joined the shards %v times, expected at most once each", joinCounts)
		}
	}); err != nil {
		t.Fatal(err)
	}
}
