package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/quorum"
	"bunting.example/wqkv/internal/storage/memfs"
)

// rollBackLastCopy commits "new" on nodes 1 to 3, crashes nodes 1 and 2, and restarts node 3 on an image
// without the write. Nodes 4 and 5 never received the write, but they saw the flush numbers of node 3.
func rollBackLastCopy(t *testing.T) *cluster {
	c := startCluster(t)
	image := c.copyDisk(3, memfs.AsImage)
	c.cutLinks([]quorum.NodeID{1, 2}, []quorum.NodeID{4, 5})
	c.put(1, "new")
	c.advance(settleDelay)
	c.crash(1, 2)
	c.replaceDisk(3, image)
	return c
}

// TigerBeetle issue 2767.
func TestWitnessExposesRollbackWithoutLocalSign(t *testing.T) {
	c := rollBackLastCopy(t)
	c.expectLostState(3, false)
	c.expectReadsRefused(5)
	c.expectLostState(3, true)

	c.heal()
	c.start(1, 2)
	c.expectValue("new", 3, 4, 5)
}

func TestWitnessMarkIsFlushed(t *testing.T) {
	c := rollBackLastCopy(t)
	c.advance(settleDelay)
	c.partition(3)
	c.start(3)
	c.expectLostState(3, true)
}

func TestWitnessNumberSurvivesRestartOfWitness(t *testing.T) {
	c := startCluster(t)
	image := c.copyDisk(3, memfs.AsImage)
	c.put(1, "new")
	c.advance(settleDelay)
	c.crash(1, 2, 3, 4)
	c.start(5)
	c.replaceDisk(3, image)
	c.advance(settleDelay)
	c.expectLostState(3, true)
}

func TestNodeSendsNoFlushNumberUntilWitnessHasAnswered(t *testing.T) {
	c := startCluster(t)
	// Node 3 flushes no-ops that cannot commit. Node 5 hears it meanwhile, and answers late.
	c.start(3)
	c.isCut[5][3] = true
	c.cutLinks([]quorum.NodeID{1}, []quorum.NodeID{2, 4, 5})
	c.advance(settleDelay)
	if c.nodes[3].engine.GetStatus().Counters.Flushes == 0 {
		t.Fatal("node 3 has not flushed since its start")
	}
	c.isCut[5][3] = false
	c.advance(settleDelay / 2)
	c.expectLostState(3, false)
}

func TestCrashWithUnfinishedFlushIsNotTakenForRollback(t *testing.T) {
	c := startCluster(t)
	c.nodes[3].diskStalled = true
	c.put(1, "new")
	c.advance(settleDelay)
	c.crash(1, 2)
	c.restartProcess(3)
	c.advance(settleDelay)
	c.expectLostState(3, false)
	c.expectValue("new", 3, 4, 5)
}

func TestNodeContinuesFromWitnessNumber(t *testing.T) {
	c := rollBackLastCopy(t)
	c.advance(settleDelay)
	c.nodes[3].engine.ClearLostState()
	c.advance(settleDelay)
	c.start(3)
	c.advance(settleDelay)
	c.expectLostState(3, false)
}

func TestReplicaDoesNotCountTowardRuleCUntilWitnessesAnswerOrAreSilent(t *testing.T) {
	c := startCluster(t)
	c.crash(1, 2)
	c.restartProcess(3)
	// Node 5 sees the new boot ID, and its own timers expire while node 3 is paused and cannot count silence.
	c.submit(5, getCommand)
	c.advance(50 * stepInterval)
	c.crash(3)
	c.expectReadsRefused(5)
	c.nodes[3].crashed = false
	if result, answered := c.pollReads(5, recoveryTimeout/4); answered {
		t.Fatalf("node 5 gave %v before the witnesses of node 3 were silent", result.Status)
	}
	c.expectValue("old", 5)
}

func TestReplacedDiskIsNotMarkedAgainByAbsentWitness(t *testing.T) {
	c := startCluster(t)
	c.writeKeys(100)
	c.crash(3)
	// Afterwards, only node 5 remembers a flush number of node 3.
	for _, id := range []quorum.NodeID{1, 2, 4} {
		c.replaceDisk(id, memfs.New())
		c.waitForRecovery(id)
	}
	c.partition(5)
	c.replaceDisk(3, memfs.New())
	c.waitForRecovery(3)
	c.advance(settleDelay)

	c.partition(3, 5)
	c.start(3)
	c.advance(settleDelay)
	c.expectLostState(3, false)
}
