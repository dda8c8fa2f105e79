package replica_test

import (
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// startOnSecondMachine starts node id on image without a flush marker. It returns the first machine, which stands still.
func (c *cluster) startOnSecondMachine(id quorum.NodeID, image disk) (first *node) {
	first = c.switchMachine(&node{cluster: c, id: id, disk: image, lineageID: c.startCount})
	c.start(id)
	c.nodes[id].env.IsDiskVerified = false
	return first
}

// switchMachine connects machine in place of the one that runs its node, and returns that.
func (c *cluster) switchMachine(machine *node) (previous *node) {
	previous, c.nodes[machine.id] = c.nodes[machine.id], machine
	machine.incarnation = previous.incarnation + 1
	return previous
}

// replaceNode3 lets a second node 3 recover, and commits "new" on it and on nodes 1 and 2. It returns the first node 3.
func (c *cluster) replaceNode3(image disk) (first *node) {
	first = c.startOnSecondMachine(3, image)
	c.waitForRecovery(3)
	c.Advance(settleDelay)
	c.Partition(4, 5)
	c.Put(1, "new")
	return first
}

// expectNoQuorumWithNode3 requires that nodes 3 to 5 serve nothing, and that node 3 recovers afterwards.
func (c *cluster) expectNoQuorumWithNode3() {
	c.T.Helper()
	c.Partition(3, 4, 5)
	c.expectReadsRefused(5, 2*recoveryTimeout)
	c.expectReadsRefused(3, 2*recoveryTimeout)
	c.expectNoLeader(recoveryTimeout, 3, 4, 5)
	c.rules = nil
	c.Heal()
	c.Advance(settleDelay)
	c.waitForRecovery(3)
	c.expectValue("new", 3, 4, 5)
}

func TestReplacedProcessCompletesNoQuorum(t *testing.T) {
	for name, isCloned := range map[string]bool{"empty disk": false, "cloned disk": true} {
		t.Run(name, func(t *testing.T) {
			c, image := startCluster(t, majorityTable), disk{}
			if isCloned {
				image = c.copyDisk(3)
			}
			c.switchMachine(c.replaceNode3(image))
			c.expectNoQuorumWithNode3()
		})
	}
}

func TestReplacedProcessCompletesNoCommit(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.switchMachine(c.replaceNode3(disk{}))
	c.ExpectStatus(c.Submit(1, c.BuildPut("newer")), command.StatusUnknown)
	c.start(3)
	c.ExpectFlags(3, true, true)
}

// compactLeaderLog makes node 1 drop the entries that nodes outside its partition lack.
func (c *cluster) compactLeaderLog() {
	c.nodes[1].env.RetainedLogBytes = 16
	c.Put(1, strings.Repeat("x", 1<<10))
	c.Put(1, "old")
	c.Advance(settleDelay)
}

func TestIncarnationsSurviveStateCopyAndRestart(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Partition(5)
	first := c.startOnSecondMachine(3, disk{})
	c.waitForRecovery(3)
	for _, id := range (nodeIDs{5, 4}) {
		c.Partition(id)
		c.compactLeaderLog()
		c.Heal()
		c.WaitUntil("a state copy is installed", func() bool { return c.nodes[id].env.Counters.StateCopiesInstalled > 0 })
		c.start(id)
		c.waitForRecovery(id)
	}
	c.Partition(4, 5)
	c.Put(1, "new")
	c.switchMachine(first)
	c.expectNoQuorumWithNode3()
}

func TestStateCopyTellsProcessThatItIsReplaced(t *testing.T) {
	c := startCluster(t, majorityTable)
	first := c.replaceNode3(disk{})
	c.compactLeaderLog()
	c.switchMachine(first)
	c.WaitUntil("a state copy is installed", func() bool { return first.env.Counters.StateCopiesInstalled > 0 })
	c.ExpectFlags(3, true, true)
}

// The coordinator learns of the replacement only after the replaced process has replied.
func TestReadCountsReplyUnderPresentLog(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.suppressCampaigns()
	delayed := c.drop(filter{from: nodeIDs{1}, to: nodeIDs{5}})
	c.switchMachine(c.replaceNode3(disk{}))
	c.Partition(3, 4, 5)
	// With one entry more, node 5 would wait for the commit of the write.
	lastIndex := c.getStatus(4).Last.Index
	c.nodes[5].timersStopped = true
	fourthReply := c.drop(filter{from: nodeIDs{4}, kind: replica.ReadReply})
	read := c.Submit(5, scripted.BuildGet())
	for _, sent := range delayed.intercepted {
		if sent.Position.Index < lastIndex {
			c.nodes[5].receive(sent)
		}
	}
	if last := c.getStatus(5).Last.Index; last != lastIndex {
		t.Fatalf("the log of node 5 ends at index %d, expected %d", last, lastIndex)
	}
	fourthReply.release()
	c.nodes[5].timersStopped = false
	c.expectRefusal(read)
}

// The first process learns of its recovery entry only after it has received that of the second.
func TestRecoveryEntryBeforeReplacementEndsNoRecovery(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.suppressCampaigns()
	delayed := c.drop(filter{to: nodeIDs{3}, predicate: func(sent *envelope) bool { return sent.RecoveryIndex != 0 }})
	appends := c.record(filter{to: nodeIDs{2}, kind: replica.Append})
	c.start(3)
	c.nodes[3].env.IsDiskVerified = false
	c.Advance(settleDelay)
	delayed.remove()
	first := c.replaceNode3(disk{})
	c.switchMachine(first)
	c.Partition(3)
	for _, sent := range appends.intercepted {
		first.receive(sent)
	}
	delayed.replay()
	c.ExpectFlags(3, true, true)
}

func TestDiskThatRanElsewhereCompletesNoQuorum(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.switchMachine(c.replaceNode3(c.copyDisk(3)))
	c.start(3) // the first machine's marker verifies the disk
	c.expectNoQuorumWithNode3()
}

// Node 3 receives the entry that names the second machine, so no coordinator doubts it, but not the write after it.
func TestDiskThatRanElsewhereIsLostOnceItLearnsOfThat(t *testing.T) {
	c := startCluster(t, majorityTable)
	appends := c.record(filter{to: nodeIDs{4}, kind: replica.Append, predicate: func(*envelope) bool { return !c.IsCut[1][4] }})
	c.switchMachine(c.replaceNode3(c.copyDisk(3)))
	c.start(3)
	c.Partition(3, 4, 5)
	for _, sent := range appends.intercepted {
		c.nodes[3].receive(sent)
	}
	if own, other := c.getStatus(3).Last, c.getStatus(4).Last; own != other {
		t.Fatalf("the log of node 3 ends at %v, expected %v", own, other)
	}
	c.expectNoQuorumWithNode3()
}

// A leader has named a new process of the first machine, which has received nothing.
func TestLaterEntryOfOwnLineageDoesNotVerifyDiskThatRanElsewhere(t *testing.T) {
	c := startCluster(t, majorityTable)
	first := c.replaceNode3(c.copyDisk(3))
	c.Heal()
	c.switchMachine(first)
	c.restartWithoutRecoveryEntry()
	c.expectNoQuorumWithNode3()
}

// restartWithoutRecoveryEntry restarts node 3, and lets only the others receive the entry that names it.
func (c *cluster) restartWithoutRecoveryEntry() {
	c.T.Helper()
	lastIndex := c.getStatus(1).Last.Index
	c.drop(filter{from: nodeIDs{1}, to: nodeIDs{3}, predicate: func(sent *envelope) bool { return len(sent.Payload) > 0 }})
	c.start(3)
	c.WaitUntil("node 5 has the recovery entry", func() bool { return c.getStatus(5).CommitIndex > lastIndex })
}

func TestProcessRestartBeforeRecoveryEntryNeedsNoOperator(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.nodes[3].lineageID = 7
	c.restartWithoutRecoveryEntry()
	c.crash(1, 2)
	c.start(3)
	c.Put(c.WaitForLeader(3, 4, 5), "new")
}

func TestOperatorTrustsDiskThatLacksEntryFromBeforeReboot(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.nodes[3].lineageID = 1
	c.restartWithoutRecoveryEntry()
	c.crash(1, 2)
	c.startOnSecondMachine(3, c.copyDisk(3))
	c.expectNoLeader(2*recoveryTimeout, 3, 4, 5)
	c.trustDisks(3, 4, 5)
	c.Put(c.WaitForLeader(3, 4, 5), "new")
}

// The first process has answered a later request than the second, and its reply arrives last.
func TestDelayedReplyOfEndedProcessSupersedesNoLaterOne(t *testing.T) {
	c := startCluster(t, majorityTable)
	requests := c.record(filter{to: nodeIDs{3}, kind: replica.Append})
	replies := c.drop(filter{from: nodeIDs{3}, kind: replica.AppendReply})
	c.start(3)
	c.WaitUntil("node 3 has replied twice", func() bool { return len(replies.intercepted) > 1 })
	replies.remove()
	c.start(3)
	c.nodes[3].receive(requests.intercepted[0])
	c.waitForRecovery(3)
	lastIndex := c.getStatus(1).Last.Index
	if replies.replay(); c.getStatus(1).Last.Index != lastIndex {
		t.Fatal("the leader has appended a recovery entry for the process that has ended")
	}
}

// The first node 4 and the two silent nodes have R votes, so they would answer reads that miss the write.
func TestClonedDiskCommitsNothingBesideReadQuorumOfItsOriginal(t *testing.T) {
	c := startCluster(t, buildTable(3, 4, 1, 1, 1, 1, 1, 1))
	c.Partition(5, 6)
	c.startOnSecondMachine(4, c.copyDisk(4))
	c.Advance(3 * recoveryTimeout)
	c.ExpectFlags(4, true, false)
	c.Partition(6)
	c.waitForRecovery(4)
}

// Commit ef65440 logs such an entry for a node that lacks the map of version 4.
func TestEntryWithoutLineageRaisesNoDoubt(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.nodes[3].lineageID = 0
	c.restartWithoutRecoveryEntry()
	c.crash(1, 2)
	c.nodes[3].lineageID = 7
	c.start(3)
	c.Put(c.WaitForLeader(3, 4, 5), "new")
}
