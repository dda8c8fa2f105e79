package replica_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// An idle shard sends nothing, so each belief about its leader needs an event that corrects it.

func TestReplicaWithoutDataDoesNotDefendFormerLeader(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.drop(filter{kind: replica.StateCopy})
	c.wipe(5)
	c.WaitUntil("node 5 follows node 1", func() bool { return c.getStatus(5).Leader == 1 })
	replies := c.record(filter{from: nodeIDs{5}, kind: replica.PreVoteReply})
	candidate := c.getStatus(2)
	c.nodes[5].replica.Receive(2, &replica.Message{Kind: replica.PreVote, Urgent: true, Term: candidate.Term, Position: candidate.Last})
	c.Advance(settleDelay)
	if len(replies.intercepted) != 1 || !replies.intercepted[0].Accepted {
		t.Fatalf("node 5 sent %d pre-vote replies, expected one that accepts", len(replies.intercepted))
	}
}

func TestRemovedLeaderIsReplacedWhenItsHandoverIsLost(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.drop(filter{kind: replica.Handover})
	c.beginReweight(1, buildTable(2, 3, -1, 1, 1, 1, 1))
	c.WaitUntil("node 1 steps down", func() bool { return !c.getStatus(1).IsLeader })
	c.WaitForLeader(2, 3, 4, 5)
}

func TestDelayedAppendDoesNotReviveRemovedLeader(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.drop(filter{kind: replica.Handover})
	campaigns := c.suppressCampaigns()
	delayed := c.record(filter{from: nodeIDs{1}, kind: replica.Append})
	c.beginReweight(1, buildTable(2, 3, -1, 1, 1, 1, 1))
	c.WaitUntil("node 1 deletes its data", func() bool { return !c.nodes[1].replica.HasData() })
	delayed.release()
	campaigns.remove()
	c.WaitForLeader(2, 3, 4, 5)
}

func TestDeposedLeaderReleasesRemovedFollower(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Advance(settleDelay)
	c.pause(1)
	c.pause(5)
	lost := c.dropAcross(1, 5)
	c.elect(2)
	c.reweight(2, buildTable(2, 3, 1, 1, 1, 1))
	c.Advance(settleDelay)
	lost.remove()
	c.resume(1)
	c.resume(5)
	c.WaitUntil("node 5 deletes its data", func() bool { return !c.nodes[5].replica.HasData() })
}

func TestIdleLeaderLearnsOfRemovalAfterConnectionReset(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Advance(settleDelay)
	c.pause(1)
	lost := c.dropAcross(1)
	c.elect(2)
	c.reweight(2, buildTable(2, 3, -1, 1, 1, 1, 1))
	c.Advance(settleDelay)
	lost.remove()
	c.resume(1)
	c.nodes[1].replica.NoteConnectionReset(2)
	c.Advance(settleDelay)
	c.expectNoData(1)
}

func TestRemovedReplicaAsksIntendedMembersWhenItsPeersAreGone(t *testing.T) {
	c := startCluster(t, buildTable(2, 2, 1, 1, 1, 0, 0))
	c.reweight(1, buildTable(2, 2, 1, 1, 1))
	c.crash(3)
	c.reweight(1, buildTable(2, 2, 1, 1, -1, 0, 0))
	c.Advance(settleDelay)
	c.reweight(1, buildTable(1, 2, -1, -1, -1, 1, 1))
	c.WaitForLeader(4, 5)
	c.crash(1, 2)
	c.start(3)
	c.nodes[3].replica.SetIntendedMembers([]quorum.NodeID{4, 5})
	c.WaitUntil("node 3 deletes its data", func() bool { return !c.nodes[3].replica.HasData() })
}

func TestRemovedLeaderSendsNoRemovalNoticeToItself(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.beginReweight(1, buildTable(2, 3, omitted, 1, 1, 1, 1))
	if status := c.getStatus(1); !status.IsLeader || status.Changing {
		t.Fatalf("node 1 has status %+v, expected it to lead after its removal", status)
	}
	notices := c.drop(filter{kind: replica.Remove})
	c.nodes[1].replica.RepeatRemoval(1)
	c.nodes[1].replica.RepeatRemoval(6)
	if c.deliverAll(); len(notices.intercepted) != 1 || notices.intercepted[0].to != 6 {
		t.Fatalf("node 1 sent %d removal notices, expected one, to node 6", len(notices.intercepted))
	}
}
