package engine_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// slowFetchDuration exceeds every timeout of a tail's task.
const slowFetchDuration = 40 * time.Second

// slowDownFetches makes each fetch of a whole file take slowFetchDuration at an even rate, but stop after maxPercent of its bytes.
func (c *cluster) slowDownFetches(maxPercent int64) {
	type transfer struct {
		startedAt     time.Duration
		receivedBytes int64
	}
	transfers := map[*filesync.Fetch]*transfer{}
	for _, id := range allNodes {
		c.nodes[id].isFetchStalled = func(fetch *filesync.Fetch) bool {
			if fetch.IsFilterOnly || fetch.IsCanceled() {
				return false
			}
			if transfers[fetch] == nil {
				transfers[fetch] = &transfer{startedAt: c.Now}
			}
			current := transfers[fetch]
			sizeBytes := fetch.File.GetFileBytes()
			receivedBytes := min(sizeBytes*int64(c.Now-current.startedAt)/int64(slowFetchDuration), sizeBytes*maxPercent/100)
			fetch.NoteReceivedBytes(int(receivedBytes - current.receivedBytes))
			current.receivedBytes = receivedBytes
			return receivedBytes < sizeBytes
		}
	}
}

// waitForBuilder returns the first node that has a file.
func (c *cluster) waitForBuilder() quorum.NodeID {
	hasFile := func(id quorum.NodeID) bool { return c.countStoredFiles(id) > 0 }
	c.WaitUntil("the builder has the file", func() bool { return slices.ContainsFunc(allNodes, hasFile) })
	return allNodes[slices.IndexFunc(allNodes, hasFile)]
}

// stallBuildsAfterTheFirstCopy leaves the other members only their fetches, as if they lacked the inputs of a merge.
func (c *cluster) stallBuildsAfterTheFirstCopy() {
	c.waitForBuilder()
	for _, id := range allNodes {
		c.nodes[id].isJobStalled = func(job *filesync.Job) bool { return job.Kind == filesync.JobBuild }
	}
}

// K351: each task ended after at most 32 s, and its builder then deleted the file.
func TestMembersOnSlowLinksBuildTheFilesThemselves(t *testing.T) {
	c := startClusterWithFiles(t, 3, mergeFourFiles)
	c.slowDownFetches(100)
	c.writeRecord(1)
	c.Advance(1800 * time.Millisecond)
	c.expectLastTail(1, 4)
	c.Advance(7 * time.Second)
	if files := c.listFiles(1); len(files) != 1 {
		t.Fatalf("the catalog has %d files, expected the merged one", len(files))
	}
	c.waitForExactFiles(1, allNodes...)
}

func TestTaskLastsWhileItsFetchesProgress(t *testing.T) {
	if kvtest.GetTestVersion(t) < protocol.Version6 {
		t.Skip("members report their progress from protocol version 6")
	}
	c := startFileCluster(t)
	c.slowDownFetches(100)
	c.writeRecord(1)
	c.stallBuildsAfterTheFirstCopy()
	for end := c.Now + slowFetchDuration + time.Second; c.Now < end; c.Advance(time.Second) {
		if c.getStatus(1).Archive.HasFailingTask {
			t.Fatal("the leader reports a failing task while every fetch progresses")
		}
	}
	c.expectLastTail(1, 1)
}

func TestTaskEndsAfterItsFetchesStop(t *testing.T) {
	c := startFileCluster(t)
	c.slowDownFetches(10)
	c.writeRecord(1)
	c.stallBuildsAfterTheFirstCopy()
	c.Advance(slowFetchDuration/10 + 8*time.Second)
	if !c.getStatus(1).Archive.HasFailingTask {
		t.Fatal("the leader reports no failing task, expected two timeouts after the last progress")
	}
}

// K351: the build for the next task failed on every member, because the fetch for the first kept its file busy.
func TestBuilderReplacesItsFetchForAnEarlierTask(t *testing.T) {
	c := startFileCluster(t)
	c.slowDownFetches(0)
	c.writeRecord(1)
	first := c.waitForBuilder()
	c.Advance(2500 * time.Millisecond)
	hasSecondCopy := func(id quorum.NodeID) bool { return id != first && c.countStoredFiles(id) > 0 }
	if !slices.ContainsFunc(allNodes, hasSecondCopy) || c.getStatus(1).Archive.HasFailingTask {
		t.Fatal("the builder of the second task has not saved its file")
	}
}

// K253: a builder that loses its power leaves the fetches from it without an answer.
func TestFetchesFromADeadBuilderDelayNoFile(t *testing.T) {
	c := startFileCluster(t)
	c.stallFetches(allNodes...)
	c.writeRecord(1)
	builder := c.waitForBuilder()
	for _, id := range allNodes {
		c.nodes[id].isFetchStalled = func(fetch *filesync.Fetch) bool { return fetch.From == builder && !fetch.IsCanceled() }
	}
	c.Advance(100 * time.Millisecond)
	c.crash(builder)
	c.Advance(1500 * time.Millisecond)
	c.expectLastTail(1, 1)
}

func TestFetchesFromAStalledBuilderDelayAFileByOneTimeout(t *testing.T) {
	c := startFileCluster(t)
	c.stallFetches(allNodes...)
	c.writeRecord(1)
	builder := c.waitForBuilder()
	for _, id := range allNodes {
		c.nodes[id].isFetchStalled = func(fetch *filesync.Fetch) bool { return fetch.From == builder && !fetch.IsCanceled() }
	}
	c.Advance(3 * time.Second)
	c.expectLastTail(1, 1)
}

func TestFetchesMoveFromADeadBuilderToAnotherHolder(t *testing.T) {
	c, _, others := startTaskWithTwoCopies(t)
	builder := c.nodes[1].fetches[0].From
	for _, id := range others {
		c.nodes[id].isFetchStalled = func(fetch *filesync.Fetch) bool { return fetch.From == builder && !fetch.IsCanceled() }
	}
	c.crash(builder)
	c.Advance(1500 * time.Millisecond)
	c.expectLastTail(1, 1)
}

func TestCopiesOfATailAccumulateOverItsTasks(t *testing.T) {
	c, holders, others := startTaskWithTwoCopies(t)
	c.stallFetches(allNodes...)
	for _, id := range allNodes {
		c.nodes[id].isJobStalled = func(job *filesync.Job) bool { return job.Kind == filesync.JobBuild }
	}
	c.Advance(3 * time.Second)
	for _, id := range holders {
		if c.countStoredFiles(id) != 1 {
			t.Fatalf("node %d has deleted its file during the second task, expected it to keep the file", id)
		}
	}
	c.resumeFileCopies(allNodes...)
	c.waitForTail(others[0], 1)
	c.waitForExactFiles(1, allNodes...)
}
