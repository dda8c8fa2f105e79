package replica_test

import (
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func TestCommitCountsVotesAndNotReplicas(t *testing.T) {
	c := startCluster(t, buildTable(4, 4, 2, 1, 1, 1, 1, 1, 0))
	c.Partition(1, 2, 3)
	c.Put(1, "new")

	undetected := c.drop(filter{to: nodeIDs{3}})
	c.Partition(1, 2, 3, 7)
	write := c.Submit(1, c.BuildPut("newer"))
	c.expectPending(write, settleDelay)
	if c.getStatus(7).Last != c.getStatus(1).Last {
		t.Fatal("the member with zero votes did not receive the log")
	}
	undetected.remove()
	c.ExpectStatus(write, command.StatusOK)
}

func TestLeaderSendsBeforeItsFlushAndCountsItselfAfterIt(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.setDiskStalled(true, 1)
	c.Put(1, "flushed on three followers")

	c.Partition(1, 2, 3)
	write := c.Submit(1, c.BuildPut("flushed on two followers"))
	c.expectPending(write, settleDelay)
	c.setDiskStalled(false, 1)
	c.ExpectStatus(write, command.StatusOK)
}

// etcd issue 14370.
func TestAcknowledgedWriteSurvivesLossOfUnflushedData(t *testing.T) {
	for _, stalled := range (nodeIDs{1, 2}) {
		// Nodes 1 and 2 alone are a write quorum, and every write quorum includes node 1.
		c := startCluster(t, buildTable(4, 5, 4, 1, 1, 1, 1))
		c.Partition(1, 2)
		c.setDiskStalled(true, stalled)
		write := c.Submit(1, c.BuildPut("new"))
		c.expectPending(write, settleDelay)
		c.setDiskStalled(false, stalled)
		c.ExpectStatus(write, command.StatusOK)

		c.start(1, 2, 3, 4, 5)
		c.Heal()
		c.waitForRecovery(1, 2, 3, 4, 5)
		c.expectValue("new", 1, 2, 3, 4, 5)
	}
}

// Figure 8 of the Raft paper.
func TestEntryOfEarlierTermIsNotCommittedByCounting(t *testing.T) {
	c := startCluster(t, majorityTable)
	appends := c.drop(filter{kind: replica.Append})
	// These four entries fill one Append, so the next leader's first entry travels apart from them.
	for range 4 {
		c.Submit(1, c.BuildPut(strings.Repeat("x", command.MaxValueBytes)))
	}
	c.Partition(3, 4, 5)
	c.winElection(5)
	c.WaitUntil("node 1 steps down", func() bool { return !c.getStatus(1).IsLeader })
	c.Partition(1, 2, 3)
	c.winElection(1)
	appends.predicate = func(sent *envelope) bool { return len(sent.Payload) > 0 && len(sent.Payload) < command.MaxValueBytes }
	c.WaitUntil("a write quorum has the four entries", func() bool {
		return min(c.getStatus(2).Last.Index, c.getStatus(3).Last.Index) == c.getStatus(1).Last.Index-1
	})
	c.expectReadRefusal(1)

	appends.remove()
	c.Partition(1)
	c.elect(5)
	c.expectValue("old", 5)
}

func TestCandidateThatLacksCommittedEntryLoses(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Partition(4, 5)
	c.Put(1, "new")
	c.Partition(3, 4, 5)
	others := c.suppressCampaigns(4, 5)
	c.expectNoLeader(3*time.Second, 3, 4, 5)
	others.remove()
	c.expectValue("new", c.WaitForLeader(3))
}

func TestVoteIsFlushedBeforeItsReply(t *testing.T) {
	for _, stalled := range (nodeIDs{3, 5}) {
		c := startCluster(t, majorityTable)
		c.Partition(3, 4, 5)
		c.setDiskStalled(true, stalled)
		c.suppressCampaigns(5)
		c.expectNoLeader(time.Second, 5)
		c.setDiskStalled(false, stalled)
		c.WaitForLeader(5)
	}
}

// etcd issue 9333.
func TestReturningNodeDoesNotDeposeLeader(t *testing.T) {
	c := startCluster(t, majorityTable)
	term := c.getStatus(1).Term
	preVotes := c.record(filter{from: nodeIDs{5}, kind: replica.PreVote})
	for range 5 {
		c.Partition(5)
		c.Advance(2 * time.Second)
		c.Heal()
		preVotes.replay()
		c.Advance(settleDelay)
		c.Put(1, "new")
	}
	if actual := c.getStatus(5).Term; actual != term {
		t.Fatalf("term is %d, expected %d", actual, term)
	}
}

// Scylla issue 7258.
func TestRefusedWriteNeverAppears(t *testing.T) {
	for name, phase := range map[string]struct {
		coordinator quorum.NodeID
		cutQuorum   func(*cluster)
	}{
		"leader detects the partition": {1, func(c *cluster) { c.Partition(1, 2) }},
		"leader has stepped down":      {1, func(c *cluster) { c.Partition(1, 2); c.Advance(2 * time.Second) }},
		"follower has no leader":       {5, func(c *cluster) { c.Partition(4, 5); c.Advance(settleDelay) }},
		"commit is overdue": {1, func(c *cluster) {
			c.dropAcross(1, 2)
			c.ExpectStatus(c.Submit(1, c.BuildPut("old")), command.StatusUnknown)
		}},
		"handover in progress": {1, func(c *cluster) {
			c.drop(filter{kind: replica.AppendReply})
			c.Submit(1, c.BuildPut("old"))
			if err := c.nodes[1].replica.HandOverTo(2); err != nil {
				c.T.Fatal(err)
			}
			c.Partition(1, 2)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, majorityTable)
			phase.cutQuorum(c)
			result := c.ExpectStatus(c.Submit(phase.coordinator, c.BuildPut("refused")), command.StatusUnavailable)
			if !strings.Contains(result.Message, "needed 3") {
				t.Errorf("message %q does not name the votes needed", result.Message)
			}
			c.rules = nil
			c.Heal()
			c.Advance(3 * time.Second)
			c.expectValue("old", 1, 2, 3, 4, 5)
		})
	}
}

