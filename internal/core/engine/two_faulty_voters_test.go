package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

func TestRebootBesideTwoFaultyVotersNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ rebooted, stalled, dead []quorum.NodeID }{
		"leader reboots, two stalled":        {[]quorum.NodeID{1}, []quorum.NodeID{4, 5}, nil},
		"follower reboots, two stalled":      {[]quorum.NodeID{3}, []quorum.NodeID{4, 5}, nil},
		"power loss, two stalled":            {allNodes, []quorum.NodeID{4, 5}, nil},
		"leader reboots, stalled and dead":   {[]quorum.NodeID{1}, []quorum.NodeID{4}, []quorum.NodeID{5}},
		"follower reboots, stalled and dead": {[]quorum.NodeID{3}, []quorum.NodeID{4}, []quorum.NodeID{5}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterAtVersion(t, protocol.Version6)
			c.crash(testCase.dead...)
			c.start(testCase.rebooted...)
			c.setDisksStalled(true, testCase.stalled...)
			c.expectWriteWithin(4*recoveryTimeout, 1, 2, 3)
			c.setDisksStalled(false, testCase.stalled...)
			c.restartProcess(testCase.dead...)
			c.waitForRecovery(allNodes...)
			c.expectValue("new", allNodes...)
		})
	}
}

// Node 3 runs on a second machine beside the stalled node 4 and the dead node 5. Its first machine then returns with those two.
func TestVolatileReplyLeavesDiskUnverified(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion(t, protocol.Version6)
	image, marker := c.copyDisk(3, memfs.AsImage), c.nodes[3].marker
	c.setDisksStalled(true, 4)
	c.crash(5)
	c.start(3)
	c.expectWriteWithin(4*recoveryTimeout, 1, 2, 3)
	c.Advance(2 * recoveryTimeout)
	c.crash(1, 2)
	c.nodes[3].disk, c.nodes[3].marker = image, marker
	c.restartProcess(3, 4, 5)
	c.expectReadsRefused(3)
	c.restartProcess(1, 2)
	c.expectValue("new", 3, 4, 5)
}

func TestFlushOfVolatileRepliesVerifiesDiskAgain(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion(t, protocol.Version6)
	c.setDisksStalled(true, 4)
	c.crash(5)
	c.start(3)
	c.expectWriteWithin(4*recoveryTimeout, 1, 2, 3)
	c.setDisksStalled(false, 4)
	c.Advance(2 * recoveryTimeout)
	c.crash(1)
	c.restartProcess(4)
	c.expectValue("new", 4)
}

func TestLostEntriesAreResentToVolatileVoter(t *testing.T) {
	t.Parallel()
	c := startClusterAtVersion(t, protocol.Version6)
	c.setDisksStalled(true, 4)
	c.crash(5)
	c.Put(1, "unflushed on node 4")
	c.intercept = func(sent frame) bool { return sent.to == 4 && c.hasEntries(sent) }
	c.start(3)
	c.Advance(6 * recoveryTimeout)
	if !c.getStatus(3).Recovering {
		t.Fatal("node 3 recovered by an entry that node 4 has not received")
	}
	c.intercept = nil
	c.expectWriteWithin(4*recoveryTimeout, 1, 2, 3)
}

func (c *cluster) hasEntries(sent frame) bool {
	for _, message := range new(engine.FrameInspector).DecodeMessages(sent.data) {
		if message.Kind == replica.Append && len(message.Payload) > 0 {
			return true
		}
	}
	return false
}
