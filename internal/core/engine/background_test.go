package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/admission"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// delayLoop lowers the budget of node 1 to its minimum of 0.02 cores.
func (c *paymentCluster) delayLoop() {
	c.ExpectStatus(c.submitByKey(1, command.Command{Kind: command.Get, Key: c.from}), command.StatusOK)
	for range 20 {
		c.nodes[1].engine.AddLoopSample(admission.LoopSample{Duration: 50 * time.Millisecond, WaitTime: 40 * time.Millisecond, ThreadCount: 2})
	}
}

func (c *paymentCluster) isDeferredPage(started *scripted.Request, progress command.FeedProgress) bool {
	c.T.Helper()
	page, err := command.DecodeFeedPage(c.ExpectStatus(started, command.StatusOK).Value)
	if err != nil {
		c.T.Fatal(err)
	}
	return page.Next == progress && page.HasMore && len(page.Changes) == 0
}

func (c *paymentCluster) expectDeferredPage(started *scripted.Request, progress command.FeedProgress) {
	c.T.Helper()
	if !c.isDeferredPage(started, progress) {
		c.T.Fatalf("the page is %x, expected no change, the progress %+v and HasMore", started.Value, progress)
	}
}

// putLargeValues adds about one large page to the feed.
func (c *paymentCluster) putLargeValues(leader quorum.NodeID) {
	for range 4 {
		put := c.BuildPut(string(make([]byte, 60<<10)))
		put.Key = c.from
		c.ExpectStatus(c.submitByKey(leader, put), command.StatusOK)
	}
}

// K333: a page of 240 KiB costs about 1.7 ms, so 0.02 cores allow 12 a second.
func TestCatchUpPagesGetOnlyTheBudgetAndLivePagesPassThem(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t)
	old := c.expectFeed(1, command.FeedProgress{})
	c.putLargeValues(1)
	c.Advance(3 * time.Second)
	live := c.expectFeed(1, command.FeedProgress{})
	c.putLargeValues(1)
	c.delayLoop()
	servedCount := 0
	for deadline := c.Now + time.Second; c.Now < deadline; {
		if !c.isDeferredPage(c.submitReadFeed(1, old), old) {
			servedCount++
		}
	}
	if servedCount < 8 || servedCount > 16 {
		t.Fatalf("%d pages were served in 1 s, expected about 12", servedCount)
	}
	var reads []*scripted.Request
	for range 48 {
		reads = append(reads, c.submitReadFeed(1, old))
	}
	startedAt := c.Now
	if c.isDeferredPage(c.submitReadFeed(1, live), live) || c.Now-startedAt > 20*time.Millisecond {
		t.Fatalf("the live page was deferred or took %v, expected it to pass the others", c.Now-startedAt)
	}
	for _, read := range reads {
		c.ExpectStatus(read, command.StatusOK)
	}
}

func TestFloodOfLivePagesIsDeferredAndNeverRefused(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t)
	live := c.expectFeed(1, command.FeedProgress{})
	c.putLargeValues(1)
	c.delayLoop()
	var reads []*scripted.Request
	for range 1000 {
		reads = append(reads, c.submitReadFeed(1, live))
	}
	servedCount := 0
	for _, read := range reads {
		if !c.isDeferredPage(read, live) {
			servedCount++
		}
	}
	// The first pages start together, on estimates that are too low for large values.
	if servedCount == 0 || servedCount > 100 {
		t.Fatalf("%d of %d pages were served, expected 1 to 100", servedCount, len(reads))
	}
}

func TestConsumersShareAPassOverAFile(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t, freezeEachRecord)
	progress := c.expectFeed(1, command.FeedProgress{})
	c.incrementSource(1, 1)
	c.Advance(10 * settleDelay)
	c.stallReads(1)
	var reads []*scripted.Request
	for range 32 {
		reads = append(reads, c.submitReadFeed(1, progress))
	}
	c.Advance(50 * time.Millisecond)
	if jobCount := len(c.nodes[1].jobs); jobCount != 1 {
		t.Fatalf("%d passes run, expected 1", jobCount)
	}
	c.resumeReads()
	c.ExpectStatus(reads[0], command.StatusOK)
	c.stallRepairs(1)
	c.removeFiles(1) // so that any later pass fails
	for _, read := range reads {
		if c.isDeferredPage(read, progress) {
			t.Fatal("a page was deferred, expected it from the batch of the first")
		}
	}
	c.expectFeed(1, progress, 101)
	progress.Sum++
	c.expectRefusal(c.submitReadFeed(1, progress), command.StatusUnavailable, command.RefusalArchiveUnreadable)
}

