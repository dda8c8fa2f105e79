package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

func TestEmptyReplicasVoteOnlyOnceTheirLossIsAccepted(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Partition(2)
	c.Put(1, "new")
	c.Partition(1)
	for _, id := range allNodes {
		disk := memfs.New()
		if id <= 2 {
			disk = c.copyDisk(id, memfs.AsCopy)
		}
		c.replaceDisk(id, disk)
	}
	c.Heal()
	for _, id := range allNodes {
		c.nodes[id].engine.ClearLostState()
		if hasLostData := c.nodes[id].engine.HasLostData(); hasLostData != (id > 2) {
			t.Errorf("HasLostData of node %d is %v", id, hasLostData)
		}
	}
	c.Advance(settleDelay)
	c.expectReadsRefused(2)
	c.Partition(1)
	for _, id := range allNodes {
		c.nodes[id].engine.AcceptMissingReplicas()
	}
	// Only the silent node 1 has the last write.
	c.Advance(3 * recoveryTimeout)
	c.expectReadsRefused(2)
	c.Heal()
	c.waitForRecovery(allNodes...)
	c.expectValue("new", allNodes...)
	c.WaitUntil("node 5 has all its replicas", func() bool { return !c.nodes[5].engine.HasLostData() })
}
