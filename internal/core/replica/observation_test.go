package replica_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

func (c *cluster) rebootNodes(ids ...quorum.NodeID) {
	for _, id := range ids {
		c.start(id)
		c.nodes[id].env.IsDiskVerified = false
	}
}

// stallDisk makes every later reply of the node wait for a flush that does not end.
func (c *cluster) stallDisk(id quorum.NodeID) {
	c.setDiskStalled(true, id)
	c.nodes[id].replica.SetLostState(true)
	c.nodes[id].replica.SetLostState(false)
}

func TestPowerLossWithStalledDiskRecoversAlone(t *testing.T) {
	// Node 1 has the longest log.
	for _, stalled := range (nodeIDs{1, 5}) {
		t.Run(fmt.Sprint("node ", stalled), func(t *testing.T) {
			c := startCluster(t, majorityTable)
			undetected := c.dropAcross(1)
			c.Submit(1, c.BuildPut("uncommitted"))
			undetected.remove()
			c.rebootNodes(1, 2, 3, 4, 5)
			c.stallDisk(stalled)
			c.Put(c.WaitForLeader(1, 2, 3, 4, 5), "new")
		})
	}
}

func TestStalledDiskWithLastCopyLosesNoWrite(t *testing.T) {
	c := startCluster(t, majorityTable)
	first, second := c.copyDisk(1), c.copyDisk(2)
	c.Partition(4, 5)
	c.Put(1, "new")
	c.nodes[1].disk, c.nodes[2].disk = first, second
	c.rebootNodes(1, 2, 3, 4, 5)
	c.stallDisk(3)
	c.Heal()
	c.expectValue("new", c.WaitForLeader(1, 2, 4, 5))
}

func TestUnflushedRepliesReachNoThreshold(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.rebootNodes(1, 2, 3, 4, 5)
	for _, id := range (nodeIDs{3, 4, 5}) {
		c.stallDisk(id)
	}
	c.expectNoLeader(3*recoveryTimeout, 1, 2, 3, 4, 5)
}

// A released version would take an unflushed AppendReply for an acknowledgement.
func TestNoReplyPrecedesItsFlushBeforeVersion4(t *testing.T) {
	const kindMask = 0x0f
	c := startCluster(t, majorityTable)
	c.rebootNodes(5)
	c.stallDisk(5)
	replies := c.record(filter{from: nodeIDs{5}, predicate: func(sent *envelope) bool {
		return replica.MessageKind(sent.AppendTo(nil)[0]&kindMask) == replica.AppendReply
	}})
	if c.Advance(recoveryTimeout); len(replies.intercepted) > 0 {
		t.Fatalf("node 5 sent %+v", replies.intercepted[0].Message)
	}
}

func TestFailedDiskWithLastCopyLosesNoWrite(t *testing.T) {
	c := startCluster(t, majorityTable)
	first, second := c.copyDisk(1), c.copyDisk(2)
	c.crash(4, 5)
	c.Put(1, "new")
	c.nodes[1].disk, c.nodes[2].disk = first, second
	c.rebootNodes(1, 2, 3, 4, 5)
	c.nodes[3].env.DiskFailed, c.nodes[3].diskStalled = true, true
	c.expectValue("new", c.WaitForLeader(1, 2, 4, 5))
}

// Node 1 observes node 5, which later elects another leader with nodes 2 and 3. Those two then forget it.
func TestObservationEndsAtRestartOfAnotherMember(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.drop(filter{from: nodeIDs{1}, to: nodeIDs{5}, predicate: func(sent *envelope) bool { return len(sent.Payload) > 0 }})
	c.rebootNodes(5)
	c.Advance(settleDelay)
	second, third := c.copyDisk(2), c.copyDisk(3)
	c.pause(1)
	c.pause(4)
	c.trustDisks(2, 3, 5)
	c.Put(c.WaitForLeader(2, 3), "new")

	c.crash(5)
	c.nodes[2].disk, c.nodes[3].disk, c.nodes[1].inbox, c.nodes[4].inbox = second, third, nil, nil
	c.rebootNodes(2, 3)
	c.resume(1)
	c.resume(4)
	c.expectReadsRefused(1, 3*recoveryTimeout)
	c.start(5)
	c.waitForRecovery(2, 3, 5)
	c.expectValue("new", 2)
}

