package replica_test

import (
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// A stalled voter that has not received the entries could serve without them, beside the dead voter and two old disks.
func TestVolatileReplyCountsOnlyForEntriesInMemory(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.crash(5)
	c.setDiskStalled(true, 4)
	c.askForVolatileReplies(4)
	c.Put(1, "unflushed on node 4")
	c.Advance(settleDelay)
	stripEntries := c.record(filter{to: nodeIDs{4}, kind: replica.Append, predicate: func(sent *envelope) bool {
		sent.Payload = nil
		return false
	}})
	c.rebootNodes(3)
	c.setProtocolVersion(protocol.Version6)
	c.Advance(6 * recoveryTimeout)
	if !c.getStatus(3).Recovering {
		t.Fatal("node 3 recovered by an entry that node 4 has not received")
	}
	stripEntries.remove()
	c.waitForRecovery(3)
}

// Only the dead node 5 has the write, and the memory of node 4 is no better than its old disk.
func TestStalledOldDiskBesideDeadVoterHidesNoWrite(t *testing.T) {
	c := startCluster(t, majorityTable)
	first, fourth := c.copyDisk(1), c.copyDisk(4)
	c.Partition(2, 3)
	c.Put(1, "new")
	c.crash(5)
	c.nodes[1].disk, c.nodes[4].disk = first, fourth
	c.rebootNodes(1, 4)
	c.stallDisk(4)
	c.askForVolatileReplies(4)
	c.setProtocolVersion(protocol.Version6)
	c.Heal()
	c.expectNoLeader(6*recoveryTimeout, 1, 2, 3)
}

// askForVolatileReplies stands in for the verdict on a stalled disk, which GetHealth does not report.
func (c *cluster) askForVolatileReplies(id quorum.NodeID) {
	c.record(filter{to: nodeIDs{id}, kind: replica.RecoveryQuery, predicate: func(sent *envelope) bool {
		sent.Accepted = sent.Urgent
		return false
	}})
}
