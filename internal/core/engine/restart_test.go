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

// After a restart of all nodes, node 5 is dead and node 1 crashes more often than the recovery timeout.
func TestCrashingVoterDoesNotBlockRestart(t *testing.T) {
	t.Parallel()
	const period = 3 * recoveryTimeout / 5
	for name, test := range map[string]struct {
		uptime                     time.Duration
		hasLongestLog, isPowerLoss bool
	}{
		"mostly up":              {uptime: period},
		"mostly down":            {uptime: 5 * time.Millisecond},
		"longest log":            {uptime: period, hasLongestLog: true},
		"longest log, half down": {uptime: period / 2, hasLongestLog: true},
		// With unverified disks, the vote of node 1 is needed.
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
				// Two of these disks could be old, so node 5 is needed too.
				if refusal := c.expectReadsRefused(2); refusal.Refusal != command.RefusalRecoveryBlocked {
					t.Fatalf("the refusal is %v, expected recovery_blocked", refusal.Refusal)
				}
			} else {
				c.restartProcess(1, 2, 3, 4)
			}
			isRecovering := func(id quorum.NodeID) bool { return c.getStatus(id).Recovering }
			for crashCount := 0; slices.ContainsFunc([]quorum.NodeID{2, 3, 4}, isRecovering); crashCount++ {
				if crashCount == 6 {
					t.Fatalf("nodes 2 to 4 have not recovered after %d crashes of node 1", crashCount)
				}
				c.Advance(test.uptime)
				if c.crash(1); test.isPowerLoss && crashCount == 0 {
					c.start(5)
				}
				c.Advance(period - test.uptime)
				c.restartProcess(1)
			}
			c.crash(1)
			c.Put(c.WaitForLeader(2, 3, 4), "new")
		})
	}
}

func TestVoterThatCannotStoreStateCopyDoesNotBlockRestart(t *testing.T) {
	t.Parallel()
	for _, isEmpty := range []bool{true, false} {
		t.Run(fmt.Sprint("empty ", isEmpty), func(t *testing.T) {
			c := startCluster(t, enableFrequentCheckpoints)
			c.Partition(5)
			c.writeKeys(100)
			if c.Heal(); isEmpty {
				c.nodes[5].disk = memfs.New()
			}
			c.start(allNodes...)
			c.nodes[5].refusesStateCopies = true
			c.ExpectStatus(c.Submit(c.WaitForLeader(1, 2, 3, 4), c.BuildPut("new")), command.StatusOK)
			if !c.getStatus(5).Recovering && !isEmpty {
				t.Fatal("node 5 recovered without a state copy")
			}
		})
	}
}
