package engine_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// submitReadFeed reads the changes of c.from.
func (c *paymentCluster) submitReadFeed(id quorum.NodeID, progress command.FeedProgress) *scripted.Request {
	arguments := command.ReadFeedArguments{FeedProgress: progress, LastHash: math.MaxUint64, PageBytes: command.LargeFeedPageBytes}
	return c.submitByKey(id, arguments.BuildCommand(c.from))
}

// expectFeed reads to the end from one replica, and returns the progress after changes with the expected balances.
func (c *paymentCluster) expectFeed(id quorum.NodeID, progress command.FeedProgress, expected ...int64) command.FeedProgress {
	c.T.Helper()
	var balances []int64
	for hasMore := true; hasMore; {
		page, err := command.DecodeFeedPage(c.ExpectStatus(c.submitReadFeed(id, progress), command.StatusOK).Value)
		if err != nil {
			c.T.Fatal(err)
		}
		for reader := codec.NewReader(page.Changes); reader.Len() > 0; {
			balances = append(balances, command.ReadChange(&reader).Balance)
		}
		progress = page.Next
		hasMore = page.HasMore
	}
	if !slices.Equal(balances, expected) {
		c.T.Fatalf("the feed has the balances %v, expected %v", balances, expected)
	}
	return progress
}

func TestFeedCursorSurvivesFailoverRestartAndArchiving(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t, freezeEachRecord, mergeFourFiles)
	start := c.expectFeed(3, command.FeedProgress{InSnapshot: true}, 100)
	c.incrementSource(1, 2)
	progress := c.expectFeed(1, start, 101, 102)
	c.crash(1)
	c.incrementSource(c.WaitForLeader(2, 3, 4, 5), 5)
	c.start(1)
	c.restartProcess(2, 3, 4, 5)
	c.waitForRecovery(allNodes...)
	c.Advance(10 * settleDelay)
	for _, id := range allNodes {
		c.expectFeed(id, progress, 103, 104, 105, 106, 107)
	}
}

// The follower has the cursor's entry, and has not heard that it is committed.
func TestReplicaBehindAFeedCursorDoesNotRefuseIt(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t)
	progress := c.expectFeed(1, command.FeedProgress{})
	c.incrementSource(1, 1)
	progress.Position++
	end := c.expectFeed(1, command.FeedProgress{})
	if end.Position != progress.Position {
		t.Fatalf("the feed starts at %+v, expected position %d", end, progress.Position)
	}
	c.Partition(3)
	c.incrementSource(1, 1)
	end = c.expectFeed(1, end, 102)
	if result := c.WaitForResult(c.submitReadFeed(3, end)); result.Status != command.StatusUnavailable && result.Status != command.StatusRedirect {
		t.Fatalf("the isolated replica answered %+v, expected no final answer", result)
	}
	c.Heal()
	c.Advance(5 * time.Second)
	c.expectFeed(3, end)
	end.Position++
	c.expectRefusal(c.submitReadFeed(3, end), command.StatusExpired, command.RefusalCursorExpired)
}

func TestFeedHasNoUncommittedChange(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t)
	progress := c.expectFeed(1, command.FeedProgress{})
	c.Partition(1, 2)
	c.submitByKey(1, c.buildAddToSource(50))
	read := c.submitReadFeed(1, progress)
	c.incrementSource(c.WaitForLeader(3, 4, 5), 1)
	if page, _ := command.DecodeFeedPage(c.WaitForResult(read).Value); len(page.Changes) > 0 {
		t.Fatalf("the deposed leader has sent the changes %x", page.Changes)
	}
	c.Heal()
	c.Advance(5 * time.Second)
	c.expectFeed(1, progress, 101)
}

func TestFeedNeverSkipsAMissingFile(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t, freezeEachRecord)
	progress := c.expectFeed(1, command.FeedProgress{})
	c.incrementSource(1, 1)
	c.WaitUntil("the record is in a file", func() bool { return c.countStoredFiles(3) == 1 })
	c.Advance(10 * settleDelay)
	c.stallRepairs(3)
	c.removeFiles(3)
	c.expectRefusal(c.submitReadFeed(3, progress), command.StatusUnavailable, command.RefusalArchiveUnreadable)
	c.expectFeed(4, progress, 101)
	c.nodes[3].isFetchStalled = nil
	c.WaitUntil("the file is fetched", func() bool { return c.countStoredFiles(3) == 1 })
	c.expectFeed(3, progress, 101)
}

func TestStalledFeedReadsAreBoundedAndDelayNoWrite(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t, freezeEachRecord)
	var points []command.FeedProgress
	for range shard.MaxFeedFileJobs + 1 {
		points = append(points, c.expectFeed(1, command.FeedProgress{}))
		c.incrementSource(1, 1)
		c.Advance(10 * settleDelay)
	}
	end := c.expectFeed(1, command.FeedProgress{})
	c.stallReads(1)
	var reads []*scripted.Request
	for _, point := range points[:shard.MaxFeedFileJobs] {
		reads = append(reads, c.submitReadFeed(1, point))
	}
	c.expectDeferredPage(c.submitReadFeed(1, points[shard.MaxFeedFileJobs]), points[shard.MaxFeedFileJobs])
	if jobCount := len(c.nodes[1].jobs); jobCount != shard.MaxFeedFileJobs {
		t.Fatalf("%d jobs run, expected %d", jobCount, shard.MaxFeedFileJobs)
	}
	c.Advance(time.Second)
	c.expectRefusal(c.submitReadFeed(1, points[shard.MaxFeedFileJobs]), command.StatusUnavailable, command.RefusalArchiveTimeout)
	c.incrementSource(1, 1)
	c.resumeReads()
	for _, read := range reads {
		c.ExpectStatus(read, command.StatusOK)
	}
	c.expectFeed(1, points[0], 101, 102, 103, 104, 105, 106)
	c.expectFeed(1, end, 106)
}
