package engine_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func startStatementCluster(t *testing.T, configure ...func(*engine.Options)) checkCluster {
	c := checkCluster{startPaymentClusterAt(t, protocol.Version5, configure...)}
	c.changeSettings(func(settings *placement.Settings) { settings.HistoryRetention = 720 * time.Hour }, allNodes...)
	c.Advance(settleDelay)
	return c
}

func (c *paymentCluster) submitListChanges(id quorum.NodeID, key []byte, cursor command.ChangeCursor) *scripted.Request {
	arguments := command.ListChangesArguments{Limit: 2, StartMs: math.MinInt64, EndMs: math.MaxInt64, Cursor: cursor}
	return c.submitByKey(id, arguments.BuildCommand(key))
}

// expectPage returns the cursor of a page whose changes have the expected balances.
func (c *paymentCluster) expectPage(started *scripted.Request, expected ...int64) command.ChangeCursor {
	c.T.Helper()
	page, err := command.DecodeChangePage(c.ExpectStatus(started, command.StatusOK).Value)
	var balances []int64
	for _, change := range page.Changes {
		balances = append(balances, change.Balance)
	}
	if err != nil || !slices.Equal(balances, expected) {
		c.T.Fatalf("the page has the balances %v and the error %v, expected %v", balances, err, expected)
	}
	return page.Next
}

func (c *paymentCluster) incrementSource(leader quorum.NodeID, count int) {
	c.T.Helper()
	for range count {
		c.ExpectStatus(c.submitByKey(leader, c.buildAddToSource(1)), command.StatusOK)
	}
}

func TestListChangesSaysHowToTurnHistoryOn(t *testing.T) {
	t.Parallel()
	c := checkCluster{startPaymentClusterAt(t, protocol.Version5)}
	c.changeSettings(func(settings *placement.Settings) { settings.HistoryRetention = 0 }, allNodes...)
	c.Advance(settleDelay)
	result := c.expectRefusal(c.submitListChanges(3, c.from, command.ChangeCursor{}), command.StatusExpired, command.RefusalHistoryOff)
	if !strings.Contains(result.Message, "wqkv settings set history_retention=") {
		t.Fatalf("the message is %q, expected the command", result.Message)
	}
	// A replica that has the setting before its leader must not give a final answer.
	c.changeSettings(func(settings *placement.Settings) { settings.HistoryRetention = 720 * time.Hour }, 3)
	c.ExpectStatus(c.submitListChanges(3, c.from, command.ChangeCursor{}), command.StatusUnavailable)
}

func TestListChangesAtAnIsolatedReplicaIsRefused(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t)
	c.Partition(3)
	c.incrementSource(1, 1)
	if result := c.WaitForResult(c.submitListChanges(3, c.from, command.ChangeCursor{})); result.Status.IsDefinite() {
		t.Fatalf("the isolated replica answered %+v", result)
	}
}

func TestEveryReplicaListsBothSidesOfAnAcknowledgedTransfer(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t)
	transfer := c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	c.completeNextCredit()
	c.ExpectStatus(transfer, command.StatusOK)
	var debits, credits []*scripted.Request
	for _, id := range allNodes {
		debits = append(debits, c.submitListChanges(id, c.from, command.ChangeCursor{}))
		credits = append(credits, c.submitListChanges(id, c.to, command.ChangeCursor{}))
	}
	for index := range allNodes {
		c.expectPage(debits[index], 70)
		c.expectPage(credits[index], 130)
	}
}

// The follower has the entry, and has not heard that it is committed.
func TestListChangesWaitsForTheKeysUnappliedEntry(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t)
	c.incrementSource(1, 1)
	c.crash(1)
	answerCount := 0
	for end := c.Now + 5*time.Second; answerCount < 4 && c.Now < end; {
		var reads []*scripted.Request
		for _, id := range allNodes[1:] {
			reads = append(reads, c.submitListChanges(id, c.from, command.ChangeCursor{}))
		}
		for _, read := range reads {
			if c.WaitForResult(read).Status.IsDefinite() {
				c.expectPage(read, 101)
				answerCount++
			}
		}
	}
	if answerCount < 4 {
		t.Fatalf("%d reads were answered, expected 4", answerCount)
	}
}

