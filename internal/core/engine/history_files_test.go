package engine_test

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// historyFileCluster makes a history file of every change. Its one key has had the values from 1 to valueCount.
type historyFileCluster struct {
	*cluster
	valueCount int
}

func startHistoryFileCluster(t *testing.T, fileCount int, configure ...func(*engine.Options)) *historyFileCluster {
	c := &historyFileCluster{cluster: createFileCluster(t, configure...)}
	c.spreadHistoryRetention(time.Hour)
	c.waitForRecovery(allNodes...)
	c.addHistoryFiles(fileCount)
	c.Advance(settleDelay)
	return c
}

func (c *cluster) spreadHistoryRetention(retention time.Duration) {
	next := *c.clusterMap
	next.Version++
	next.HistoryRetention = retention
	c.clusterMap = &next
	c.sendMap(allNodes...)
}

// openHistorySnapshot returns an empty one for a node without data.
func (c *cluster) openHistorySnapshot(id quorum.NodeID) *history.Snapshot {
	_, view, err := c.nodes[id].engine.OpenView(dataShard)
	if err != nil {
		return new(history.Snapshot)
	}
	defer view.Release()
	return new(view.History)
}

func (c *cluster) listHistoryFiles(id quorum.NodeID) []*archive.Descriptor {
	return c.openHistorySnapshot(id).GetCatalog().GetFiles()
}

func (c *historyFileCluster) putNextValue() {
	c.T.Helper()
	c.valueCount++
	c.Put(1, strconv.Itoa(c.valueCount))
}

func (c *historyFileCluster) addHistoryFiles(count int) {
	c.T.Helper()
	for range count {
		c.putNextValue()
		c.waitForEmptyTails(1)
	}
}

func (c *historyFileCluster) waitForEmptyTails(id quorum.NodeID) {
	c.T.Helper()
	c.WaitUntil(fmt.Sprintf("all history of node %d is in files", id), func() bool { return c.openHistorySnapshot(id).CountDataBytes() == 0 })
}

// expectStoredValues waits until each node has exactly the leader's files, and reads the values from firstValue on in them.
func (c *historyFileCluster) expectStoredValues(leader quorum.NodeID, firstValue int, ids ...quorum.NodeID) {
	c.T.Helper()
	for _, id := range ids {
		var files []*archive.Descriptor
		c.WaitUntil(fmt.Sprintf("node %d has exactly the listed files", id), func() bool {
			files = c.listHistoryFiles(leader)
			return c.countStoredFiles(id) == len(files)+len(c.listFiles(leader)) && c.hasFiles(id, files)
		})
		var values, expected []int
		for _, descriptor := range files {
			file := historyfile.File{Descriptor: descriptor, Data: c.nodes[id].getArchive().GetData(archive.Key{Shard: dataShard, Name: descriptor.Name})}
			batch, err := file.ReadFrom(file.FirstPosition, math.MaxInt)
			if err != nil {
				c.T.Fatal(err)
			}
			for _, stored := range batch.Records {
				var record history.Record
				if record.Decode(stored) == nil && record.Content == history.ContentBalance {
					values = append(values, int(record.Balance))
				}
			}
		}
		for value := firstValue; value <= c.valueCount; value++ {
			expected = append(expected, value)
		}
		if !slices.Equal(values, expected) {
			c.T.Fatalf("the files of node %d have the values %v, expected %v", id, values, expected)
		}
	}
}

func TestHistoryAndOutcomesBecomeMergedFilesOnEveryMember(t *testing.T) {
	c := startHistoryFileCluster(t, 0, mergeFourFiles)
	for range 20 {
		c.addHistoryFiles(1)
		c.addFiles(1, 1)
	}
	c.Advance(4 * settleDelay)
	c.expectStoredValues(1, 1, allNodes...)
	c.expectEqualReplicas()
	files := c.listHistoryFiles(1)
	var historyBytes int64
	for _, file := range files {
		historyBytes += file.GetFileBytes()
	}
	status := c.getStatus(3).Archive
	if len(files) > 10 || len(c.listFiles(1)) > 10 || status.HistoryBytes != historyBytes || status.FileCount != len(files)+len(c.listFiles(1)) {
		t.Fatalf("the status is %+v, with %d history files of %d bytes and %d outcome files", status, len(files), historyBytes, len(c.listFiles(1)))
	}
}

