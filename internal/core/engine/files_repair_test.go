package engine_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// removeFiles empties a node's archive behind the back of its engine.
func (c *cluster) removeFiles(id quorum.NodeID) {
	files := c.nodes[id].getArchive()
	for _, key := range files.ListKeys() {
		if err := files.DeleteFile(key); err != nil {
			c.T.Fatal(err)
		}
	}
	if err := c.nodes[id].disk.SyncDirectory("/data/archive"); err != nil {
		c.T.Fatal(err)
	}
}

// flipFileBit damages a copy, and repairs it if it is called again.
func (c *cluster) flipFileBit(id quorum.NodeID, file *archive.Descriptor) {
	for _, path := range c.nodes[id].disk.ListPaths() {
		if strings.HasSuffix(path, file.Name.String()) {
			c.nodes[id].disk.EditFile(path, func(data []byte) []byte {
				data[20] ^= 1
				return data
			})
		}
	}
}

func (c *cluster) reportFileDamage(file *archive.Descriptor, ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].engine.NoteDamagedArchiveFile(archive.Key{Shard: dataShard, Name: file.Name})
	}
}

// startClusterWithFiles returns an idle cluster whose members all have fileCount files.
func startClusterWithFiles(t *testing.T, fileCount int, configure ...func(*engine.Options)) *cluster {
	c := startFileCluster(t, configure...)
	c.addFiles(1, fileCount)
	c.waitForExactFiles(1, allNodes...)
	c.Advance(settleDelay)
	return c
}

func TestOneGoodCopyRepairsAllOthers(t *testing.T) {
	c := startClusterWithFiles(t, 2)
	c.Advance(3 * time.Second)
	c.flipFileBit(1, c.listFiles(1)[0])
	c.flipFileBit(2, c.listFiles(1)[0])
	c.flipFileBit(3, c.listFiles(1)[0])
	c.flipFileBit(4, c.listFiles(1)[0])
	c.crash(5)
	// The other three learn of their damage from the node that fails to fetch from them.
	c.reportFileDamage(c.listFiles(1)[0], 2)
	c.Advance(2 * time.Second)
	status := c.getStatus(1).Archive
	if len(status.UnavailableFiles) != 1 || status.MissingCount != 1 || !status.LacksCopies {
		t.Fatalf("the leader has the status %+v, expected one file without a good copy", status)
	}
	c.start(5)
	c.waitForExactFiles(1, allNodes...)
	c.Advance(settleDelay)
	status = c.getStatus(1).Archive
	if len(status.UnavailableFiles) != 0 || status.MissingCount != 0 || status.LacksCopies {
		t.Fatalf("the leader has the status %+v, expected nothing missing", status)
	}
}

func TestFalseAlarmOnEveryMemberCostsNoCopy(t *testing.T) {
	c := startClusterWithFiles(t, 1)
	c.stallFileCopies(allNodes...)
	c.reportFileDamage(c.listFiles(1)[0], allNodes...)
	c.Advance(settleDelay)
	for _, id := range allNodes {
		if c.getStatus(id).Archive.MissingCount != 0 {
			t.Errorf("node %d still counts its intact file as missing", id)
		}
	}
}

func TestMergeNeverOmitsAnUnreadableInput(t *testing.T) {
	c := startClusterWithFiles(t, 3, mergeFourFiles)
	damaged := c.listFiles(1)[0]
	for _, id := range allNodes {
		c.flipFileBit(id, damaged)
	}
	c.addFiles(1, 2)
	c.Advance(3 * time.Second)
	if len(c.listFiles(1)) != 5 {
		t.Fatalf("the catalog has %d files, expected the 5 inputs", len(c.listFiles(1)))
	}
	c.flipFileBit(4, damaged)
	c.WaitUntil("the newest four tails are one file", func() bool { return c.listFiles(1)[0].RecordCount == 4 })
	c.waitForExactFiles(1, allNodes...)
}

func TestDroppedFileIsDeletedAndNoLongerMissed(t *testing.T) {
	c := startClusterWithFiles(t, 2)
	lost := c.listFiles(1)[0]
	for _, id := range allNodes {
		c.flipFileBit(id, lost)
	}
	c.reportFileDamage(lost, allNodes...)
	c.WaitUntil("the file is unavailable", func() bool { return len(c.getStatus(1).Archive.UnavailableFiles) == 1 })
	c.ExpectStatus(c.Submit(1, command.DropFileArguments{Name: lost.Name, UnixMs: c.getUnixMs()}.BuildCommand()), command.StatusOK)
	c.waitForExactFiles(1, allNodes...)
	c.WaitUntil("no copy is lacking", func() bool { return !c.getStatus(1).Archive.LacksCopies })
}