// observeVoterBeforeItsRecoveryEntryIsFlushed lets node 5 learn that its recovery entry is committed while it flushes that entry.
// It then replaces nodes 2 and 3 by clones, of which node 5 receives no entry, and returns their first machines.
func (c *cluster) observeVoterBeforeItsRecoveryEntryIsFlushed() (firstMachines []*node) {
	c.suppressCampaigns()
	recoveryEntry := c.drop(filter{to: nodeIDs{5}, predicate: func(sent *envelope) bool { return sent.RecoveryIndex != 0 }})
	c.rebootNodes(5)
	c.Advance(settleDelay)
	c.setDiskStalled(true, 5)
	recoveryEntry.release()
	c.Advance(2 * replica.RoundTimeout)
	c.drop(filter{to: nodeIDs{5}, kind: replica.Append, predicate: func(sent *envelope) bool { return len(sent.Payload) > 0 }})
	return []*node{c.startOnSecondMachine(2, c.copyDisk(2)), c.startOnSecondMachine(3, c.copyDisk(3))}
}

// resumeReplacedProcessesBesideObservedVoter cuts node 5 off after each tick in turn, until the leader commits with its observation.
func resumeReplacedProcessesBesideObservedVoter(t *testing.T, table quorum.Table) (commitCount int) {
	for partitionDelay := time.Duration(0); partitionDelay <= replica.RoundTimeout && commitCount < 3; partitionDelay += tickInterval {
		c := startCluster(t, table)
		firstMachines := c.observeVoterBeforeItsRecoveryEntryIsFlushed()
		c.Advance(partitionDelay)
		c.Partition(5)
		c.Advance(2 * recoveryTimeout)
		if c.getStatus(2).Recovering {
			continue
		}
		commitCount++
		c.Put(1, "new")

		c.Partition(2, 3, 5)
		for _, machine := range firstMachines {
			c.switchMachine(machine)
		}
		c.setDiskStalled(false, 5)
		c.expectReadsRefused(2, 2*recoveryTimeout)
		c.rules = nil
		c.Heal()
		c.Advance(settleDelay)
		c.waitForRecovery(2, 3, 5)
		c.expectValue("new", 2, 3, 5)
	}
	return commitCount
}

func TestObservedVoterCompletesNoQuorumWithReplacedProcesses(t *testing.T) {
	if resumeReplacedProcessesBesideObservedVoter(t, majorityTable) == 0 {
		t.Fatal("no schedule committed with the observation of node 5")
	}
}

// Node 4 has no vote, so node 5 and the first machines would pass rule C without node 1, although node 5 is unverified.
func TestObservationNeedsWriteVotesBesideReplacedProcesses(t *testing.T) {
	commitCount := resumeReplacedProcessesBesideObservedVoter(t, buildTable(3, 3, 1, 1, 1, 0, 1))
	if commitCount != 0 {
		t.Fatalf("%d schedules committed with the observation of node 5, expected none", commitCount)
	}
}

// Node 4 is dead, so observing node 5 would complete no quorum. The shard needs node 5 to recover instead.
func TestRebootDoesNotPostponeCommittedRecoveryOfAnotherMember(t *testing.T) {
	c := startCluster(t, majorityTable)
	recoveryEntry := c.drop(filter{to: nodeIDs{5}, predicate: func(sent *envelope) bool { return sent.RecoveryIndex != 0 }})
	c.rebootNodes(5)
	c.Advance(settleDelay)
	c.setDiskStalled(true, 5)
	recoveryEntry.release()
	c.Advance(2 * replica.RoundTimeout)
	c.crash(4)
	c.rebootNodes(3)
	c.Advance(replica.RoundTimeout)
	c.setDiskStalled(false, 5)
	c.waitForRecovery(3, 5)
	c.Put(c.WaitForLeader(1, 2, 3, 5), "new")
}
