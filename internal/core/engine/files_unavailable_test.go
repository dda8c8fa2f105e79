package engine_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/quorum"
)

// removeFile deletes the copies of file, and reports that to the engines, as a node's periodic check does.
func (c *cluster) removeFile(file *archive.Descriptor, ids ...quorum.NodeID) {
	for _, id := range ids {
		for _, path := range c.nodes[id].disk.ListPaths() {
			if strings.HasSuffix(path, file.Name.String()) {
				c.nodes[id].disk.LoseFile(path)
			}
		}
	}
	c.reportFileDamage(file, ids...)
}

func limitFiltersToEightFiles(options *engine.Options) { options.Archive.FilterBytes = 8 * 450 }

// K349: every planned merge had the unavailable file as an input, so the filters of the unmerged tails evicted its filter.
func TestUnavailableFileStopsNoOtherMergeAndNoNewWrite(t *testing.T) {
	c := startClusterWithFiles(t, 1, mergeFourFiles, limitFiltersToEightFiles)
	lost := c.listFiles(1)[0]
	c.removeFile(lost, allNodes...)
	c.addFiles(1, 60)
	c.Advance(time.Second)
	files := c.listFiles(1)
	if len(files) > 10 || files[len(files)-1].Name != lost.Name || c.getStatus(1).Archive.HasFailingTask {
		t.Fatalf("the catalog has %d files and the status %+v, expected at most 10 with the unavailable one, and no failing task", len(files), c.getStatus(1).Archive)
	}
}

func TestMergeOfAnUnavailableFileStartsAfterItsRepair(t *testing.T) {
	c := startClusterWithFiles(t, 3, mergeFourFiles)
	c.crash(5)
	c.removeFile(c.listFiles(1)[0], allNodes[:4]...)
	c.addFiles(1, 1)
	c.Advance(3 * time.Second)
	if status := c.getStatus(1).Archive; status.FileCount != 4 || status.HasFailingTask {
		t.Fatalf("the leader has the status %+v, expected 4 files and no failing task", status)
	}
	c.start(5)
	c.WaitUntil("the four tails are one file", func() bool { return len(c.listFiles(1)) == 1 })
}

func TestLeaderWithoutOldFilesMergesBesideAnUnavailableFile(t *testing.T) {
	c := startClusterWithFiles(t, 1, mergeFourFiles, limitFiltersToEightFiles)
	c.Advance(3 * time.Second)
	lost := c.listFiles(1)[0]
	c.crash(1)
	c.removeFiles(1)
	c.start(1)
	// Like a substitute, it never learns the result of a fetch of the file.
	c.nodes[1].isFetchStalled = func(fetch *filesync.Fetch) bool { return fetch.File.Name == lost.Name }
	c.removeFile(lost, allNodes[1:]...)
	c.waitForRecovery(1)
	if leader := c.WaitForLeader(allNodes...); leader != 1 {
		if err := c.nodes[leader].engine.InspectReplica(dataShard).HandOverTo(1); err != nil {
			t.Fatal(err)
		}
	}
	c.WaitForLeader(1)
	c.addFiles(1, 60)
	c.Advance(time.Second)
	if status := c.getStatus(1).Archive; status.FileCount > 10 || status.HasFailingTask {
		t.Fatalf("the leader has the status %+v, expected at most 10 files and no failing task", status)
	}
}

func TestMemberReplacesItsDamagedCopyOfAMergedFile(t *testing.T) {
	c := startClusterWithFiles(t, 3, mergeFourFiles)
	for _, id := range allNodes {
		c.nodes[id].isJobStalled = func(job *filesync.Job) bool { return job.Kind == filesync.JobVerify }
	}
	var merged *archive.Descriptor
	c.nodes[1].isFetchStalled = func(fetch *filesync.Fetch) bool {
		if fetch.File.Tails.First < fetch.File.Tails.Last {
			merged = fetch.File
		}
		return false
	}
	c.addFiles(1, 1)
	c.Advance(settleDelay)
	isChecking := func(id quorum.NodeID) bool { return len(c.nodes[id].jobs) > 0 }
	checkers := slices.DeleteFunc(slices.Clone(allNodes), func(id quorum.NodeID) bool { return !isChecking(id) })
	if merged == nil || len(checkers) != 4 {
		t.Fatalf("nodes %v check the merged file, expected the leader and three followers", checkers)
	}
	for _, id := range checkers {
		c.flipFileBit(id, merged)
	}
	c.resumeFileCopies(allNodes...)
	c.Advance(mergeRestartTimeout)
	if files := c.listFiles(1); len(files) != 1 {
		t.Fatalf("the catalog has %d files, expected the merged one", len(files))
	}
	for _, id := range allNodes {
		data := c.nodes[id].getArchive().GetData(archive.Key{Shard: dataShard, Name: merged.Name})
		if err := (archive.File{Descriptor: merged, Data: data}).VerifyName(); err != nil {
			t.Errorf("the copy of node %d: %v", id, err)
		}
	}
}
