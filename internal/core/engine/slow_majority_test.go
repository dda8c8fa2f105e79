package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

const slowFlushDelay = 800 * time.Millisecond

func TestSlowDiskEndsLeadershipOnlyBesideFastQuorum(t *testing.T) {
	t.Parallel()
	for slowCount, expected := range map[int]bool{1: false, 2: false, 3: true} {
		c := startCluster(t, enablePlanner)
		for _, id := range allNodes[:slowCount] {
			c.nodes[id].flushDelay = slowFlushDelay
		}
		for range 100 {
			c.Submit(1, c.BuildPut("new"))
			c.Advance(50 * time.Millisecond)
		}
		if c.getStatus(1).IsLeader != expected {
			t.Errorf("IsLeader of node 1 is %t with %d slow disks, expected %t", !expected, slowCount, expected)
		}
	}
}

// Nodes 2 and 3 campaign and reach the leader, but no other voter. The leader would step down by itself after 1 s.
func TestLeaderOutlastsPreVoteThatElectsNobody(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enablePlanner)
	c.Put(1, "old")
	c.Partition(4, 5)
	c.IsCut[1][2], c.IsCut[1][3] = true, true
	if c.Advance(800 * time.Millisecond); !c.getStatus(1).IsLeader {
		t.Fatal("node 1 has stepped down after 800 ms, expected it to lead until the term rises")
	}
}

func TestReadInFlightOutlastsBriefLossOfQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Put(1, "old")
	c.Advance(settleDelay)
	for _, from := range allNodes {
		for _, to := range allNodes {
			c.IsCut[from][to] = from != to
		}
	}
	read := c.Submit(1, scripted.BuildGet())
	c.Advance(600 * time.Millisecond)
	c.Heal()
	c.ExpectStatus(read, command.StatusOK)
}
