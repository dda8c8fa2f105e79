package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

func (c *cluster) trustDisksAfterRefusal(ids ...quorum.NodeID) {
	c.T.Helper()
	c.expectReadsRefused(ids[0])
	for _, id := range ids {
		c.nodes[id].engine.TrustDisk()
	}
}

// After a restart of all nodes, node 5 is dead and node 1 crashes more often than the recovery timeout.
func TestCrashingVoterDoesNotBlockRestart(t *testing.T) {
	const period = 3 * recoveryTimeout / 5
	for name, test := range map[string]struct {
		uptime                     time.Duration
		hasLongestLog, isPowerLoss bool
	}{
		"mostly up":              {uptime: period},
		"mostly down":            {uptime: 5 * time.Millisecond},
		"longest log":            {uptime: period, hasLongestLog: true},
		"longest log, half down": {uptime: period / 2, hasLongestLog: true},
		// With the unverified disk of node 2, the vote of node 1 is needed.
		"power loss": {uptime: period / 2, isPowerLoss: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			if test.hasLongestLog {
				c.Partition(1)
				c.Submit(1, c.BuildPut("uncommitted"))
				c.Advance(10 * stepInterval)
				c.Heal()
			}
			if c.crash(5); test.isPowerLoss {
				c.start(1, 2, 3, 4)
				c.trustDisksAfterRefusal(1, 3, 4)
			}
			c.restartProcess(1, 2, 3, 4)
			isRecovering := func(id quorum.NodeID) bool { return c.getStatus(id).Recovering }
			for crashCount := 0; slices.ContainsFunc([]quorum.NodeID{2, 3, 4}, isRecovering); crashCount++ {
				if crashCount == 6 {
					t.Fatalf("nodes 2 to 4 have not recovered after %d crashes of node 1", crashCount)
				}
				c.Advance(test.uptime)
				c.crash(1)
				c.Advance(period - test.uptime)
				c.restartProcess(1)
			}
			c.crash(1)
			c.Put(c.WaitForLeader(2, 3, 4), "new")
		})
	}
}

func TestVoterThatCannotStoreStateCopyDoesNotBlockRestart(t *testing.T) {
	for _, isEmpty := range []bool{true, false} {
		t.Run(fmt.Sprint("empty ", isEmpty), func(t *testing.T) {
			c := rebootBesideVoterWithoutStateCopy(t, isEmpty)
			// Two unverified disks would make the shard wait for node 5.
			for _, n := range c.nodes[2:5] {
				n.engine.TrustDisk()
			}
			c.ExpectStatus(c.Submit(c.WaitForLeader(1, 2, 3, 4), c.BuildPut("new")), command.StatusOK)
			if !c.getStatus(5).Recovering && !isEmpty {
				t.Fatal("node 5 recovered without a state copy")
			}
		})
	}
}

func TestPowerLossBesideVoterThatCannotStoreStateCopyNamesIt(t *testing.T) {
	for _, isEmpty := range []bool{true, false} {
		t.Run(fmt.Sprint("empty ", isEmpty), func(t *testing.T) {
			c := rebootBesideVoterWithoutStateCopy(t, isEmpty)
			c.WaitUntil("a replica awaits node 5", func() bool {
				return slices.ContainsFunc(allNodes, func(id quorum.NodeID) bool { return slices.Equal(c.getStatus(id).AwaitedVoters, []quorum.NodeID{5}) })
			})
			c.nodes[5].refusesStateCopies = false
			c.waitForRecovery(allNodes...)
			c.Put(c.WaitForLeader(allNodes...), "new")
		})
	}
}

// rebootBesideVoterWithoutStateCopy reboots all nodes. Node 5 needs a state copy, and refuses it.
func rebootBesideVoterWithoutStateCopy(t *testing.T, isEmpty bool) *cluster {
	c := startCluster(t, enableFrequentCheckpoints)
	c.Partition(5)
	c.writeKeys(100)
	if c.Heal(); isEmpty {
		c.nodes[5].disk = memfs.New()
	}
	c.start(allNodes...)
	c.nodes[5].refusesStateCopies = true
	return c
}