func TestReplicaWithLostStateVotesBeforeItHasTheFiles(t *testing.T) {
	const (
		fileCount          = 10
		copyBytesPerSecond = 32 << 10
	)
	c := startClusterWithFiles(t, fileCount, enableFrequentCheckpoints, func(options *engine.Options) {
		options.Archive.CopyBytesPerSecond = copyBytesPerSecond
	})
	c.replaceDisk(5, memfs.New())
	startedAt := c.Now
	c.waitForRecovery(5)
	c.crash(3, 4)
	c.addFiles(1, 1)
	if c.countStoredFiles(5) > fileCount/2 {
		t.Fatalf("node 5 has %d files, expected a write and a new file before half of the %d old ones", c.countStoredFiles(5), fileCount)
	}
	c.waitForExactFiles(1, 5)
	// The first old file and the new one wait for nothing.
	minDuration := time.Duration(c.nodes[5].savedBytes) * (fileCount - 2) / (fileCount + 1) * time.Second / copyBytesPerSecond
	if c.Now-startedAt < minDuration {
		t.Fatalf("copying %d bytes took %v, expected at least %v", c.nodes[5].savedBytes, c.Now-startedAt, minDuration)
	}
}

func TestMergesKeepTheirRateAndDelayNoTail(t *testing.T) {
	// The first merged file, of two pages, uses up eight seconds.
	c := startClusterWithFiles(t, 4, mergeFourFiles, func(options *engine.Options) { options.Archive.MergeBytesPerSecond = 1 << 10 })
	startedAt := c.Now
	c.addFiles(1, 4)
	c.Advance(startedAt + 5*time.Second - c.Now)
	if fileCount := len(c.listFiles(1)); fileCount != 5 {
		t.Fatalf("the catalog has %d files, expected one merged file and four tails", fileCount)
	}
	c.Advance(4 * time.Second)
	if fileCount := len(c.listFiles(1)); fileCount > 2 {
		t.Fatalf("the catalog has %d files, expected the second merge", fileCount)
	}
}

func TestOldFilesLeaveTheLastDiskSpaceToNewOnes(t *testing.T) {
	c := startClusterWithFiles(t, 4)
	c.crash(5)
	c.removeFiles(5)
	c.start(5)
	c.nodes[5].engine.SetFreeSpace(engine.FreeSpace{MemoryBytes: 1 << 30, DiskBytes: 512})
	c.waitForRecovery(5)
	c.addFiles(1, 1)
	c.Advance(2 * time.Second)
	if c.countStoredFiles(5) != 1 || !c.getStatus(1).Archive.LacksCopies {
		t.Fatalf("node 5 has %d files, expected only the new one, and that the leader reports the lack", c.countStoredFiles(5))
	}
	c.nodes[5].engine.SetFreeSpace(engine.FreeSpace{MemoryBytes: 1 << 30, DiskBytes: 1 << 30})
	c.waitForExactFiles(1, 5)
}

func TestMemberFetchesTheFilesOfAStateCopy(t *testing.T) {
	c := startClusterWithFiles(t, 1, func(options *engine.Options) { options.RetainedLogBytes = 1 << 10 })
	c.stallFileCopies(5)
	c.addFiles(1, 2)
	c.Advance(settleDelay)
	c.Partition(5)
	c.resumeFileCopies(5)
	c.Advance(3 * time.Second)
	c.putOtherKey(c.WaitForLeader(allNodes[:4]...), largeValue)
	c.Advance(settleDelay)
	if len(c.getStatus(5).Archive.UnavailableFiles) > 0 {
		t.Fatalf("the isolated node has the status %+v, expected no verdict on any file", c.getStatus(5).Archive)
	}
	c.nodes[5].defersStateLoads = true
	c.nodes[5].isArchiveFull = true
	c.Heal()
	c.WaitUntil("node 5 has installed a state copy", func() bool { return c.nodes[5].finishStateLoad != nil })
	c.Advance(settleDelay)
	c.nodes[5].isArchiveFull = false
	c.nodes[5].finishStateLoad(true)
	c.waitForExactFiles(1, 5)
}

func TestReturningMemberDeletesWhatWasMergedMeanwhile(t *testing.T) {
	c := startClusterWithFiles(t, 3, mergeFourFiles, enableFrequentCheckpoints)
	c.crash(5)
	c.addFiles(1, 20)
	c.Advance(3 * time.Second)
	c.start(5)
	c.waitForExactFiles(1, allNodes...)
}

