package replica_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func TestEveryIncarnationDrawsBootIDAndRecovers(t *testing.T) {
	c := createCluster(t, majorityTable)
	bootIDs := map[uint64]bool{}
	expectNewIncarnation := func(expected quorum.Flags) {
		t.Helper()
		c.nodes[5].replica.Receive(1, &replica.Message{Kind: replica.ReadRequest})
		reply := c.inFlight[len(c.inFlight)-1]
		if bootIDs[reply.BootID] || reply.Flags != expected|quorum.Verified {
			t.Fatalf("reply has boot ID %x and flags %b, expected a new ID and flags %b", reply.BootID, reply.Flags, expected)
		}
		bootIDs[reply.BootID] = true
	}
	expectNewIncarnation(quorum.Recovering)
	c.elect(1)
	c.waitForRecovery(5)
	c.start(5)
	expectNewIncarnation(quorum.Recovering)
	c.waitForRecovery(5)
	c.wipe(5)
	expectNewIncarnation(quorum.Recovering | quorum.Lost)
	c.waitForRecovery(5)
	c.Advance(settleDelay)
	c.reweight(1, buildTable(2, 3, 1, 1, 1, 1))
	expectNewIncarnation(quorum.Recovering | quorum.Lost)
}

func TestLostStateMarkIsFlushedAndStaysUntilRecoveryEnds(t *testing.T) {
	c := startCluster(t, majorityTable)
	undetected := c.dropAcross(1, 5)
	c.wipe(5)
	c.WaitUntil("node 5 has a state copy", c.nodes[5].replica.HasData)
	c.start(5)
	c.ExpectFlags(5, true, true)

	undetected.remove()
	c.waitForRecovery(5)
	c.start(5)
	c.ExpectFlags(5, true, false)
}

func TestRecoveryNeedsEntryThatIsBothCommittedAndFlushed(t *testing.T) {
	c := startCluster(t, majorityTable)
	lastIndex := c.getStatus(1).Last.Index
	undetected := c.dropAcross(1, 5)
	c.start(5)
	c.Advance(settleDelay)
	if index := c.getStatus(5).Last.Index; index != lastIndex+1 {
		t.Fatalf("the last index is %d, expected one no-op after %d", index, lastIndex)
	}
	c.ExpectFlags(5, true, false)
	undetected.remove()
	c.waitForRecovery(5)

	c.Advance(settleDelay)
	c.start(5)
	c.setDiskStalled(true, 5)
	c.Advance(settleDelay)
	if status := c.getStatus(5); status.CommitIndex != lastIndex+2 {
		t.Fatalf("the commit index is %d, expected the no-op at %d", status.CommitIndex, lastIndex+2)
	}
	c.ExpectFlags(5, true, false)
	c.setDiskStalled(false, 5)
	c.waitForRecovery(5)
}

func TestDeposedLeaderCannotEndRecovery(t *testing.T) {
	c := startCluster(t, majorityTable)
	// Node 1 stays unaware of its successor, and its whole log is committed.
	c.pause(1)
	c.Partition(2, 3, 4)
	c.elect(3)
	c.Put(3, "new")
	c.wipe(2)
	c.Heal()
	c.dropAcross(1, 2, 5)
	c.resume(1)
	c.WaitUntil("node 2 has a state copy", c.nodes[2].replica.HasData)
	c.Advance(settleDelay)
	c.expectReadRefusal(1, 2, 5)
	c.ExpectFlags(2, true, true)
}

func TestRecoveryIndexForEarlierBootIDIsIgnored(t *testing.T) {
	c := startCluster(t, majorityTable)
	duplicates := c.record(filter{to: nodeIDs{5}, kind: replica.Append})
	c.start(5)
	c.waitForRecovery(5)
	c.Partition(5)
	c.start(5)
	duplicates.release()
	c.ExpectFlags(5, true, false)
}

