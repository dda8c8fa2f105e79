package replica_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

type fastPairPlanner struct{}

func (fastPairPlanner) PlanFastTable(quorum.ShardID, []quorum.NodeID) (table quorum.Table, reason string, found bool) {
	return fastPairTable, "test", true
}

// requestFastPairTable returns with node 2 a candidate that has requested fastPairTable of node 1, and the slow votes held.
// Nodes 1, 4 and 5 receive no Append of node 2.
func (c *cluster) requestFastPairTable() *rule {
	c.nodes[2].env.Planner = fastPairPlanner{}
	c.drop(filter{kind: replica.Append, from: nodeIDs{2}, to: nodeIDs{1, 4, 5}})
	campaigns := c.suppressCampaigns(2)
	held := c.delayMajority(protocol.Version6)
	campaigns.remove()
	return held
}

// deliverMatching is deliverHop for some of the held messages.
func (r *rule) deliverMatching(selected filter) {
	others := slices.DeleteFunc(slices.Clone(r.intercepted), selected.matches)
	r.intercepted = slices.DeleteFunc(r.intercepted, func(sent *envelope) bool { return !selected.matches(sent) })
	r.deliverHop()
	r.intercepted = append(others, r.intercepted...)
}

func TestRequestedChangeCommitsInTheSlowHopOfTheElection(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.requestFastPairTable().deliverHop()
	c.Put(2, "new")
	c.expectTable(3, fastPairTable)
}

func TestWinnerWaitsBrieflyForItsPredecessor(t *testing.T) {
	c := startCluster(t, majorityTable)
	held := c.requestFastPairTable()
	c.Advance(600 * time.Millisecond)
	held.deliverMatching(filter{from: nodeIDs{4}})
	c.Advance(50 * time.Millisecond)
	held.deliverMatching(filter{from: nodeIDs{1}})
	c.Put(2, "new")
}

func TestWinnerLeadsWithoutItsPredecessor(t *testing.T) {
	c := startCluster(t, majorityTable)
	held := c.requestFastPairTable()
	c.Advance(600 * time.Millisecond)
	held.deliverMatching(filter{from: nodeIDs{4}})
	c.Advance(110 * time.Millisecond)
	if !c.getStatus(2).IsLeader {
		t.Error("node 2 does not lead after an eighth of its ballot's duration")
	}
}

// Node 1 is the only member of the old quorum {1, 4, 5} that knows of the change.
func TestRequestedJointEntrySurvivesThePredecessorsCrash(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.nodes[1].timersStopped = true // a tick would save the log too
	c.requestFastPairTable().deliverHop()
	c.Put(2, "new")
	c.crash(1)
	c.start(1)
	if status := c.getStatus(1); !slices.Equal(status.Table.Members, fastPairTable.Members) {
		t.Errorf("node 1 restarts with the table %+v, expected %+v", status.Table, fastPairTable)
	}
}

// The joint entry reaches only nodes 1 and 2, so nodes 3, 4 and 5 may replace it.
func TestRequestedJointEntryNeedsAWriteQuorum(t *testing.T) {
	c := startCluster(t, majorityTable)
	committedIndex := c.getStatus(1).CommitIndex
	c.drop(filter{kind: replica.Append, to: nodeIDs{3}})
	c.requestFastPairTable().deliverHop()
	c.expectUncommittedChange(committedIndex)
}

// Node 3 may have forgotten a later term, whose leader lacks the joint entry.
func TestRequestedJointEntryIgnoresARecoveringMember(t *testing.T) {
	c := startCluster(t, majorityTable)
	committedIndex := c.getStatus(1).CommitIndex
	held := c.requestFastPairTable()
	c.crash(3)
	c.start(3)
	held.deliverHop()
	c.expectUncommittedChange(committedIndex)
}

func (c *cluster) expectUncommittedChange(committedIndex uint64) {
	c.T.Helper()
	c.Advance(100 * time.Millisecond)
	if status := c.getStatus(2); !status.IsLeader || !status.Changing || status.CommitIndex != committedIndex {
		c.T.Errorf("node 2 has the status %+v, expected a leader with a change in flight and the commit index %d", status, committedIndex)
	}
}

// A joint entry after an uncommitted final one would be two steps ahead of a rival's table.
func TestPredecessorAppendsNoChangeWhileOneIsInFlight(t *testing.T) {
	c := startCluster(t, majorityTable)
	jointIndex := c.getStatus(1).Last.Index + 1
	c.drop(filter{kind: replica.AppendReply, predicate: func(sent *envelope) bool { return sent.Position.Index > jointIndex }})
	c.beginReweight(1, buildTable(3, 3, 1, 1, 1, 1, 1))
	before := c.getStatus(1)
	c.requestFastPairTable()
	if after := c.getStatus(1); after.Term != before.Term+1 || after.Table.Epoch != before.Table.Epoch {
		t.Errorf("node 1 has the status %+v, expected term %d and epoch %d", after, before.Term+1, before.Table.Epoch)
	}
}

func TestConditionalVoteKeepsItsEntriesBehindAnotherDeferredReply(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.drop(filter{kind: replica.Append, from: nodeIDs{1}})
	c.setDiskStalled(true, 1)
	c.Submit(1, c.BuildPut("uncommitted"))
	c.deliverAll()
	// The refusal of this outdated request waits for the flush.
	c.nodes[1].receive(&envelope{Message: replica.Message{Kind: replica.Vote}, from: 3, to: 1})
	c.nodes[2].env.Planner = fastPairPlanner{}
	c.suppressCampaigns(2)
	c.drop(filter{kind: replica.PreVote, to: nodeIDs{1}})
	held := c.delayMajority(protocol.Version6)
	c.setDiskStalled(false, 1)
	c.deliverAll()
	held.deliverHop()
	c.Put(2, "new")
}

// reservePlanner finds a table only with node 6.
type reservePlanner struct{ table quorum.Table }

func (p reservePlanner) PlanFastTable(_ quorum.ShardID, ready []quorum.NodeID) (table quorum.Table, reason string, found bool) {
	return p.table, "test", slices.Contains(ready, 6)
}

// Node 6 is fast and has no vote. It may gain one only if it has the current table.
func TestRequestedChangePromotesAMemberThatHasTheTable(t *testing.T) {
	for _, hasTable := range []bool{true, false} {
		c := startCluster(t, buildTable(3, 3, 1, 1, 1, 1, 1, 0))
		if !hasTable {
			c.drop(filter{kind: replica.Append, to: nodeIDs{6}})
		}
		c.beginReweight(1, buildTable(3, 3, 1, 1, 1, 1, 1, 0))
		c.Advance(settleDelay)
		c.nodes[2].env.Planner = reservePlanner{buildTable(3, 3, 1, 1, 1, 1, 0, 1)}
		c.nodes[6].lateNodes = nodeIDs{1, 4, 5}
		c.suppressCampaigns(2)
		c.delayMajority(protocol.Version6)
		if status := c.getStatus(1); (status.Table.GetVotes(6) == 1) != hasTable || status.IsLeader {
			t.Errorf("node 1 has the status %+v, expected a follower that has promoted node 6: %t", status, hasTable)
		}
	}
}