func TestHistoryStaysInTheStateUntilAWriteQuorumHasFlushedIt(t *testing.T) {
	c := startHistoryFileCluster(t, 1)
	for _, id := range allNodes {
		c.nodes[id].isFetchStalled = func(*filesync.Fetch) bool { return true }
	}
	c.putNextValue()
	c.Advance(time.Second)
	if c.openHistorySnapshot(1).GetFrozenTail() == nil {
		t.Fatal("the tail was replaced by a file that only its builder has")
	}
	c.crash(1)
	c.crash(2)
	c.resumeFileCopies(3, 4, 5)
	leader := c.WaitForLeader(3, 4, 5)
	c.waitForEmptyTails(leader)
	c.expectStoredValues(leader, 1, 3, 4, 5)
}

func TestEmptyDiskGetsTheHistoryFiles(t *testing.T) {
	c := startHistoryFileCluster(t, 3)
	c.replaceDisk(5, memfs.New())
	c.waitForRecovery(5)
	c.expectStoredValues(1, 1, 5)
}

func TestHistoryMergeNeverOmitsAnUnreadableInput(t *testing.T) {
	c := startHistoryFileCluster(t, 3, mergeFourFiles)
	damaged := c.listHistoryFiles(1)[1]
	for _, id := range allNodes {
		c.flipFileBit(id, damaged)
	}
	c.addHistoryFiles(5)
	c.WaitUntil("the later files are merged without it", func() bool { return len(c.listHistoryFiles(1)) == 5 })
	c.Advance(3 * time.Second)
	if !c.openHistorySnapshot(1).GetCatalog().HasFile(damaged) || len(c.getStatus(1).Archive.UnavailableFiles) != 1 {
		t.Fatalf("the status is %+v, expected the damaged file to be listed and unavailable", c.getStatus(1).Archive)
	}
	c.flipFileBit(4, damaged)
	c.expectStoredValues(1, 1, allNodes...)
}

func TestDroppedHistoryFileTakesTheOlderOnesWithIt(t *testing.T) {
	c := startHistoryFileCluster(t, 4)
	lost := c.listHistoryFiles(1)[1]
	c.ExpectStatus(c.Submit(1, command.DropFileArguments{Name: lost.Name, UnixMs: c.getUnixMs()}.BuildCommand()), command.StatusOK)
	c.expectStoredValues(1, 3, allNodes...)
	if c.openHistorySnapshot(1).GetRetainedSinceMs() <= int64(lost.MaxTime)*1000 {
		t.Fatalf("retained_since is %d ms, expected it after %d s", c.openHistorySnapshot(1).GetRetainedSinceMs(), lost.MaxTime)
	}
}

func TestTurningHistoryOffEndsItsTaskAndDeletesItsFiles(t *testing.T) {
	c := startHistoryFileCluster(t, 2)
	c.stallFileCopies(3, 4, 5)
	c.putNextValue()
	c.Advance(settleDelay)
	c.spreadHistoryRetention(0)
	c.WaitUntil("history is off", func() bool { return !c.openHistorySnapshot(1).IsEnabled() })
	c.resumeFileCopies(3, 4, 5)
	c.expectStoredValues(1, c.valueCount+1, allNodes...)
	c.spreadHistoryRetention(time.Hour)
	c.addHistoryFiles(2)
	c.expectStoredValues(1, c.valueCount-1, allNodes...)
}

