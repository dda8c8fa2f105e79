package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
)

// skewedTable has the quorum {1, 4}, which is disjoint from majorityTable's {2, 3, 5}.
var skewedTable = buildTable(3, 3, 2, 1, 1, 1, 0)

func (c *cluster) expectReweightError(leader quorum.NodeID, table quorum.Table, expected error) {
	c.T.Helper()
	if _, err := c.nodes[leader].replica.Reweight(table, "test", true); !errors.Is(err, expected) {
		c.T.Fatalf("Reweight returned %v, expected %v", err, expected)
	}
}

func (c *cluster) expectTable(id quorum.NodeID, expected quorum.Table) {
	c.T.Helper()
	if status := c.getStatus(id); status.Changing || !slices.Equal(status.Table.Members, expected.Members) {
		c.T.Fatalf("node %d has table %v (changing=%t), expected %v", id, status.Table.Members, status.Changing, expected.Members)
	}
}

func (c *cluster) expectNoData(id quorum.NodeID) {
	c.T.Helper()
	if status := c.getStatus(id); status.Last.Index != 0 || status.Store.KeyCount != 0 {
		c.T.Fatalf("node %d has position %v and %d keys, expected no data", id, status.Last, status.Store.KeyCount)
	}
}

func TestJointTableNeedsQuorumOfOldTableAndFallsBackWhenTruncated(t *testing.T) {
	c := startCluster(t, majorityTable)
	undetected := c.dropAcross(1, 4)
	c.beginReweight(1, skewedTable)
	write := c.Submit(1, c.BuildPut("on the new table's quorum"))
	c.expectPending(write, settleDelay)
	if epoch := c.getStatus(4).Table.Epoch; epoch != 2 {
		t.Fatalf("node 4 uses epoch %d, expected the uncommitted epoch 2", epoch)
	}
	c.Partition(1, 4)
	c.elect(2)
	c.Put(2, "new")
	c.expectReadRefusal(1, 4)
	c.expectNoLeader(recoveryTimeout, 4)

	undetected.remove()
	c.Heal()
	c.Advance(settleDelay)
	c.expectTable(4, majorityTable)
	c.expectValue("new", 1, 4)
}

func TestJointTableNeedsQuorumOfNewTable(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.drop(filter{kind: replica.AppendReply})
	c.beginReweight(1, skewedTable)
	c.rules = nil
	c.Partition(2, 3, 5)
	c.expectReadRefusal(2, 3, 5)
	c.expectNoLeader(recoveryTimeout, 2, 3, 5)
}

func TestChangeWaitsForCommitInTermAndForPreviousChange(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.crash(1)
	replies := c.drop(filter{kind: replica.AppendReply})
	c.winElection(2)
	next := buildTable(2, 3, 0, 1, 1, 1, 1)
	c.expectReweightError(2, next, replica.ErrBusy)
	c.expectReweightError(3, next, replica.ErrNotLeader)
	replies.release()
	c.Advance(settleDelay)

	replies = c.drop(filter{kind: replica.AppendReply})
	jointIndex := c.getStatus(2).Last.Index + 1
	c.beginReweight(2, next)
	for _, expectedIndex := range []uint64{jointIndex, jointIndex + 1} {
		if c.Advance(settleDelay); c.getStatus(2).Last.Index != expectedIndex {
			t.Fatalf("the last index is %d, expected %d", c.getStatus(2).Last.Index, expectedIndex)
		}
		c.expectReweightError(2, next, replica.ErrBusy)
		replies.replay()
	}
	c.expectTable(2, next)
}

func TestNewLeaderFinishesInheritedChange(t *testing.T) {
	c := startCluster(t, majorityTable)
	replies := c.drop(filter{kind: replica.AppendReply})
	c.beginReweight(1, skewedTable)
	c.crash(1)
	replies.remove()
	c.elect(2)
	c.Put(2, "new")
	c.expectTable(2, skewedTable)
}