// A recovery that polls its peers' positions fails here: no peer that it polls has the entry yet.
func TestAcknowledgementInFlightFromLostDiskLosesNoWrite(t *testing.T) {
	c := startCluster(t, majorityTable)
	image := c.copyDisk(2)
	acknowledgement := c.drop(filter{from: nodeIDs{2}, to: nodeIDs{1}, kind: replica.AppendReply})
	appendToThird := c.drop(filter{from: nodeIDs{1}, to: nodeIDs{3}})
	c.drop(filter{from: nodeIDs{1}, to: nodeIDs{4, 5}})
	write := c.Submit(1, c.BuildPut("new"))

	c.drop(filter{from: nodeIDs{1}, to: nodeIDs{2}})
	c.rollBack(2, image)
	c.expectValue("old", 2)

	acknowledgement.release()
	appendToThird.release()
	c.ExpectStatus(write, command.StatusOK)
	c.Partition(2, 4, 5)
	c.expectReadRefusal(2, 4, 5)
	c.expectNoLeader(time.Second, 2, 4, 5)

	c.rules = nil
	c.Heal()
	c.waitForRecovery(2)
	c.expectValue("new", 2, 4, 5)
}

func TestLeaderForgetsAcknowledgementOfEarlierIncarnation(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.drop(filter{to: nodeIDs{4, 5}})
	third := c.drop(filter{from: nodeIDs{3}})
	duplicates := c.record(filter{from: nodeIDs{2}, kind: replica.AppendReply})
	write := c.Submit(1, c.BuildPut("new"))
	duplicates.remove()
	c.wipe(2)
	c.WaitUntil("node 2 has a state copy", c.nodes[2].replica.HasData)
	duplicates.replay()
	third.release()
	c.expectPending(write, settleDelay)
}

func TestReplyCountsWithFlagsThatItCarried(t *testing.T) {
	c := startCluster(t, majorityTable)
	image := c.copyDisk(3)
	c.Partition(4, 5)
	c.Put(1, "new")
	c.rollBack(3, image)
	c.Partition(3, 4, 5)
	staleReply := c.drop(filter{from: nodeIDs{3}, to: nodeIDs{5}})
	read := c.Submit(5, scripted.BuildGet())
	c.Advance(tickInterval)

	// Node 3 recovers, and node 5 sees that in another round, before the reply with the old position arrives.
	staleReply.intercepted = slices.DeleteFunc(staleReply.intercepted, func(sent *envelope) bool { return sent.Kind != replica.ReadReply })
	staleReply.predicate = func(sent *envelope) bool { return sent.RPCID == staleReply.intercepted[0].RPCID }
	c.drop(filter{from: nodeIDs{1, 2}, to: nodeIDs{5}})
	c.Heal()
	c.waitForRecovery(3)
	c.Submit(5, scripted.BuildGet())
	c.Advance(tickInterval)
	c.expectPending(read, 0)
	staleReply.replay()
	c.expectRefusal(read)
}

func TestVoteIsRecordedForCandidateBootID(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Partition(1)
	c.drop(filter{kind: replica.Append})
	votes := c.record(filter{to: nodeIDs{3}, kind: replica.Vote})
	c.winElection(2)
	c.start(3)
	c.suppressCampaigns()

	replies := c.record(filter{from: nodeIDs{3}, kind: replica.VoteReply})
	votes.replay()
	// The same request from a candidate that has forgotten its term.
	votes.intercepted[0].BootID++
	votes.replay()
	if same, restarted := replies.intercepted[0].Accepted, replies.intercepted[1].Accepted; !same || restarted {
		t.Fatalf("accepted is %t for the same boot ID and %t for a new one, expected true and false", same, restarted)
	}
}

func TestVoteInFlightFromLostDiskElectsNobodyAfterRecovery(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Partition(3, 4, 5)
	others := c.suppressCampaigns(5)
	delayedRequest := c.drop(filter{to: nodeIDs{4}, kind: replica.Vote})
	c.WaitUntil("node 3 has voted", func() bool { return c.getStatus(3).Term > c.getStatus(1).Term })
	c.pause(5)
	others.remove()

	// Node 3 forgets its vote, and recovers in the earlier term.
	c.wipe(3)
	c.Heal()
	c.waitForRecovery(3)
	c.Put(1, "new")
	c.resume(5)
	delayedRequest.release()
	if c.getStatus(5).IsLeader {
		t.Fatal("node 5 leads without the committed entries")
	}
	c.expectValue("new", c.WaitForLeader(1, 2, 3, 4))
}