func TestBackupPinsSupersededHistoryFiles(t *testing.T) {
	c := startHistoryFileCluster(t, 3, mergeFourFiles)
	pinned := c.listHistoryFiles(1)
	savepoint := buildSavepoint(1, 1)
	savepoint.IsBackup = true
	c.runSnapshotStep(1, savepoint)
	c.addHistoryFiles(1)
	c.Advance(2 * time.Second)
	for _, id := range allNodes {
		if len(c.listHistoryFiles(id)) != 1 || !c.hasFiles(id, pinned) {
			t.Fatalf("node %d has %d files, expected the merged one and the %d that are pinned", id, c.countStoredFiles(id), len(pinned))
		}
	}
	c.Advance(command.SnapshotLeaseTimeout)
	c.expectStoredValues(1, 1, allNodes...)
}

func TestHistoryCountsAgainstTheBudgetOfAFollower(t *testing.T) {
	c := startHistoryFileCluster(t, 0, func(options *engine.Options) { options.Archive.TailBytes = 1 << 20 })
	c.options.Archive.TailBudgetBytes = 1
	c.start(5)
	c.waitForRecovery(5)
	c.addHistoryFiles(2)
	c.expectStoredValues(1, 1, allNodes...)
}

func TestShardWhoseHistoryCannotBecomeFilesRefusesWritesAndCredits(t *testing.T) {
	t.Parallel()
	const maxTailBytes = 1 << 10
	c := startPaymentClusterAt(t, protocol.Version5, func(options *engine.Options) {
		options.Archive.TailBytes = 32
		options.MaxTailBytes = maxTailBytes
	})
	c.spreadHistoryRetention(time.Hour)
	for _, id := range allNodes {
		c.nodes[id].isJobStalled = func(job *filesync.Job) bool { return job.Shard == destinationShard }
	}
	var result command.Result
	for writeCount := 0; result.Status != command.StatusExhausted && writeCount < maxTailBytes; writeCount++ {
		put := c.BuildPut("100")
		put.Key = c.to
		result = c.WaitForResult(c.submitByKey(destinationLeader, put))
	}
	if !strings.Contains(result.Message, "wait for an archive file") {
		t.Fatalf("the last write got %v, %q; expected a refusal for the tail", result.Status, result.Message)
	}
	c.submitByKey(1, c.buildPayment(command.Transfer, "in transit"))
	credit := c.takeCredit()
	credit.complete(c.ExpectStatus(c.SubmitToShard(destinationLeader, destinationShard, credit.Command), command.StatusExhausted))
	c.Advance(2 * time.Second)
	refused := c.WaitForResult(c.submitByKey(1, c.buildPayment(command.Transfer, "refused")))
	if refused.Refusal != command.RefusalDestinationUnavailable {
		t.Fatalf("a transfer to the full shard got %v, expected a refusal", refused.Status)
	}
	c.expectBalances(3, "70", "100")

	for _, id := range allNodes {
		c.nodes[id].isJobStalled = nil
	}
	c.Advance(settleDelay)
	credit = c.takeCredit()
	credit.complete(c.deliverCredit(credit))
	c.waitForSettlement(1)
	c.expectBalances(3, "70", "130")
}

// The restarted replica first sees a catalog without the pinned files, so it knows them only by name.
func TestPinThatARestartReplaysKeepsItsFiles(t *testing.T) {
	c := startHistoryFileCluster(t, 3, mergeFourFiles)
	pinned := c.listHistoryFiles(1)
	savepoint := buildSavepoint(1, 1)
	savepoint.IsBackup = true
	c.runSnapshotStep(1, savepoint)
	c.addHistoryFiles(1)
	c.Advance(2 * time.Second)
	c.start(3)
	c.waitForRecovery(3)
	c.Advance(3 * time.Second)
	if len(c.listHistoryFiles(3)) != 1 || !c.hasFiles(3, pinned) {
		t.Fatalf("the restarted node has %d files, expected the merged one and the %d that are pinned", c.countStoredFiles(3), len(pinned))
	}
}
