package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/filesync"
)

// mergeRestartTimeout is far below the timeout of a merge.
const mergeRestartTimeout = 3 * time.Second

// startClusterWithStalledMerge returns a shard with four files, whose merge is built and not yet saved.
func startClusterWithStalledMerge(t *testing.T) *cluster {
	c := startClusterWithFiles(t, 3, mergeFourFiles)
	isMergeBuilt := false
	for _, id := range allNodes {
		c.nodes[id].isJobStalled = func(job *filesync.Job) bool {
			isMergeSave := job.Kind == filesync.JobSave && len(c.listFiles(1)) == 4 && c.hasFiles(id, c.listFiles(1))
			isMergeBuilt = isMergeBuilt || isMergeSave
			return isMergeSave
		}
	}
	c.addFiles(1, 1)
	c.WaitUntil("the merged file is built", func() bool { return isMergeBuilt })
	return c
}

func TestDropOfInputEndsItsMerge(t *testing.T) {
	c := startClusterWithStalledMerge(t)
	c.ExpectStatus(c.Submit(1, command.DropFileArguments{Name: c.listFiles(1)[1].Name, UnixMs: c.getUnixMs()}.BuildCommand()), command.StatusOK)
	c.Advance(settleDelay)
	c.resumeFileCopies(allNodes...)
	c.Advance(mergeRestartTimeout)
	for _, id := range allNodes {
		if c.countStoredFiles(id) != len(c.listFiles(1)) {
			t.Errorf("node %d has %d files, expected only the %d of the catalog", id, c.countStoredFiles(id), len(c.listFiles(1)))
		}
	}
}