func TestOnlyCaughtUpMemberGainsVotes(t *testing.T) {
	c := startCluster(t, majorityTable)
	voting := buildTable(3, 4, 1, 1, 1, 1, 1, 1)
	c.expectReweightError(1, voting, replica.ErrBusy)
	stateCopies := c.drop(filter{kind: replica.StateCopy})
	c.reweight(1, buildTable(3, 3, 1, 1, 1, 1, 1, 0))
	c.expectReweightError(1, voting, replica.ErrBusy)
	stateCopies.remove()
	c.Advance(settleDelay)

	// With the whole log, but recovering.
	others := c.drop(filter{from: nodeIDs{2, 3, 4, 5}})
	c.start(6)
	c.Advance(settleDelay)
	c.expectReweightError(1, voting, replica.ErrBusy)
	others.remove()
	c.Advance(settleDelay)
	c.reweight(1, voting)
}

func TestDeadMemberGainsVotesOnlyIfQuorumsStay(t *testing.T) {
	c := startCluster(t, buildTable(3, 3, 1, 1, 1, 1, 0))
	c.crash(4, 5)
	c.Advance(settleDelay)
	c.expectReweightError(1, buildTable(6, 6, 2, 2, 2, 4, 0), replica.ErrBusy)
	c.expectReweightError(1, buildTable(7, 8, 3, 3, 3, 2, 1), replica.ErrBusy)
	c.reweight(1, buildTable(7, 7, 3, 3, 3, 2, 0))
	c.Put(1, "new")
}

func TestTableWithoutResponsiveWriteQuorumIsNotProposed(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Partition(5)
	c.expectReweightError(1, buildTable(1, 5, 1, 1, 1, 1, 1), replica.ErrBusy)
}

func TestMemberWithZeroVotesCampaigns(t *testing.T) {
	c := startCluster(t, buildTable(3, 3, 1, 1, 1, 1, 1, 0))
	c.crash(1)
	c.elect(6)
	c.Put(6, "new")
}

func TestReplicaAnswersSenderThatItsTableDoesNotName(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Partition(5)
	c.reweight(1, buildTable(3, 3, 1, 1, 1, 1, 1, 0))
	c.reweight(1, buildTable(3, 3, 1, 0, 1, 1, 1, 1))
	// Node 5 has never heard of node 6, whose election and commits need it.
	c.Partition(4, 5, 6)
	c.elect(6)
	c.Put(6, "new")
}

func TestMemberWithUncommittedRemovalCampaignsAndHandsOver(t *testing.T) {
	c := startCluster(t, majorityTable)
	next := buildTable(2, 3, omitted, 1, 1, 1, 1)
	jointIndex := c.getStatus(1).Last.Index + 1
	final := c.drop(filter{kind: replica.Append, predicate: func(sent *envelope) bool { return sent.Position.Index >= jointIndex }})
	c.beginReweight(1, next)
	c.Partition(1)
	c.suppressCampaigns(1)
	c.WaitUntil("the leader steps down", func() bool { return !c.getStatus(1).IsLeader })
	final.remove()
	c.Heal()
	c.elect(1)
	c.Put(c.WaitForLeader(2, 3, 4, 5), "new")
	c.Advance(settleDelay)
	c.expectNoData(1)
}

func TestTombstoneStopsCoordinatorWithOldTable(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.reweight(1, buildTable(3, 3, 1, 1, 1, 1, 1, 0, 0))
	image := c.copyDisk(5)
	c.Partition(1, 2)
	c.elect(5)
	c.Advance(settleDelay)
	c.reweight(5, buildTable(2, 2, omitted, omitted, omitted, omitted, 1, 1, 1))
	c.Put(5, "new")
	c.expectNoData(3)
	c.expectNoData(4)

	// Every old voter answers. Only the tombstones of nodes 3 and 4, read from their disks, record the change.
	c.rollBack(5, image)
	c.start(3, 4)
	c.drop(filter{kind: replica.Remove})
	c.Partition(6, 7)
	c.expectReadRefusal(1, 2, 5)
	c.expectNoLeader(2*recoveryTimeout, 1, 2, 5)
}