func TestRestartKeepsAFileWhoseEntryIsNotApplied(t *testing.T) {
	c := startFileCluster(t)
	c.writeRecord(1)
	c.WaitUntil("node 5 has the file", func() bool { return c.countStoredFiles(5) == 1 })
	c.Partition(5)
	c.start(5)
	c.Advance(2 * time.Second)
	c.expectLastTail(5, 0)
	c.Heal()
	c.waitForTail(5, 1)
	c.Advance(settleDelay)
	if c.nodes[5].deletedCount != 0 || c.nodes[5].savedBytes != 0 {
		t.Fatalf("node 5 has deleted %d files and saved %d bytes, expected it to keep its copy", c.nodes[5].deletedCount, c.nodes[5].savedBytes)
	}
}

func TestDiskKeepsTheFilesOfItsFlushedCatalog(t *testing.T) {
	c := startClusterWithFiles(t, 3, mergeFourFiles)
	c.nodes[5].flushDelay = time.Hour
	c.addFiles(1, 1)
	c.WaitUntil("node 5 has applied the merge", func() bool { return len(c.listFiles(5)) == 1 })
	c.Advance(settleDelay)
	c.Partition(5)
	c.start(5)
	if len(c.listFiles(5)) != 3 || !c.hasFiles(5, c.listFiles(5)) {
		t.Fatalf("node 5 lists %d files and has %d, expected the 3 from before the merge", len(c.listFiles(5)), c.countStoredFiles(5))
	}
}

func TestOfferToAnEarlierProcessDeletesNothing(t *testing.T) {
	c := startFileCluster(t)
	var firstOffer []frame
	c.intercept = func(sent frame) bool {
		if firstOffer == nil && sent.to == 5 && hasFileMessage(sent, isOffer) {
			firstOffer = []frame{sent}
		}
		return false
	}
	c.stallFetches(1, 2, 3, 4)
	c.writeRecord(1)
	c.WaitUntil("node 5 has the file", func() bool { return c.countStoredFiles(5) == 1 })
	c.intercept = func(sent frame) bool { return sent.to == 5 && hasFileMessage(sent, isOffer) }
	c.Advance(10 * stepInterval)
	c.start(5)
	c.waitForRecovery(5)
	c.Advance(settleDelay)
	c.inFlight = append(c.inFlight, firstOffer...)
	c.Advance(settleDelay)
	if c.nodes[5].deletedCount != 0 {
		t.Fatal("node 5 has deleted a file that it had reported, because of an offer from before that file")
	}
}

func TestRolledBackReplicaDeletesNothingForADeposedLeader(t *testing.T) {
	c := startClusterWithFiles(t, 1)
	oldDisk := c.copyDisk(5, memfs.AsImage)
	c.crash(1)
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.addFiles(leader, 1)
	c.waitForExactFiles(leader, 5)
	files := c.listFiles(leader)

	// The log of node 5 is rolled back and its archive is not, and node 1 resumes from a pause.
	c.Partition(1, 5)
	c.replaceDisk(5, oldDisk)
	content := c.nodes[leader].getArchive().GetData(archive.Key{Shard: dataShard, Name: files[0].Name})
	if err := c.nodes[5].getArchive().SaveFile(dataShard, files[0], io.NewSectionReader(content, 0, files[0].GetFileBytes())); err != nil {
		t.Fatal(err)
	}
	hasOffer := false
	c.intercept = func(sent frame) bool {
		hasOffer = hasOffer || sent.from == 1 && hasFileMessage(sent, isOffer)
		return false
	}
	c.nodes[1].crashed = false
	c.Advance(2 * time.Second)
	if !hasOffer || !c.hasFiles(5, files) {
		t.Fatalf("node 5 has deleted %d files, expected 0; the deposed leader has sent an offer: %t", c.nodes[5].deletedCount, hasOffer)
	}
}

func TestBackupPinsSupersededFilesUntilItsLeaseEnds(t *testing.T) {
	c := startClusterWithFiles(t, 3, mergeFourFiles)
	pinned := c.listFiles(1)
	savepoint := buildSavepoint(1, 1)
	savepoint.IsBackup = true
	c.runSnapshotStep(1, savepoint)
	c.addFiles(1, 1)
	c.Advance(2 * time.Second)
	for _, id := range allNodes {
		if len(c.listFiles(id)) != 1 || c.countStoredFiles(id) != len(pinned)+1 || !c.hasFiles(id, pinned) {
			t.Fatalf("node %d has %d files, expected the merged one and the %d that are pinned", id, c.countStoredFiles(id), len(pinned))
		}
	}
	c.Advance(command.SnapshotLeaseTimeout)
	c.waitForExactFiles(1, allNodes...)
}
