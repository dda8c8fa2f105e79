package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// corruptLogTails commits "new", cuts the power of all nodes, and corrupts what the victims have flushed for that write.
func corruptLogTails(c *cluster, fault memfs.SectorFault, victims ...quorum.NodeID) {
	images := map[quorum.NodeID]*memfs.FS{}
	for _, id := range victims {
		images[id] = c.copyDisk(id, memfs.AsImage)
	}
	c.Put(1, "new")
	c.crash(allNodes...)
	for _, id := range victims {
		c.nodes[id].disk.CorruptChangedSectors(images[id], "/data/log-", fault, uint64(id))
	}
}

// Nodes 4 and 5 are dead during the write, so no witness knows of its flushes.
func TestCorruptLogTailsOfAllCopiesGiveNoStaleRead(t *testing.T) {
	t.Parallel()
	for fault := range memfs.SectorFaultCount {
		c := startCluster(t)
		c.crash(4, 5)
		corruptLogTails(c, fault, 1, 2, 3)
		// The second power loss interrupts the recovery.
		for range 2 {
			c.start(allNodes...)
			c.expectReadsRefused(4)
		}
	}
}

func TestCorruptLogTailsOfAMinorityAreRepaired(t *testing.T) {
	t.Parallel()
	for fault := range memfs.SectorFaultCount {
		c := startCluster(t)
		c.crash(4, 5)
		corruptLogTails(c, fault, 1, 2)
		c.start(allNodes...)
		for id := quorum.NodeID(1); id <= 5; id++ {
			if isDamaged := c.nodes[id].restored.Report.Damaged; isDamaged != (id <= 2) {
				t.Fatalf("node %d reports damage: %t, expected it of nodes 1 and 2 only", id, isDamaged)
			}
		}
		c.expectValue("new", allNodes...)
		c.waitForRecovery(allNodes...)
		c.expectEqualReplicas()
	}
}
