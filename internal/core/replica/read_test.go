package replica_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func TestReadNeedsNoLeaderAndNoDisk(t *testing.T) {
	c := startCluster(t, buildTable(3, 4, 1, 1, 1, 1, 1))
	c.crash(1, 2)
	c.setDiskStalled(true, 3, 4, 5)
	c.expectValue("old", 3, 4, 5)
}

func TestReadOneVoteShortOfQuorumIsRefused(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Partition(4, 5)
	c.Put(1, "new")
	c.ExpectStatus(c.Submit(5, scripted.BuildGet()), command.StatusUnavailable)
}

func TestDuplicatedReadReplyCountsOnce(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.dropAcross(4, 5)
	c.Put(1, "new")
	replies := c.record(filter{kind: replica.ReadReply})
	read := c.Submit(5, scripted.BuildGet())
	c.Advance(tickInterval)
	replies.replay()
	c.expectRefusal(read)
}

func TestReadDoesNotJoinRoundInFlight(t *testing.T) {
	c := startCluster(t, majorityTable)
	replies := c.drop(filter{to: nodeIDs{5}})
	earlier := c.Submit(5, scripted.BuildGet())
	c.Put(1, "new")
	later := c.Submit(5, scripted.BuildGet())
	replies.kind = replica.Append
	replies.intercepted = replies.intercepted[:2] // the replies to the earlier round
	replies.replay()
	c.ExpectStatus(earlier, command.StatusOK)
	c.expectValueOrRefusal("new", later)
}

// etcd issue 20418.
func TestOldRepliesDoNotConfirmRetriedRead(t *testing.T) {
	c := startCluster(t, majorityTable)
	replies := c.drop(filter{to: nodeIDs{1}, kind: replica.ReadReply})
	c.ExpectStatus(c.Submit(1, scripted.BuildGet()), command.StatusUnavailable)
	c.Partition(1)
	c.elect(2)
	c.Put(2, "new")
	retry := c.Submit(1, scripted.BuildGet())
	replies.release()
	c.expectRefusal(retry)
}

func TestCoordinatorThatIsBehindWaitsForLogOrRedirects(t *testing.T) {
	c := startCluster(t, majorityTable)
	appends := c.drop(filter{to: nodeIDs{5}, kind: replica.Append})
	c.Put(1, "new")
	c.Advance(2 * tickInterval)
	read := c.Submit(5, scripted.BuildGet())
	c.expectPending(read, 0)
	appends.replay()
	if result := c.ExpectStatus(read, command.StatusOK); string(result.Value) != "new" {
		t.Fatalf("value is %q, expected new", result.Value)
	}

	c.Put(1, "newer")
	c.Advance(2 * tickInterval)
	c.crash(1)
	c.suppressCampaigns()
	c.expectValue("newer", c.ExpectStatus(c.Submit(5, scripted.BuildGet()), command.StatusRedirect).Leader)
}

func TestReadWaitsOnlyForUnappliedEntryOfItsKey(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Put(1, "new")
	// Node 2 has the entry, and the commit index has not reached it.
	appends := c.drop(filter{kind: replica.Append})
	read := c.Submit(2, scripted.BuildGet())
	c.expectPending(read, 5*tickInterval)
	c.ExpectStatus(c.Submit(2, command.Command{Kind: command.Get, Key: []byte("other")}), command.StatusNotFound)
	scan := c.Submit(2, command.Command{Kind: command.Scan, Scan: command.ScanArguments{Limit: 1}})
	c.expectPending(scan, tickInterval)

	appends.release()
	c.ExpectStatus(scan, command.StatusOK)
	if result := c.ExpectStatus(read, command.StatusOK); string(result.Value) != "new" {
		t.Fatalf("value is %q, expected new", result.Value)
	}
}

func TestReadRestartsWhenItsEntryIsTruncated(t *testing.T) {
	c := startCluster(t, majorityTable)
	appends := c.drop(filter{from: nodeIDs{1}, kind: replica.Append})
	c.Submit(1, c.BuildPut("truncated"))
	read := c.Submit(1, scripted.BuildGet())
	c.Partition(1)
	c.elect(2)
	c.Put(2, "new")
	c.expectPending(read, 0)
	appends.remove()
	c.Heal()
	if result := c.ExpectStatus(read, command.StatusOK); string(result.Value) != "new" {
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
	c.Put(1, "new")
	c.crash(1)
	appends := c.drop(filter{kind: replica.Append})
	c.winElection(2)
	read := c.Submit(2, scripted.BuildGet())
	c.expectPending(read, tickInterval)
	appends.release()
	c.expectValueOrRefusal("new", read)

	c.Advance(settleDelay)
	c.Put(2, "after election")
	c.beginReweight(2, buildTable(2, 3, 0, 1, 1, 1, 1))
	c.expectValue("after election", 5, 4, 3, 2)

	c.Put(2, "after reweight")
	if err := c.nodes[2].replica.HandOverTo(5); err != nil {
		t.Fatal(err)
	}
	c.expectValue("after reweight", c.WaitForLeader(5), 2)
}

// Scylla issue 6299.
func TestReadsAgreeWhileWriteIsOnOneReplica(t *testing.T) {
	for _, observer := range []string{"read", "rejected condition"} {
		t.Run(observer, func(t *testing.T) {
			c := startCluster(t, majorityTable)
			version := c.get(1).Version
			c.drop(filter{from: nodeIDs{1}, kind: replica.Append})
			c.Submit(1, c.BuildPut("on one replica"))
			// A condition that fails only because of the uncommitted write must not be answered either.
			dependent := c.Submit(1, c.buildCompareAndSet(version, "dependent"))
			c.Partition(1)
			if observer == "read" {
				c.suppressCampaigns()
				c.expectValue("old", 2)
			} else {
				c.elect(2)
				if result := c.ExpectStatus(c.Submit(2, c.buildCompareAndSet(0, "")), command.StatusRejected); string(result.Value) != "old" {
					t.Fatalf("the rejection shows %q, expected old", result.Value)
				}
			}
			c.Partition(1, 2, 3)
			c.expectValueOrRefusal("old", c.Submit(1, scripted.BuildGet()))
			c.expectValueOrRefusal("old", c.Submit(3, scripted.BuildGet()))
			c.ExpectStatus(dependent, command.StatusUnknown)
		})
	}
}
