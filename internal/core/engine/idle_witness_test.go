package engine_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// peerRemovalDelay exceeds the time after which a node drops a peer that it does not need.
const peerRemovalDelay = 4 * time.Second

// startClusterWithUnneededWitness places the shards on nodes 1 to 3. A restarted node 3 gets a map
// in which node 5 is not its peer, while node 5 keeps the first map and goes on sending heartbeats.
func startClusterWithUnneededWitness(t *testing.T) *cluster {
	c, members := createCluster(t), allNodes[:3]
	c.clusterMap.ReplicaCount, c.clusterMap.Shards = len(members), []placement.Shard{{Members: members}, {Members: members}}
	c.sendMap(allNodes...)
	c.waitForRecovery(members...)
	c.Put(1, "old")
	c.Advance(settleDelay)
	next := *c.clusterMap
	next.Version, next.Nodes = 2, slices.Clone(next.Nodes)
	next.Nodes[3].Cell, next.Nodes[4].Cell = 1, 1
	c.clusterMap = &next
	return c
}

func TestReturningWitnessReportsNoRollbackOfIntactDisk(t *testing.T) {
	t.Parallel()
	c := startClusterWithUnneededWitness(t)
	// Node 3 flushes no-ops that cannot commit, and sends their flush number to node 5.
	c.crash(2)
	c.restartProcess(3)
	c.Advance(settleDelay)
	c.crash(1)
	c.Partition(5)
	c.Advance(peerRemovalDelay)
	c.Heal()
	c.Advance(settleDelay)
	c.ExpectFlags(3, true, false)

	c.nodes[1].crashed = false
	c.waitForRecovery(3)
	c.Put(c.WaitForLeader(1, 3), "new")
}

// Node 3 drops its only reachable witness, and adds it again, before that has answered.
func TestReturningWitnessExposesRollbackWithFirstAnswer(t *testing.T) {
	t.Parallel()
	c := startClusterWithUnneededWitness(t)
	image := c.copyDisk(3, memfs.AsImage)
	c.Put(1, "new")
	c.Advance(settleDelay)
	c.crash(1, 2, 4)
	c.IsCut[3][5] = true
	c.replaceDisk(3, image)
	c.Advance(settleDelay)
	c.Partition(5)
	c.Advance(peerRemovalDelay)
	c.ExpectFlags(3, true, false)
	c.Heal()
	c.Advance(settleDelay)
	c.ExpectFlags(3, true, true)
}
