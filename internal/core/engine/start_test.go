package engine_test

import (
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func (c *cluster) expectNoShards(ids ...quorum.NodeID) {
	c.T.Helper()
	for _, id := range ids {
		if shards := c.nodes[id].engine.GetStatus().Shards; len(shards) > 0 {
			c.T.Fatalf("node %d has %d shards, expected none", id, len(shards))
		}
	}
}

func TestEmptyNodeNeverInitializesItself(t *testing.T) {
	t.Parallel()
	// A map that a node has joined or left is not an init, even with the right boot IDs.
	for _, other := range []placement.Node{{}, {InitBootID: 1, State: placement.Draining}, {InitBootID: 1, State: placement.Removed}} {
		c := createCluster(t)
		c.Advance(2 * recoveryTimeout)
		c.expectNoShards(allNodes...)
		other.ID, other.Name = nodeCount+1, "other"
		c.clusterMap.Version, c.clusterMap.Nodes = 2, append(c.clusterMap.Nodes, other)
		c.sendMap(allNodes...)
		c.expectReadsRefused(1)
		c.expectNoShards(allNodes...)
	}
}

func TestLaterMapWithInitialPlacementCreatesShardsOnlyOnce(t *testing.T) {
	t.Parallel()
	c := createCluster(t)
	c.sendMap(1, 2)
	c.Advance(2 * recoveryTimeout)
	for version := uint64(2); version <= 3; version++ {
		next := *c.clusterMap
		next.Version, c.clusterMap = version, &next
		if c.sendMap(allNodes...); version == 2 {
			c.Put(c.WaitForLeader(allNodes...), "new")
		}
		c.expectValue("new", allNodes...)
	}
}

func TestInterruptedInitResumes(t *testing.T) {
	t.Parallel()
	c := createCluster(t)
	c.sendMap(1, 2)
	c.Advance(2 * recoveryTimeout)
	// Node 2 restarts with its shards, and node 5 with a boot ID that the map does not name.
	c.start(2, 5)
	c.sendMap(allNodes...)
	c.Put(c.WaitForLeader(allNodes...), "new")
	c.expectEqualReplicas()
}

// RethinkDB issue 5289.
func TestWipedNodesIgnoreReplayedInit(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Partition(3, 4, 5)
	for _, id := range []quorum.NodeID{3, 4, 5} {
		c.replaceDisk(id, memfs.New()) // start delivers version 1 of the map again
	}
	c.expectReadsRefused(3)
	c.expectNoShards(3, 4, 5)
}

// Only the boot ID guards a later map with the initial placement, as after an address change.
func TestWipedNodesIgnoreLaterMapWithInitialPlacement(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	next := *c.clusterMap
	next.Version, c.clusterMap = 2, &next
	c.sendMap(allNodes...)
	c.Partition(3, 4, 5)
	for _, id := range []quorum.NodeID{3, 4, 5} {
		c.replaceDisk(id, memfs.New())
	}
	c.expectReadsRefused(3)
	c.expectNoShards(3, 4, 5)
}

func TestRepeatedInitKeepsData(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.sendMap(allNodes...)
	c.expectValue("old", allNodes...)
}

func TestCopiedDirectoriesBlockUntilOperatorClearsMarks(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for _, id := range allNodes {
		c.replaceDisk(id, c.copyDisk(id, memfs.AsCopy))
		c.ExpectFlags(id, true, true)
	}
	c.Advance(settleDelay)
	c.start(allNodes...)
	const remedy = "wqkv recover clear-lost-state"
	read, write := c.expectReadsRefused(2), c.ExpectStatus(c.Submit(2, c.BuildPut("refused")), command.StatusUnavailable)
	if !strings.Contains(read.Message, remedy) || !strings.Contains(write.Message, remedy) {
		t.Fatalf("messages are %q and %q, expected both to name %q", read.Message, write.Message, remedy)
	}

	for _, id := range allNodes {
		c.nodes[id].engine.ClearLostState()
	}
	c.expectValue("old", allNodes...)
	c.Put(c.WaitForLeader(allNodes...), "new")
}

func TestOneCopiedDirectoryRecoversWithoutOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	backup := c.copyDisk(3, memfs.AsCopy)
	c.Put(1, "new")
	c.replaceDisk(3, backup)
	c.ExpectFlags(3, true, true)
	c.expectValue("new", 3)
	c.expectEqualReplicas()
}

func TestClearingMarksDoesNotMakeEmptyNodeCount(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Partition(4, 5)
	c.Put(1, "new")
	c.Partition(3, 4, 5)
	c.replaceDisk(3, memfs.New())
	c.expectReadsRefused(5)
	c.nodes[3].engine.ClearLostState()
	c.expectReadsRefused(5)
}

func TestReplyToEarlierIncarnationDoesNotConfirmRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	var delayed []frame
	c.intercept = func(sent frame) bool {
		if sent.to == 5 {
			delayed = append(delayed, sent)
		}
		return sent.to == 5
	}
	// Each read is the first request of its incarnation.
	c.start(5)
	c.Submit(5, scripted.BuildGet())
	c.Advance(10 * stepInterval)
	c.Partition(5)
	c.Put(1, "new")
	c.start(5)
	read := c.Submit(5, scripted.BuildGet())
	c.Advance(stepInterval)
	c.inFlight = append(c.inFlight, delayed...)
	c.ExpectStatus(read, command.StatusUnavailable)
}

func TestWipedNodeAwaitsItsReplicas(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	expected := len(c.nodes[5].engine.GetStatus().Shards)
	c.Partition(5)
	c.replaceDisk(5, memfs.New())
	if count := len(c.nodes[5].engine.GetStatus().AwaitedReplicas); count != expected || count == 0 {
		t.Fatalf("the wiped node awaits %d replicas, expected %d", count, expected)
	}
	c.Heal()
	c.WaitUntil("the replicas arrive", func() bool { return len(c.nodes[5].engine.GetStatus().AwaitedReplicas) == 0 })
	c.expectEqualReplicas()
}