func TestStatementsBeyondTheBudgetAreRefused(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t)
	c.delayLoop()
	var reads []*scripted.Request
	for len(reads) < 1000 {
		reads = append(reads, c.submitListChanges(1, c.from, command.ChangeCursor{}))
		if len(reads)%16 == 0 {
			c.Advance(stepInterval)
		}
	}
	c.expectPage(reads[0])
	c.expectRefusal(reads[len(reads)-1], command.StatusExhausted, command.RefusalOverload)
	c.Advance(100 * time.Millisecond)
	c.expectPage(c.submitListChanges(1, c.from, command.ChangeCursor{}))
}

func TestExportsAreChargedToTheBudget(t *testing.T) {
	t.Parallel()
	c := startStatementCluster(t)
	c.delayLoop()
	exporter := c.nodes[1].engine
	if delay := exporter.TryChargeExport(4 * time.Millisecond); delay != 0 {
		t.Fatalf("the first part waits for %v, expected 0", delay)
	}
	if delay := exporter.TryChargeExport(4 * time.Millisecond); delay < 90*time.Millisecond || delay > 110*time.Millisecond {
		t.Fatalf("the second part waits for %v, expected 100 ms at 0.04 cores", delay)
	}
}

// K438: the empty flushes of an idle node counted as writes, so its budget stayed at that of a busy one.
func TestIdleNodeHasTheIdleBudget(t *testing.T) {
	t.Parallel()
	const sampleInterval = 50 * time.Millisecond
	c := startCluster(t)
	c.Advance(3 * time.Second)
	for index := range 100 {
		c.nodes[1].engine.RequestFlush()
		c.Advance(sampleInterval)
		c.nodes[1].engine.AddLoopSample(admission.LoopSample{Duration: sampleInterval, WaitTime: sampleInterval / 10, ThreadCount: 1})
		cores := c.nodes[1].engine.GetBackgroundCores()
		if cores < 1 {
			t.Fatalf("the budget is %.2f cores at sample %d, expected at least 1", cores, index)
		}
	}
}

func TestOnlyWritesOfKeysEndTheIdleBudget(t *testing.T) {
	t.Parallel()
	const sampleInterval = 50 * time.Millisecond
	c := startCluster(t)
	c.Advance(3 * time.Second)
	expectBudgets := func(isIdle bool, submit func()) {
		t.Helper()
		for range 40 {
			submit()
			c.Advance(sampleInterval)
			for _, id := range allNodes {
				c.nodes[id].engine.AddLoopSample(admission.LoopSample{Duration: sampleInterval, WaitTime: sampleInterval / 10, ThreadCount: 1})
			}
		}
		for _, id := range allNodes {
			cores := c.nodes[id].engine.GetBackgroundCores()
			if cores >= 1 != isIdle {
				t.Fatalf("node %d has a budget of %.2f cores, expected at least 1 only if isIdle, which is %v", id, cores, isIdle)
			}
		}
	}
	commitIndex := c.getStatus(1).CommitIndex
	snapshotNumber := uint64(0)
	expectBudgets(true, func() {
		snapshotNumber++
		c.WaitForResult(c.Submit(1, command.SnapshotRequest{Step: command.SnapshotSavepoint, Number: snapshotNumber, LeaseID: snapshotNumber}.BuildCommand()))
	})
	if c.getStatus(1).CommitIndex < commitIndex+snapshotNumber {
		t.Fatalf("the commit index is %d, expected an entry for each snapshot after %d", c.getStatus(1).CommitIndex, commitIndex)
	}
	expectBudgets(false, func() { c.Put(1, "foreground") })
}
