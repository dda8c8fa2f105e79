package replica_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// Node 3 votes for node 2, loses its disk, and recovers in the previous term, so it can vote again.
// Only the refusals of the members that have its recovery entry keep its first vote from counting.
func TestConditionalVoteBringsNoRecoveryEntry(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.suppressCampaigns(2)
	requests := c.drop(filter{from: nodeIDs{2}, to: nodeIDs{1, 4, 5}})
	replies := c.drop(filter{from: nodeIDs{3}, to: nodeIDs{1, 4, 5}})
	c.delayMajority(protocol.Version6).remove()
	handover := replica.Message{Kind: replica.Handover, Term: c.getStatus(2).Term, Position: c.getStatus(2).Last}
	c.nodes[2].receive(&envelope{Message: handover, from: 1, to: 2})
	c.deliverAll()
	term := c.getStatus(2).Term
	if votedTerm := c.getStatus(3).Term; votedTerm != term || c.getStatus(1).Term != term-1 {
		t.Fatalf("nodes 1 and 3 are in terms %d and %d, expected %d and %d", c.getStatus(1).Term, votedTerm, term-1, term)
	}
	c.drop(filter{from: nodeIDs{2}, to: nodeIDs{3}})
	c.nodes[3].lateNodes = nil
	c.wipe(3)
	replies.remove()
	c.waitForRecovery(3)

	// Nodes 1, 3 and 5 elect node 5 in the term of node 2's ballot.
	c.drop(filter{to: nodeIDs{2, 4}, from: nodeIDs{1, 3, 5}})
	if err := c.nodes[1].replica.HandOverTo(5); err != nil {
		t.Fatal(err)
	}
	c.WaitUntil("node 5 leads", func() bool { return c.getStatus(5).IsLeader })
	if rivalTerm := c.getStatus(5).Term; rivalTerm != term {
		t.Fatalf("node 5 leads term %d, expected %d", rivalTerm, term)
	}
	requests.deliverMatching(filter{kind: replica.Vote, to: nodeIDs{4}})
	c.expectNoLeader(time.Second, 2)
}

// The fast pair has committed alone, and the old table's quorum {1, 4, 5} has only the predecessor's copy of the joint entry.
func TestRequestedChangeSurvivesThePredecessorsOldDisk(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		c := startCluster(t, majorityTable)
		image := c.copyDisk(1)
		held := c.requestFastPairTable()
		held.deliverHop()
		c.Put(2, "new")
		c.Partition(2, 3)
		held.remove()
		if isWiped {
			image = disk{}
		}
		c.rollBack(1, image)
		c.nodes[1].env.IsDiskVerified = false
		c.expectNoLeader(3*recoveryTimeout, 1, 4, 5)
		c.expectReadRefusal(1, 4, 5)
	}
}

// The winner crashes after the commit of the joint entry, with a final entry that no other member has.
func TestRequestedChangeEndsAfterTheWinnersCrash(t *testing.T) {
	c := startCluster(t, majorityTable)
	committedIndex := c.getStatus(1).CommitIndex
	c.drop(filter{kind: replica.Append, from: nodeIDs{2}, predicate: func(sent *envelope) bool { return sent.Commit > committedIndex }})
	held := c.requestFastPairTable()
	held.deliverHop()
	if c.getStatus(2).CommitIndex == committedIndex || len(c.getStatus(3).PreviousTable.Members) == 0 {
		t.Fatal("expected node 2 to commit the joint entry, and node 3 to lack the final one")
	}
	c.crash(2)
	c.nodes[3].lateNodes = nil
	held.release()
	c.Put(c.WaitForLeader(1, 3, 4, 5), "new")
	c.Advance(settleDelay)
	c.expectTable(4, fastPairTable)
}

func TestDuplicatesOfARequestedChangeAppendNothing(t *testing.T) {
	c := startCluster(t, majorityTable)
	requests := c.record(filter{kind: replica.EarlyVote})
	votes := c.record(filter{kind: replica.ConditionalVote})
	held := c.requestFastPairTable()
	requests.replay()
	held.deliverHop()
	c.Put(2, "new")
	before := c.getStatus(2)
	requests.release()
	votes.release()
	if after := c.getStatus(2); !after.IsLeader || after.Last != before.Last || after.Table.Epoch != c.getStatus(1).Table.Epoch {
		t.Errorf("node 2 has the status %+v, expected a leader at %v with the epoch of node 1", after, before.Last)
	}
}

// The read's limit is from node 1's first term. It leads again when the barrier passes, with a write that committed before the read.
func TestReadOfADeposedLeaderWaitsForItsSuccessorsWrite(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.setProtocolVersion(protocol.Version6)
	c.Advance(settleDelay)
	cut := c.dropAcross(1)
	for _, id := range (nodeIDs{2, 3, 4, 5}) {
		c.nodes[id].lateNodes = nodeIDs{1}
	}
	c.elect(2)
	c.Put(2, "new")
	for _, id := range (nodeIDs{2, 3, 4, 5}) {
		c.nodes[id].lateNodes = nil
	}
	positions := c.drop(filter{kind: replica.ReadReply, to: nodeIDs{1}})
	c.drop(filter{kind: replica.Append, to: nodeIDs{1}})
	read := c.Submit(1, scripted.BuildGet())
	cut.remove()
	c.drop(filter{kind: replica.AppendReply, to: nodeIDs{1}})
	c.suppressCampaigns(1)
	c.crash(2)
	handover := replica.Message{Kind: replica.Handover, Term: c.getStatus(3).Term, Position: c.getStatus(1).Last}
	c.nodes[1].receive(&envelope{Message: handover, from: 2, to: 1})
	c.WaitUntil("node 1 leads again", func() bool { return c.getStatus(1).IsLeader && c.getStatus(1).Term > handover.Term })
	c.WaitUntil("the barrier has its replies", func() bool { return len(positions.intercepted) >= 3 })
	positions.release()
	c.expectValueOrRefusal("new", read)
}
