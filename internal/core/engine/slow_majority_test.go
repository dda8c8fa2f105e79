package engine_test

import (
	"testing"
	"time"
)

const slowFlushDelay = 800 * time.Millisecond

func TestSlowDiskEndsLeadershipOnlyBesideFastQuorum(t *testing.T) {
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
