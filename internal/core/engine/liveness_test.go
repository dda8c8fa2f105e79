package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// PD issue 8204.
func TestVotesAndLeadershipLeaveNodeWithStalledDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enablePlanner)
	c.nodes[1].diskStalled = true
	c.Submit(1, c.BuildPut("during the stall"))
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.WaitUntil("node 1 has no votes", func() bool { return c.getStatus(leader).Table.GetVotes(1) == 0 })
	c.Advance(settleDelay)
	c.Put(c.WaitForLeader(2, 3, 4, 5), "new")
}

// etcd issue 9333, with real health verdicts.
func TestReturningNodeDoesNotDeposeLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enablePlanner)
	term := c.getStatus(1).Term
	for range 5 {
		c.Partition(5)
		c.Advance(2 * time.Second)
		c.Heal()
		c.Advance(2 * time.Second)
		c.Put(1, "new")
	}
	if actual := c.getStatus(5).Term; actual != term {
		t.Fatalf("term is %d, expected %d", actual, term)
	}
}

// The Cloudflare outage of November 2020.
func TestPartialPartitionCausesNoEndlessElections(t *testing.T) {
	t.Parallel()
	type link struct{ from, to quorum.NodeID }
	for name, cutLinks := range map[string][]link{
		"one link of the leader":       {{1, 2}, {2, 1}},
		"one way from the leader":      {{1, 2}},
		"one way to the leader":        {{2, 1}},
		"leader cannot send":           {{1, 2}, {1, 3}, {1, 4}, {1, 5}},
		"leader cannot receive":        {{2, 1}, {3, 1}, {4, 1}, {5, 1}},
		"follower cannot receive":      {{1, 5}, {2, 5}, {3, 5}, {4, 5}},
		"leader reaches only one node": {{1, 3}, {3, 1}, {1, 4}, {4, 1}, {1, 5}, {5, 1}},
		"one node reaches all others":  {{1, 2}, {1, 4}, {1, 5}, {2, 4}, {2, 5}, {4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, enablePlanner)
			for _, cut := range cutLinks {
				c.IsCut[cut.from][cut.to] = true
			}
			c.Advance(3 * time.Second)
			leader := c.WaitForLeader(allNodes...)
			term := c.getStatus(leader).Term
			for index := range 30 {
				c.Put(leader, fmt.Sprint(index))
				c.Advance(settleDelay)
			}
			if actual := c.getStatus(leader).Term; actual != term {
				t.Fatalf("term is %d, expected it to stay %d", actual, term)
			}
		})
	}
}

// TiKV issue 424. The replica package tests that one slow state copy suffices.
func TestThrottledCatchUpConvergesInBoundedDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enableFrequentCheckpoints)
	c.Partition(5)
	c.writeKeys(20)
	c.nodes[1].stateCopiesStalled = true
	c.Heal()
	// These writes exceed what the leader retains for a state copy, so the first one is useless when it arrives.
	for range 50 {
		c.writeKeys(20)
	}
	status := c.nodes[1].engine.GetStatus()
	if usedBytes := c.nodes[1].disk.UsedBytes(); status.LogBytes > 64<<10 || usedBytes > 256<<10 {
		t.Fatalf("the log has %d bytes and the disk %d, after %d were written", status.LogBytes, usedBytes, status.Counters.FlushedBytes)
	}
	c.nodes[1].stateCopiesStalled = false
	c.writeKeys(40)
	if lag := c.getStatus(1).AppliedIndex - c.getStatus(5).AppliedIndex; lag > 5 {
		t.Fatalf("node 5 is %d entries behind while writes continue, expected at most 5", lag)
	}
	c.expectEqualReplicas()
	if count := c.nodes[5].engine.GetStatus().Counters.StateCopiesInstalled; count != 2 {
		t.Fatalf("node 5 installed %d state copies, expected 2", count)
	}
}

func TestLeaderThatNeedsWipedMemberStepsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, enablePlanner)
	for _, id := range []quorum.NodeID{3, 4} {
		c.IsCut[1][id], c.IsCut[id][1] = true, true
	}
	// Node 1 reaches three votes, but one has lost state. Nodes 2, 3 and 4 are a healthy quorum.
	c.replaceDisk(5, memfs.New())
	c.Advance(3 * time.Second)
	c.Put(c.WaitForLeader(2, 3, 4, 5), "new")
}
