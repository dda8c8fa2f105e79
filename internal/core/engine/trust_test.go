package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// trustDisks sends one command, whose ID is the present time, to the given nodes.
func (c *cluster) trustDisks(ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].engine.TrustDisk(replica.TrustID(c.Now))
	}
}

// Node 5 never stores the entries that supersede the first machines of nodes 2 and 3. The operator's word for it is true.
func TestWordForStalledVoterAdmitsNoOldDisks(t *testing.T) {
	t.Parallel()
	for name, vouchForNode5 := range map[string]func(*cluster){
		"trust":            func(c *cluster) { c.trustDisks(5) },
		"clear lost state": func(c *cluster) { c.nodes[5].engine.ClearLostState() },
		"trust and restart": func(c *cluster) {
			c.trustDisks(5)
			c.Advance(settleDelay)
			c.restartProcess(5)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			images := map[quorum.NodeID]node{}
			for _, id := range []quorum.NodeID{2, 3} {
				images[id] = node{disk: c.copyDisk(id, memfs.AsImage), marker: c.nodes[id].marker}
			}
			c.setDisksStalled(true, 5)
			c.start(2, 3)
			c.expectWriteWithin(3*recoveryTimeout, 1, 2, 3, 4)
			c.crash(allNodes...)
			c.start(5)
			vouchForNode5(c)
			for id, image := range images {
				c.nodes[id].disk = image.disk
				c.nodes[id].marker = image.marker
			}
			c.restartProcess(2, 3)
			c.expectReadsRefused(5)
			c.restartProcess(1, 4)
			c.waitForRecovery(allNodes...)
			c.expectValue("new", allNodes...)
		})
	}
}

func TestRecoveryUnderTrustVerifiesDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.crash(4, 5)
	c.start(1, 2, 3)
	c.trustDisks(1, 2, 3)
	c.waitForRecovery(1, 2, 3)
	c.Advance(settleDelay)
	c.restartProcess(1, 2, 3)
	c.Put(c.WaitForLeader(1, 2, 3), "new")
}

func TestStalledVoterGivesUpItsTrustForRebootsOfOthers(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.start(5)
	c.setDisksStalled(true, 5)
	c.trustDisks(5)
	c.start(2, 3)
	c.expectWriteWithin(3*recoveryTimeout, 1, 2, 3, 4)
}
