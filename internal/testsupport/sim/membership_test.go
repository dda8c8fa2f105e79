package sim

import (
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
}

func (m membershipCase) run(c *cluster) {
	s := buildProductionScenario(len(m.zones)+len(m.addedZones), m.replicaCount, 6)
	s.spareCount, s.zones = len(m.addedZones), m.zones+m.addedZones
	s.clientCount, s.keyCount, s.readPercent, s.requestInterval = 1, 6, 60, 100*millisecond
	c.start(s)
	c.runFor(time.Second)
	var added []placement.Node
	for _, n := range c.nodes {
		switch p := n.process; {
		case n.index >= len(m.zones):
			added = append(added, n.describe())
		case n.name == m.dead:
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
	c.clusterMap = next
	for _, n := range c.nodes {
		n.adoptMap(next)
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
			if isMoving {
				remaining += fmt.Sprintf("shard %d is moving: %s; ", id, c.formatMembers(shard))
			}
		}
		return remaining
	})
	c.checkLinearizability()
}

func (m membershipCase) isUsable(n *node) bool { return n.name != m.dead && n.index >= m.limitedCount }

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

func TestMembershipCommandsConvergeAndKeepTheMargin(t *testing.T) {
	cases := []membershipCase{
		{replicaCount: 6, zones: "ababab", addedZones: "ccc"},
		{replicaCount: 6, zones: "aaaaaaa", addedZones: "aaaaaaa", limitedCount: 7},
		{replicaCount: 6, zones: "aaaaaaa", addedZones: "a", dead: "n0", drained: "n1"},
	}
	for seed := range uint64(40) {
		cases = append(cases, drawMembershipCase(newCluster(seed, nil)))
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