func TestWriteInLogIsReportedUnknownAndNeverRefused(t *testing.T) {
	for _, lost := range []replica.MessageKind{replica.Append, replica.AppendReply} {
		c := startCluster(t, majorityTable)
		c.drop(filter{kind: lost})
		write := c.Submit(1, c.BuildPut("new"))
		c.Partition(1)
		c.ExpectStatus(write, command.StatusUnknown)
	}
}

// etcd issue 14890.
func TestRetriedWriteAppliesOnce(t *testing.T) {
	c := startCluster(t, majorityTable)
	c.Put(1, "100")
	add := c.BuildWrite(command.Add)
	add.Add.Delta, add.Add.MaxBalance = 5, command.NoMaxBalance
	replies := c.drop(filter{kind: replica.AppendReply})
	c.Submit(1, add)
	c.Submit(1, add)
	c.crash(1)
	replies.remove()
	c.elect(2)
	first := c.ExpectStatus(c.Submit(2, add), command.StatusOK)

	c.start(1, 2, 3, 4, 5)
	second := c.ExpectStatus(c.Submit(c.WaitForLeader(1, 2, 3, 4, 5), add), command.StatusOK)
	if first.Balance != 105 || second.Balance != 105 || first.Version != second.Version {
		t.Fatalf("outcomes are %+v and %+v, expected balance 105 at one version", first, second)
	}
	c.expectValue("105", 1)
}

// aws-sdk-java issue 2667.
func TestRetryAfterAnotherWriteReturnsFirstOutcome(t *testing.T) {
	c := startCluster(t, majorityTable)
	applied := c.buildCompareAndSet(c.get(1).Version, "first")
	appliedVersion := c.ExpectStatus(c.Submit(1, applied), command.StatusOK).Version
	rejected := c.buildCompareAndSet(0, "rejected")
	c.ExpectStatus(c.Submit(1, rejected), command.StatusRejected)
	// After this delete, the first condition would fail and the second would succeed.
	deletion := c.BuildWrite(command.Delete)
	deletion.Condition.ExpectedVersion = appliedVersion
	c.ExpectStatus(c.Submit(1, deletion), command.StatusOK)

	c.crash(1)
	c.elect(2)
	if version := c.ExpectStatus(c.Submit(2, applied), command.StatusOK).Version; version != appliedVersion {
		t.Fatalf("version is %d, expected %d", version, appliedVersion)
	}
	c.ExpectStatus(c.Submit(2, rejected), command.StatusRejected)
	c.ExpectStatus(c.Submit(2, scripted.BuildGet()), command.StatusNotFound)
}

// Scylla issue 3560.
func TestDeletedKeyDoesNotReturnAndVersionsNeverRepeat(t *testing.T) {
	c := startCluster(t, majorityTable)
	oldVersion := c.get(1).Version
	c.Partition(5)
	c.nodes[1].env.RetainedLogBytes = 1
	deletion := c.BuildWrite(command.Delete)
	deletion.Condition.ExpectedVersion = oldVersion
	c.ExpectStatus(c.Submit(1, deletion), command.StatusOK)
	c.Advance(settleDelay)
	c.Heal()
	c.Advance(settleDelay)
	if count := c.nodes[5].env.Counters.StateCopiesInstalled; count != 1 {
		t.Fatalf("node 5 installed %d state copies, expected 1 because the log was compacted", count)
	}

	c.crash(1)
	c.elect(5)
	c.ExpectStatus(c.Submit(5, scripted.BuildGet()), command.StatusNotFound)
	version := c.ExpectStatus(c.Submit(5, c.buildCompareAndSet(0, "recreated")), command.StatusOK).Version
	if index := c.getStatus(5).Last.Index; version != index || version <= oldVersion {
		t.Fatalf("version is %d, expected the log index %d, above %d", version, index, oldVersion)
	}
	c.ExpectStatus(c.Submit(5, c.buildCompareAndSet(oldVersion, "stale")), command.StatusRejected)
}
