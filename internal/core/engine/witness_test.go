package engine_test

import (
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// rollBackLastCopy commits "new" on nodes 1 to 3, crashes nodes 1 and 2, and restarts node 3 on an image
// without the write. Nodes 4 and 5 never received the write, but they saw the flush numbers of node 3.
func rollBackLastCopy(t *testing.T) *cluster {
	c := startCluster(t)
	image := c.copyDisk(3, memfs.AsImage)
	c.CutLinks([]quorum.NodeID{1, 2}, []quorum.NodeID{4, 5})
	c.Put(1, "new")
	c.Advance(settleDelay)
	c.crash(1, 2)
	c.replaceDisk(3, image)
	return c
}

// TigerBeetle issue 2767.
func TestWitnessExposesRollbackWithoutLocalSign(t *testing.T) {
	t.Parallel()
	c := rollBackLastCopy(t)
	c.ExpectFlags(3, true, false)
	c.expectReadsRefused(5)
	c.ExpectFlags(3, true, true)

	c.Heal()
	c.start(1, 2)
	c.expectValue("new", 3, 4, 5)
}

func TestWitnessMarkIsFlushed(t *testing.T) {
	t.Parallel()
	c := rollBackLastCopy(t)
	c.Advance(settleDelay)
	c.Partition(3)
	c.start(3)
	c.ExpectFlags(3, true, true)
}

func TestWitnessNumberSurvivesRestartOfWitness(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	image := c.copyDisk(3, memfs.AsImage)
	c.Put(1, "new")
	c.Advance(settleDelay)
	c.crash(1, 2, 3, 4)
	c.start(5)
	c.replaceDisk(3, image)
	c.Advance(settleDelay)
	c.ExpectFlags(3, true, true)
}

func TestNodeSendsNoFlushNumberUntilWitnessHasAnswered(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	// Node 3 flushes no-ops that cannot commit. Node 5 hears it meanwhile, and answers late.
	c.start(3)
	c.IsCut[5][3] = true
	c.CutLinks([]quorum.NodeID{1}, []quorum.NodeID{2, 4, 5})
	c.Advance(settleDelay)
	if c.nodes[3].engine.GetStatus().Counters.Flushes == 0 {
		t.Fatal("node 3 has not flushed since its start")
	}
	c.IsCut[5][3] = false
	c.Advance(settleDelay / 2)
	c.ExpectFlags(3, true, false)
}

func TestCrashWithUnfinishedFlushIsNotTakenForRollback(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.nodes[3].diskStalled = true
	c.Put(1, "new")
	c.Advance(settleDelay)
	c.crash(1, 2)
	c.restartProcess(3)
	c.Advance(settleDelay)
	c.ExpectFlags(3, true, false)
	c.expectValue("new", 3, 4, 5)
}

func TestNodeContinuesFromWitnessNumber(t *testing.T) {
	t.Parallel()
	c := rollBackLastCopy(t)
	c.Advance(settleDelay)
	c.nodes[3].engine.ClearLostState()
	c.Advance(settleDelay)
	c.start(3)
	c.Advance(settleDelay)
	c.ExpectFlags(3, true, false)
}

func TestReplicaDoesNotCountTowardRuleCUntilWitnessesAnswerOrAreSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.crash(1, 2)
	c.restartProcess(3)
	// Node 5 sees the new boot ID, and its own timers expire while node 3 is paused and cannot count silence.
	c.Submit(5, scripted.BuildGet())
	c.Advance(50 * stepInterval)
	c.crash(3)
	c.expectReadsRefused(5)
	c.nodes[3].crashed = false
	if result, answered := c.pollReads(5, recoveryTimeout/4); answered {
		t.Fatalf("node 5 gave %v before the witnesses of node 3 were silent", result.Status)
	}
	c.expectValue("old", 5)
}

func TestReplacedDiskIsNotMarkedAgainByAbsentWitness(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.writeKeys(100)
	c.crash(3)
	// Afterwards, only node 5 remembers a flush number of node 3.
	for _, id := range []quorum.NodeID{1, 2, 4} {
		c.replaceDisk(id, memfs.New())
		c.waitForRecovery(id)
	}
	c.Partition(5)
	c.replaceDisk(3, memfs.New())
	c.waitForRecovery(3)
	c.Advance(settleDelay)

	c.Partition(3, 5)
	c.start(3)
	c.Advance(settleDelay)
	c.ExpectFlags(3, true, false)
}

// The witness has a newer copy than the others, and its reply arrives after the operator's command.
func TestLateWitnessDoesNotRestoreClearedMarks(t *testing.T) {
	t.Parallel()
	for _, restartsAfterCommand := range []bool{false, true} {
		c := startCluster(t)
		others, copies := allNodes[:4], map[quorum.NodeID]*memfs.FS{}
		c.Advance(settleDelay)
		for _, id := range others {
			copies[id] = c.copyDisk(id, memfs.AsCopy)
		}
		c.Put(1, "new")
		c.Advance(settleDelay)
		c.Partition(5)
		c.crash(allNodes...)
		c.replaceDisk(5, c.copyDisk(5, memfs.AsCopy))
		for _, id := range others {
			c.replaceDisk(id, copies[id])
		}
		for _, id := range allNodes {
			c.nodes[id].engine.ClearLostState()
		}
		if restartsAfterCommand {
			c.Advance(settleDelay / 2)
			c.start(allNodes...)
		}
		c.Heal()
		c.expectValue("new", allNodes...)
	}
}

// The vote table still names node 5, as that of a replica does which missed the removal.
func TestRemovedNodeIsNotAwaitedAsWitness(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.crash(allNodes...)
	for _, id := range allNodes[:4] {
		c.replaceDisk(id, c.copyDisk(id, memfs.AsCopy))
	}
	c.Advance(settleDelay)
	if !c.nodes[1].engine.AwaitsWitnesses() {
		t.Fatal("AwaitsWitnesses is false, although node 5 has not answered")
	}
	next := *c.clusterMap
	next.Version, next.Nodes = 2, slices.Clone(next.Nodes)
	next.Nodes[4].State = placement.Removed
	c.clusterMap = &next
	c.sendMap(1)
	c.Advance(settleDelay)
	if c.nodes[1].engine.AwaitsWitnesses() {
		t.Fatal("AwaitsWitnesses is true, although only the removed node 5 has not answered")
	}
}
