package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
)

// stallFetches leaves the nodes able to build.
func (c *cluster) stallFetches(ids ...quorum.NodeID) {
	c.stallFileCopies(ids...)
	for _, id := range ids {
		c.nodes[id].isJobStalled = nil
	}
}

// startTaskWithTwoCopies returns once the first tail's file is on two followers, which is one less than a write quorum.
func startTaskWithTwoCopies(t *testing.T) (c *cluster, holders, others []quorum.NodeID) {
	c = startFileCluster(t)
	c.stallFetches(allNodes...)
	c.writeRecord(1)
	hasFile := func(id quorum.NodeID) bool { return c.countStoredFiles(id) > 0 }
	c.WaitUntil("the builder has the file", func() bool { return slices.ContainsFunc(allNodes, hasFile) })
	second := allNodes[1+slices.IndexFunc(allNodes[1:], func(id quorum.NodeID) bool { return !hasFile(id) })]
	c.resumeFileCopies(second)
	c.Advance(100 * time.Millisecond)
	holders = slices.DeleteFunc(slices.Clone(allNodes), func(id quorum.NodeID) bool { return !hasFile(id) })
	others = slices.DeleteFunc(slices.Clone(allNodes), hasFile)
	if len(holders) != 2 || holders[0] == 1 {
		t.Fatalf("nodes %v have the file, expected two followers", holders)
	}
	return c, holders, others
}

func TestFileIsAddedOnlyOnceAWriteQuorumHasFlushedIt(t *testing.T) {
	c, _, others := startTaskWithTwoCopies(t)
	c.Advance(settleDelay)
	c.expectLastTail(1, 0)
	c.resumeFileCopies(others[1])
	c.Advance(100 * time.Millisecond)
	c.expectLastTail(1, 1)
}

func TestReportOfAnEarlierProcessDoesNotCount(t *testing.T) {
	c, holders, others := startTaskWithTwoCopies(t)
	c.removeFiles(holders[1])
	c.start(holders[1])
	c.stallFileCopies(holders[1])
	c.Advance(100 * time.Millisecond)
	c.resumeFileCopies(others[1])
	c.Advance(settleDelay)
	c.expectLastTail(1, 0)
	c.resumeFileCopies(allNodes...)
	c.waitForTail(1, 1)
}

func TestFileNeedsAWriteQuorumOfThePresentTable(t *testing.T) {
	c, holders, others := startTaskWithTwoCopies(t)
	c.clusterMap.FailureMargin = 1 // or the planner would restore the vote
	table := quorum.Table{ReadThreshold: 3, WriteThreshold: 3}
	for _, id := range allNodes {
		member := quorum.Member{Node: id, Votes: 1}
		if id == holders[0] {
			member.Votes = 0
		}
		table.Members = append(table.Members, member)
	}
	if _, err := c.nodes[1].engine.ForceTable(dataShard, table); err != nil {
		t.Fatal(err)
	}
	c.resumeFileCopies(others[1])
	c.Advance(settleDelay)
	c.expectLastTail(1, 0)
	c.resumeFileCopies(others[2])
	c.Advance(100 * time.Millisecond)
	c.expectLastTail(1, 1)
}

func TestFullDisksKeepTheRecordsInTheState(t *testing.T) {
	c := startFileCluster(t)
	for _, id := range []quorum.NodeID{3, 4, 5} {
		c.nodes[id].isArchiveFull = true
	}
	c.writeRecord(1)
	c.Advance(5 * time.Second)
	c.writeRecord(1)
	c.expectLastTail(1, 0)
	c.nodes[3].isArchiveFull = false
	c.waitForTail(1, 2)
	c.nodes[4].isArchiveFull = false
	c.nodes[5].isArchiveFull = false
	c.waitForExactFiles(1, allNodes...)
}

func TestAnotherMemberBuildsAfterATimeout(t *testing.T) {
	c := startFileCluster(t)
	var stalledID quorum.NodeID
	for _, id := range allNodes {
		c.nodes[id].isJobStalled = func(job *filesync.Job) bool {
			if stalledID == 0 && job.Kind == filesync.JobSave {
				stalledID = id
			}
			return id == stalledID && job.Kind == filesync.JobSave
		}
	}
	c.writeRecord(1)
	c.Advance(time.Second)
	c.expectLastTail(1, 0)
	c.waitForTail(1, 1)
	c.resumeFileCopies(allNodes...)
	c.waitForExactFiles(1, allNodes...)
}

// The fourth tail starts a merge, so the crashes fall into every step of both kinds of task.
func TestCrashOfTheLeaderAtAnyStepLosesNoRecord(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 120*time.Millisecond; delay += 7 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			c := startFileCluster(t, mergeFourFiles)
			c.addFiles(1, 3)
			c.writeRecord(1)
			c.Advance(delay)
			c.crash(1)
			leader := c.WaitForLeader(2, 3, 4, 5)
			c.WaitUntil("one file has all records", func() bool {
				files := c.listFiles(leader)
				return len(files) == 1 && files[0].RecordCount == 4
			})
			c.start(1)
			c.waitForExactFiles(leader, allNodes...)
		})
	}
}

func TestStalledMergeDelaysNoTail(t *testing.T) {
	c := startFileCluster(t, mergeFourFiles)
	for _, id := range allNodes {
		c.nodes[id].isFetchStalled = func(fetch *filesync.Fetch) bool { return fetch.File.Tails.First < fetch.File.Tails.Last }
	}
	startedAt := c.Now
	c.addFiles(1, 10)
	if c.Now-startedAt > 2*time.Second || len(c.listFiles(1)) != 10 {
		t.Fatalf("%d files took %v, expected 10 within 2s", len(c.listFiles(1)), c.Now-startedAt)
	}
}

func TestBacklogOfAMemberDelaysNoTask(t *testing.T) {
	const backlogCount = 40
	c := startFileCluster(t)
	c.Partition(5)
	c.addFiles(1, backlogCount)
	c.nodes[5].isFetchStalled = func(fetch *filesync.Fetch) bool { return fetch.File.Tails.Last <= backlogCount }
	c.Heal()
	c.waitForTail(5, backlogCount)
	c.Advance(3 * time.Second)
	c.stallFetches(3, 4)
	startedAt := c.Now
	c.addFiles(1, len(allNodes))
	if c.Now-startedAt > time.Second {
		t.Fatalf("%d files took %v, expected at most 1s", len(allNodes), c.Now-startedAt)
	}
}