func TestListChangesWaitsForAnAcknowledgedDrop(t *testing.T) {
	c := startHistoryFileCluster(t, 4)
	lost := c.listHistoryFiles(1)[1]
	c.ExpectStatus(c.Submit(1, command.DropFileArguments{Name: lost.Name, UnixMs: c.getUnixMs()}.BuildCommand()), command.StatusOK)
	expectedMs := c.openHistorySnapshot(1).GetRetainedSinceMs()
	c.crash(1) // the followers have the entry, and do not know that it is committed
	arguments := command.ListChangesArguments{Limit: 1, StartMs: math.MinInt64, EndMs: math.MaxInt64}
	const expectedCount = 4
	answerCount := 0
	for end := c.Now + 5*time.Second; answerCount < expectedCount && c.Now < end; c.Advance(stepInterval) {
		var reads []*scripted.Request
		for _, id := range allNodes[1:] {
			reads = append(reads, c.Submit(id, arguments.BuildCommand(scripted.Key)))
		}
		for _, read := range reads {
			if !c.WaitForResult(read).Status.IsDefinite() {
				continue
			}
			answerCount++
			page, err := command.DecodeChangePage(read.Value)
			if err != nil || page.RetainedSinceMs != expectedMs {
				t.Fatalf("a replica retains changes since %d ms (error %v), expected %d", page.RetainedSinceMs, err, expectedMs)
			}
		}
	}
	if answerCount < expectedCount {
		t.Fatalf("%d reads were answered, expected %d", answerCount, expectedCount)
	}
}

func TestChangeCursorSurvivesFailoverRestartAndArchiving(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t, freezeEachRecord, mergeFourFiles)
	c.incrementSource(1, 7)
	cursor := c.expectPage(c.submitListChanges(1, c.from, command.ChangeCursor{}), 107, 106)
	c.crash(1)
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.incrementSource(leader, 5)
	cursor = c.expectPage(c.submitListChanges(leader, c.from, cursor), 105, 104)
	c.start(1)
	c.restartProcess(2, 3, 4, 5)
	c.waitForRecovery(allNodes...)
	c.Advance(10 * settleDelay)
	cursor = c.expectPage(c.submitListChanges(1, c.from, cursor), 103, 102)
	if cursor = c.expectPage(c.submitListChanges(4, c.from, cursor), 101); !cursor.IsZero() {
		t.Fatalf("the last page has the cursor %+v", cursor)
	}
}

func TestReplicaWithoutAHistoryFileRefusesAndRepairsIt(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t, freezeEachRecord)
	c.incrementSource(1, 1)
	c.WaitUntil("the record is in a file", func() bool { return c.countStoredFiles(3) == 1 })
	c.Advance(10 * settleDelay)
	c.stallRepairs(3)
	c.removeFiles(3)
	c.expectRefusal(c.submitListChanges(3, c.from, command.ChangeCursor{}), command.StatusUnavailable, command.RefusalArchiveUnreadable)
	c.expectPage(c.submitListChanges(4, c.from, command.ChangeCursor{}), 101)
	c.nodes[3].isFetchStalled = nil
	c.WaitUntil("the file is fetched", func() bool { return c.countStoredFiles(3) == 1 })
	c.expectPage(c.submitListChanges(3, c.from, command.ChangeCursor{}), 101)
}

func TestListChangesStartsAgainAfterAMerge(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t, freezeEachRecord, mergeFourFiles)
	addFile := func() {
		c.incrementSource(1, 1)
		c.Advance(10 * settleDelay)
	}
	addFile()
	c.stallReads(3)
	read := c.submitListChanges(3, c.from, command.ChangeCursor{})
	c.WaitUntil("the read has a job", func() bool { return len(c.nodes[3].jobs) > 0 })
	c.stallOnlyStartedJobs()
	deletedCount := c.nodes[3].deletedCount
	for range 4 {
		addFile()
	}
	c.WaitUntil("the inputs are deleted", func() bool { return c.nodes[3].deletedCount >= deletedCount+4 })
	c.resumeReads()
	c.expectPage(read, 105, 104)
}

func TestStalledPagesAreBoundedAndDelayNothingElse(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t)
	c.stallReads(1)
	var reads []*scripted.Request
	for len(reads) < shard.MaxPageJobs+shard.MaxQueuedPages {
		reads = append(reads, c.submitListChanges(1, c.from, command.ChangeCursor{}))
		if len(reads)%16 == 0 {
			c.Advance(stepInterval)
		}
	}
	c.expectRefusal(c.submitListChanges(1, c.from, command.ChangeCursor{}), command.StatusExhausted, command.RefusalOverload)
	c.incrementSource(1, 1)
	if balance := c.readBalance(1, c.from); balance != "101" || len(c.nodes[1].jobs) != shard.MaxPageJobs {
		t.Fatalf("the balance is %s beside %d jobs, expected 101 and %d", balance, len(c.nodes[1].jobs), shard.MaxPageJobs)
	}
	c.Advance(time.Second)
	last := c.submitListChanges(1, c.from, command.ChangeCursor{})
	c.expectRefusal(reads[len(reads)-1], command.StatusUnavailable, command.RefusalArchiveTimeout)
	c.resumeReads()
	c.expectPage(reads[0])
	c.expectPage(last, 101)
}
