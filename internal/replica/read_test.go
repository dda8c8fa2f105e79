package replica_test

import (
	"testing"

	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/replica"
)

func TestReadNeedsNoLeaderAndNoDisk(t *testing.T) {
	c := startCluster(t, buildTable(2, 4, 1, 1, 1, 1, 1))
	c.crash(1, 2, 3)
	c.setDiskStalled(true, 4, 5)
	c.expectValue("old", 4, 5)
}

func TestReadOneVoteShortOfQuorumIsRefused(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.partition(4, 5)
	c.put(1, "new")
	c.expectStatus(c.submit(5, buildGet()), command.StatusUnavailable)
}

func TestDuplicatedReadReplyCountsOnce(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.dropAcross(4, 5)
	c.put(1, "new")
	replies := c.record(filter{kind: replica.ReadReply})
	read := c.submit(5, buildGet())
	c.advance(tickInterval)
	replies.replay()
	c.expectRefusal(read)
}

func TestReadDoesNotJoinRoundInFlight(t *testing.T) {
	c := startCluster(t, majorityTable)
	replies := c.drop(filter{to: nodeIDs{5}})
	earlier := c.submit(5, buildGet())
	c.put(1, "new")
	later := c.submit(5, buildGet())
	replies.kind = replica.Append
	replies.captured = replies.captured[:2] // the replies to the earlier round
	replies.replay()
	c.expectStatus(earlier, command.StatusOK)
	c.expectValueOrRefusal("new", later)
}

// etcd issue 20418.
func TestOldRepliesDoNotConfirmRetriedRead(t *testing.T) {
	c := startCluster(t, majorityTable)
	replies := c.drop(filter{to: nodeIDs{1}, kind: replica.ReadReply})
	c.expectStatus(c.submit(1, buildGet()), command.StatusUnavailable)
	c.partition(1)
	c.elect(2)
	c.put(2, "new")
	retry := c.submit(1, buildGet())
	replies.release()
	c.expectRefusal(retry)
}

func TestCoordinatorThatIsBehindWaitsForLogOrRedirects(t *testing.T) {
	c := startCluster(t, majorityTable)
	appends := c.drop(filter{to: nodeIDs{5}, kind: replica.Append})
	c.put(1, "new")
	c.advance(2 * tickInterval)
	read := c.submit(5, buildGet())
	c.expectPending(read, 0)
	appends.replay()
	if result := c.expectStatus(read, command.StatusOK); string(result.Value) != "new" {
		t.Fatalf("value is %q, expected new", result.Value)
	}

	c.put(1, "newer")
	c.advance(2 * tickInterval)
	c.crash(1)
	c.suppressCampaigns()
	c.expectValue("newer", c.expectStatus(c.submit(5, buildGet()), command.StatusRedirect).Leader)
}

func TestReadWaitsOnlyForUnappliedEntryOfItsKey(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.put(1, "new")
	// Node 2 holds the entry, and the commit index has not reached it.
	appends := c.drop(filter{kind: replica.Append})
	read := c.submit(2, buildGet())
	c.expectPending(read, 5*tickInterval)
	c.expectStatus(c.submit(2, command.Command{Kind: command.Get, Key: []byte("other")}), command.StatusNotFound)
	scan := c.submit(2, command.Command{Kind: command.Scan, Limit: 1})
	c.expectPending(scan, tickInterval)

	appends.release()
	c.expectStatus(scan, command.StatusOK)
	if result := c.expectStatus(read, command.StatusOK); string(result.Value) != "new" {
		t.Fatalf("value is %q, expected new", result.Value)
	}
}

func TestReadRestartsWhenItsEntryIsTruncated(t *testing.T) {
	c := startCluster(t, majorityTable)
	appends := c.drop(filter{from: nodeIDs{1}, kind: replica.Append})
	c.submit(1, c.buildPut("truncated"))
	read := c.submit(1, buildGet())
	c.partition(1)
	c.elect(2)
	c.put(2, "new")
	c.expectPending(read, 0)
	appends.remove()
	c.heal()
	if result := c.expectStatus(read, command.StatusOK); string(result.Value) != "new" {
		t.Fatalf("value is %q, expected new", result.Value)
	}
}

func TestFlushedCommitIndexLetsReadsProceedWithoutLeaderAfterRestart(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.suppressCampaigns()
	c.start(1, 2, 3, 4, 5)
	c.expectValue("old", 1, 2, 3, 4, 5)
}

// etcd issue 7331.
func TestNewLeaderDoesNotReadStaleData(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.put(1, "new")
	c.crash(1)
	appends := c.drop(filter{kind: replica.Append})
	c.winElection(2)
	read := c.submit(2, buildGet())
	c.expectPending(read, tickInterval)
	appends.release()
	c.expectValueOrRefusal("new", read)

	c.advance(settleDelay)
	c.put(2, "after election")
	c.beginReweight(2, buildTable(2, 3, 0, 1, 1, 1, 1))
	c.expectValue("after election", 5, 4, 3, 2)

	c.put(2, "after reweight")
	if err := c.nodes[2].replica.HandOverTo(5); err != nil {
		t.Fatal(err)
	}
	c.expectValue("after reweight", c.waitForLeader(5), 2)
}

// Scylla issue 6299.
func TestReadsAgreeWhileWriteIsOnOneReplica(t *testing.T) {
	for _, observer := range []string{"read", "rejected condition"} {
		t.Run(observer, func(t *testing.T) {
			c := startCluster(t, majorityTable)
			version := c.get(1).Version
			c.drop(filter{from: nodeIDs{1}, kind: replica.Append})
			c.submit(1, c.buildPut("on one replica"))
			// A condition that fails only because of the uncommitted write must not be answered either.
			dependent := c.submit(1, c.buildCompareAndSet(version, "dependent"))
			c.partition(1)
			if observer == "read" {
				c.suppressCampaigns()
				c.expectValue("old", 2)
			} else {
				c.elect(2)
				if result := c.expectStatus(c.submit(2, c.buildCompareAndSet(0, "")), command.StatusRejected); string(result.Value) != "old" {
					t.Fatalf("the rejection shows %q, expected old", result.Value)
				}
			}
			c.partition(1, 2, 3)
			c.expectValueOrRefusal("old", c.submit(1, buildGet()))
			c.expectValueOrRefusal("old", c.submit(3, buildGet()))
			c.expectStatus(dependent, command.StatusUnknown)
		})
	}
}
