package engine_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// hideLastCopies commits "new" on nodes 1 to 3 while nodes 4 and 5 are dead, so that they witness nothing.
// It then stops nodes 2 and 3, and gives node 1 an image without the write.
func hideLastCopies(t *testing.T) *cluster {
	c := startCluster(t)
	c.crash(4, 5)
	image := c.copyDisk(1, memfs.AsImage)
	c.Put(1, "new")
	c.crash(2, 3)
	c.nodes[1].disk = image
	return c
}

func TestOldDiskBehindFlushMarkerHasLostState(t *testing.T) {
	t.Parallel()
	c := hideLastCopies(t)
	c.restartProcess(1, 4, 5)
	c.ExpectFlags(1, true, true)
	c.trustDisks(1, 4, 5)
	c.expectReadsRefused(4)
	c.restartProcess(2)
	c.expectValue("new", 1, 4, 5)
}

func TestUnverifiedDiskWaitsForVoterThatMayHaveNewerWrite(t *testing.T) {
	t.Parallel()
	c := hideLastCopies(t)
	c.start(1)
	c.restartProcess(4, 5)
	read, write := c.expectReadsRefused(4), c.ExpectStatus(c.Submit(4, c.BuildPut("refused")), command.StatusUnavailable)
	for _, result := range []command.Result{read, write} {
		if result.Refusal != command.RefusalRecoveryBlocked || !strings.Contains(result.Message, "waits for 2, 3") || !strings.Contains(result.Message, "wqkv recover trust-disks --rebooted") {
			t.Fatalf("the refusal is %v with message %q, expected it to name the awaited voters and the override", result.Refusal, result.Message)
		}
	}
	if awaited := c.getStatus(1).AwaitedVoters; !slices.Equal(awaited, []quorum.NodeID{2, 3}) {
		t.Fatalf("node 1 awaits %v, expected nodes 2 and 3", awaited)
	}
	c.restartProcess(3)
	c.expectValue("new", 1, 4, 5)
	if awaited := c.getStatus(1).AwaitedVoters; len(awaited) > 0 {
		t.Fatalf("node 1 still awaits %v", awaited)
	}
}

func TestProcessRestartDoesNotVerifyDiskThatWasUnverified(t *testing.T) {
	t.Parallel()
	c := hideLastCopies(t)
	c.start(1)
	c.Advance(settleDelay)
	c.restartProcess(1, 4, 5)
	c.expectReadsRefused(4)
}

func TestVerifiedReplicaDoesNotCountBeforeOthersAreSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.crash(4, 5)
	c.restartProcess(1, 2, 3)
	if result, answered := c.pollReads(1, recoveryTimeout/2); answered {
		t.Fatalf("node 1 gave %v before the recovery timeout", result.Status)
	}
	c.Put(c.WaitForLeader(1, 2, 3), "new")
}

func TestPowerLossWithOneDeadVoterWaitsForIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.crash(5)
	c.start(1, 2, 3, 4)
	if refusal := c.expectReadsRefused(1); refusal.Refusal != command.RefusalRecoveryBlocked || !slices.Equal(c.getStatus(1).AwaitedVoters, []quorum.NodeID{5}) {
		t.Fatalf("the refusal is %q and node 1 awaits %v, expected node 5", refusal.Message, c.getStatus(1).AwaitedVoters)
	}
	c.start(5)
	c.waitForRecovery(allNodes...)
	c.Advance(settleDelay)
	// The recovery has verified the disks.
	c.crash(4, 5)
	c.restartProcess(1, 2, 3)
	c.Put(c.WaitForLeader(1, 2, 3), "new")
}

func TestPowerLossWithTwoDeadVotersNeedsOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.crash(4, 5)
	c.start(1, 2, 3)
	c.expectReadsRefused(1)
	c.trustDisks(1, 2, 3)
	c.expectValue("old", 1, 2, 3)
	c.Put(c.WaitForLeader(1, 2, 3), "new")
}

func TestIdlePeerFlushesWitnessNumber(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	image := c.copyDisk(3, memfs.AsImage)
	// Node 5 hears only node 3, and has nothing to flush: it neither receives entries nor reaches a quorum.
	c.CutLinks([]quorum.NodeID{5}, []quorum.NodeID{1, 2, 4})
	c.Advance(2 * time.Second)
	c.Put(1, "new")
	c.Advance(settleDelay)
	c.crash(1, 2, 4)
	c.start(5)
	c.replaceDisk(3, image)
	c.Advance(settleDelay)
	c.ExpectFlags(3, true, true)
}

func TestIdleNodesStopFlushingWitnessNumbers(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Advance(time.Second)
	flushCount := c.nodes[5].engine.GetStatus().Counters.Flushes
	c.Advance(3 * time.Second)
	if extraCount := c.nodes[5].engine.GetStatus().Counters.Flushes - flushCount; extraCount > 0 {
		t.Fatalf("an idle node flushed %d times", extraCount)
	}
}

// An operator wrongly trusts an old disk, so the shard has two histories.
func TestReplicaHaltsWhenLeaderContradictsCommittedEntry(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Partition(4, 5)
	image := c.copyDisk(3, memfs.AsImage)
	c.Put(1, "new")
	c.Advance(settleDelay)
	c.Partition(3, 4, 5)
	c.replaceDisk(3, image)
	c.Advance(settleDelay)
	c.trustDisks(3, 4, 5)
	c.Put(c.WaitForLeader(3, 4, 5), "other")
	c.Heal()
	for range 2 {
		c.WaitUntil("nodes 1 and 2 halt", func() bool { return c.getStatus(1).HaltReason != "" && c.getStatus(2).HaltReason != "" })
		c.expectReadsRefused(1)
		c.expectValue("other", 3, 4, 5)
		c.restartProcess(1, 2)
	}
	c.replaceDisk(1, memfs.New())
	c.expectValue("other", 1)
}
