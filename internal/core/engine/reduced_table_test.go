package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// startReducedCluster returns a cluster in which node 5 has lost its vote for a slow disk, and R and W are 3.
func startReducedCluster(t *testing.T) *cluster {
	c := createCluster(t, enablePlanner)
	c.clusterMap.ProtocolVersion = protocol.Version6
	c.initialize()
	c.nodes[5].flushDelay = slowFlushDelay
	for end := c.Now + time.Minute; c.getStatus(2).Table.GetVotes(5) > 0 || c.getStatus(2).Changing; c.Advance(settleDelay) {
		if c.Now > end {
			t.Fatalf("node 5 has kept its vote in %+v", c.getStatus(2).Table)
		}
		c.Put(1, "old")
	}
	c.Advance(2 * slowFlushDelay)
	return c
}

// Node 3 runs on a second machine beside the dead node 4. Its first machine then returns with node 4 and an old disk of node 2.
func TestFirstMachineAndOldDiskInReducedTableHideNoWrite(t *testing.T) {
	t.Parallel()
	c := startReducedCluster(t)
	c.crash(4)
	second, third, thirdMarker := c.copyDisk(2, memfs.AsImage), c.copyDisk(3, memfs.AsImage), c.nodes[3].marker
	c.start(3)
	c.expectWriteWithin(4*recoveryTimeout, 1, 2, 3)
	c.crash(allNodes...)
	c.Advance(settleDelay)
	c.replaceDisk(2, second)
	c.nodes[3].disk, c.nodes[3].marker = third, thirdMarker
	c.restartProcess(3, 4)
	c.expectReadsRefused(4)
	c.restartProcess(1, 5)
	c.expectValue("new", 2, 3, 4)
}

// The reboots of nodes 2 and 3 may be second machines, so their first ones must not serve with the stalled node 4.
func TestPowerLossWithStalledVoterInReducedTableNeedsNoOperator(t *testing.T) {
	t.Parallel()
	c := startReducedCluster(t)
	firstMachines := map[quorum.NodeID]node{}
	for _, id := range []quorum.NodeID{2, 3} {
		firstMachines[id] = node{disk: c.copyDisk(id, memfs.AsImage), marker: c.nodes[id].marker}
	}
	c.start(allNodes...)
	c.nodes[5].flushDelay = slowFlushDelay
	c.setDisksStalled(true, 4)
	c.expectWriteWithin(4*recoveryTimeout, 1, 2, 3)
	c.crash(allNodes...)
	c.Advance(settleDelay)
	for id, machine := range firstMachines {
		c.nodes[id].disk, c.nodes[id].marker = machine.disk, machine.marker
	}
	c.restartProcess(2, 3, 4)
	c.expectReadsRefused(2)
	c.restartProcess(1, 5)
	c.expectValue("new", 2, 3, 4)
}