func TestTombstoneOutlivesReAdding(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.reweight(1, buildTable(2, 3, 1, 1, 1, 1))
	removal := c.getStatus(1).Last
	c.drop(filter{kind: replica.StateCopy})
	c.reweight(1, buildTable(2, 3, 1, 1, 1, 1, 0))
	replies := c.record(filter{from: nodeIDs{5}, kind: replica.ReadReply})
	c.nodes[5].replica.Receive(1, &replica.Message{Kind: replica.ReadRequest})
	if c.deliverAll(); replies.intercepted[0].Position != removal {
		t.Fatalf("node 5 reports %v, expected its removal at %v", replies.intercepted[0].Position, removal)
	}
}

// TiKV issue 8034.
func TestCoordinatorPausedAtEachStepOfReweightReadsNoStaleData(t *testing.T) {
	next := buildTable(2, 2, 0, 1, 1, 1, 0)
	for _, coordinator := range (nodeIDs{1, 5}) {
		// Step 0 precedes the change, 1 follows the joint entry, 2 the final entry and 3 its commit.
		for step := range 4 {
			t.Run(fmt.Sprintf("node %d at step %d", coordinator, step), func(t *testing.T) {
				c := startCluster(t, majorityTable)
				replies := c.drop(filter{kind: replica.AppendReply})
				if step > 0 {
					c.beginReweight(1, next)
				}
				for range step - 1 {
					replies.replay()
				}
				c.pause(coordinator)
				replies.remove()
				c.Advance(2 * settleDelay)
				leader := c.WaitForLeader(2, 3, 4, 6-coordinator)
				if step == 0 {
					c.reweight(leader, next)
				}
				c.Put(leader, "new")

				// The coordinator learns nothing from the log, only from the read replies.
				c.drop(filter{to: nodeIDs{coordinator}, predicate: func(sent *envelope) bool { return sent.Kind != replica.ReadReply }})
				c.resume(coordinator)
				c.expectReadRefusal(coordinator)
			})
		}
	}
}

// Scylla issue 5251.
func TestWriteInFlightAtLeaderCrashReachesNewMembers(t *testing.T) {
	for _, readQuorum := range []nodeIDs{{5, 6}, {5, 7}, {6, 7}} {
		c := startCluster(t, majorityTable)
		c.dropAcross(1, 2)
		c.expectPending(c.Submit(1, c.BuildPut("in flight")), 0)
		c.crash(1)
		c.rules = nil
		c.elect(2)
		c.Advance(settleDelay)
		c.reweight(2, buildTable(3, 3, 1, 1, 1, 1, 1, 0, 0))
		c.reweight(2, buildTable(2, 2, omitted, omitted, omitted, omitted, 1, 1, 1))
		c.Partition(readQuorum...)
		c.expectValue("in flight", readQuorum...)
	}
}

// RethinkDB issue 5289.
func TestReplayedMessagesDoNotReviveOrDeleteMember(t *testing.T) {
	joined := buildTable(3, 3, 1, 1, 1, 1, 1, 0)
	for _, order := range []string{"original", "reversed"} {
		t.Run(order, func(t *testing.T) {
			c := startCluster(t, majorityTable)
			duplicates := c.record(filter{to: nodeIDs{6}})
			c.reweight(1, joined)
			c.reweight(1, majorityTable)
			duplicates.remove()
			if order == "reversed" {
				slices.Reverse(duplicates.intercepted)
			}
			c.Put(1, "new")
			duplicates.replay()
			c.Advance(settleDelay)
			c.expectNoData(6)

			// After it is added again, every write needs node 6.
			c.reweight(1, joined)
			c.reweight(1, buildTable(1, 2, 1, 0, 0, 0, 0, 1))
			duplicates.replay()
			c.ExpectFlags(6, false, false)
			c.Put(1, "newer")

			// After a wipe, the old state copy may install, but the replica stays marked.
			c.Partition(6)
			c.wipe(6)
			duplicates.replay()
			c.ExpectFlags(6, true, true)
			c.expectReadRefusal(6)
		})
	}
}
