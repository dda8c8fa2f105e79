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

func TestSlowDiskDoesNotProlongOutageAfterRestarts(t *testing.T) {
	t.Parallel()
	for _, flushDelay := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second, recoveryTimeout, 10 * time.Second} {
		t.Run(flushDelay.String(), func(t *testing.T) {
			c := startCluster(t)
			c.nodes[5].flushDelay = flushDelay
			c.Put(1, "slow")
			c.Advance(2 * flushDelay)
			c.restartProcess(1, 2, 3, 4)
			c.expectWriteWithin(recoveryTimeout+time.Second, 1, 2, 3, 4)
		})
	}
}

// Node 5 grants the pre-vote, which needs no flush, and stalls at the vote.
func TestStallDuringElectionDoesNotProlongOutage(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Advance(time.Second)
	c.setDisksStalled(true, 5)
	c.crash(4)
	c.restartProcess(1, 2, 3)
	c.expectWriteWithin(recoveryTimeout+2*time.Second, 1, 2, 3)
}

// At version 3 no entry names the second machine of node 3, so only the slow voters know that its disk is old.
func TestSlowVotersAreNotOverruledByDiskThatRanElsewhere(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(_ *testing.T, c *paymentCluster) {
		image, marker := c.copyDisk(3, memfs.AsImage), c.nodes[3].marker
		c.crash(4, 5)
		c.start(3)
		c.trustDisks(1, 2, 3)
		c.waitForRecovery(3)
		c.Put(c.WaitForLeader(1, 2, 3), "acknowledged")
		c.crash(3)
		c.nodes[1].flushDelay, c.nodes[2].flushDelay = recoveryTimeout*3/5, recoveryTimeout*3/5
		c.CutLinks([]quorum.NodeID{3}, []quorum.NodeID{1, 2})
		c.Submit(1, c.BuildPut("acknowledged"))
		c.Advance(8 * time.Second)
		c.nodes[3].disk, c.nodes[3].marker = image, marker
		c.restartProcess(3, 4, 5)
		c.Advance(3 * recoveryTimeout)
		c.nodes[1].flushDelay, c.nodes[2].flushDelay = 0, 0
		c.Heal()
		c.waitForRecovery(allNodes...)
		c.expectValue("acknowledged", allNodes...)
	})
}

func TestRebootsBesideStalledDiskRecoverAlone(t *testing.T) {
	t.Parallel()
	for _, rebooted := range [][]quorum.NodeID{allNodes, {2, 3}, {2, 3, 4, 5}} {
		for _, cut := range [][]quorum.NodeID{nil, {3}} {
			t.Run(fmt.Sprintf("nodes %v reboot, node 2 is cut from %v", rebooted, cut), func(t *testing.T) {
				runAtEachVersion(t, func(_ *testing.T, c *paymentCluster) {
					c.crash(2, 3, 4, 5)
					c.Submit(1, c.BuildPut("only on node 1"))
					c.Advance(settleDelay)
					c.restartProcess(slices.DeleteFunc(slices.Clone(allNodes[1:]), func(id quorum.NodeID) bool { return slices.Contains(rebooted, id) })...)
					c.start(rebooted...)
					c.setDisksStalled(true, 1)
					c.CutLinks([]quorum.NodeID{2}, cut)
					c.expectWriteWithin(stepDownTimeout+recoveryTimeout, 2, 3, 4, 5)
					c.setDisksStalled(false, 1)
					c.Heal()
					c.waitForRecovery(allNodes...)
					c.expectValue("new", allNodes...)
				})
			})
		}
	}
}

// Node 5 never stores the entries that supersede the first machines of nodes 2 and 3, so it must not count as verified beside them.
func TestObservedVoterStaysUnverifiedAcrossRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	second, secondMarker := c.copyDisk(2, memfs.AsImage), c.nodes[2].marker
	third, thirdMarker := c.copyDisk(3, memfs.AsImage), c.nodes[3].marker
	c.setDisksStalled(true, 5)
	c.start(2, 3)
	c.expectWriteWithin(3*recoveryTimeout, 1, 2, 3, 4)
	c.crash(1, 4)
	c.nodes[2].disk, c.nodes[2].marker, c.nodes[3].disk, c.nodes[3].marker = second, secondMarker, third, thirdMarker
	c.restartProcess(2, 3, 5)
	c.expectReadsRefused(2)
	c.restartProcess(1, 4)
	c.waitForRecovery(allNodes...)
	c.expectValue("new", allNodes...)
	// The recovery has verified the disk of node 5 again.
	c.Advance(settleDelay)
	c.crash(1, 4)
	c.restartProcess(2, 3, 5)
	c.expectValue("new", 5)
}

// A stalled disk records nothing, so after a reboot node 4 cannot know that it revoked its verification, and the operator's word for it is true.
// It does not cover the first disk of node 3, which would hide any write of its second machine.
func TestTrustedDisksBesideOneDiskThatRanElsewhereHideNoWrite(t *testing.T) {
	t.Parallel()
	for name, stalled := range map[string][]quorum.NodeID{"node 5 is stalled too": {4, 5}, "node 5 is dead": {4}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			image, marker := c.copyDisk(3, memfs.AsImage), c.nodes[3].marker
			if c.setDisksStalled(true, stalled...); len(stalled) == 1 {
				c.crash(5)
			}
			c.start(3)
			c.Advance(3 * recoveryTimeout)
			expected := "old"
			if leader := c.FindLeader(1, 2, 3); leader != 0 && c.WaitForResult(c.Submit(leader, c.BuildPut("new"))).Status == command.StatusOK {
				expected = "new"
			}

			c.crash(allNodes...)
			c.start(4, 5)
			c.trustDisks(4, 5)
			c.nodes[3].disk, c.nodes[3].marker = image, marker
			c.restartProcess(3)
			c.expectReadsRefused(3)
			c.restartProcess(1, 2)
			c.waitForRecovery(allNodes...)
			c.expectValue(expected, 3, 4, 5)
		})
	}
}

// Only the dead node 5 has the write, so the old disk of the observed node 4 must count as absent.
func TestObservedOldDiskBesideDeadVoterHidesNoWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.crash(2, 3)
	first := c.copyDisk(1, memfs.AsImage)
	fourth := c.copyDisk(4, memfs.AsImage)
	c.Put(1, "new")
	c.crash(5)
	c.replaceDisk(1, first)
	c.replaceDisk(4, fourth)
	c.failDisk(4)
	c.restartProcess(2, 3)
	c.expectReadsRefused(2)
	if leader := c.FindLeader(1, 2, 3); leader != 0 {
		t.Fatalf("node %d leads without the write", leader)
	}
	c.restartProcess(4, 5)
	c.expectValue("new", 2)
}

func TestRebootsBesideFailedDiskRecoverAlone(t *testing.T) {
	t.Parallel()
	for _, rebooted := range [][]quorum.NodeID{allNodes, {2, 3, 4, 5}} {
		t.Run(fmt.Sprint(rebooted), func(t *testing.T) {
			runAtEachVersion(t, func(_ *testing.T, c *paymentCluster) {
				c.crash(2, 3, 4, 5)
				c.Submit(1, c.BuildPut("only on node 1"))
				c.Advance(settleDelay)
				c.start(rebooted...)
				c.failDisk(1)
				c.expectWriteWithin(stepDownTimeout+recoveryTimeout, 2, 3, 4, 5)
			})
		})
	}
}

func (c *cluster) failDisk(id quorum.NodeID) {
	c.nodes[id].disk.FailAfter(0)
	c.nodes[id].engine.RequestFlush()
}
