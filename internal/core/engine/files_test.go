package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/replica"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// createFileCluster is like createCluster, with an unlimited retention.
func createFileCluster(t *testing.T, configure ...func(*engine.Options)) *cluster {
	t.Parallel()
	if kvtest.GetTestVersion(t) < protocol.Version5 {
		t.Skip("the archive needs protocol version 5")
	}
	c := createCluster(t, append([]func(*engine.Options){freezeEachRecord}, configure...)...)
	c.clusterMap.IdempotencyRetention = placement.UnlimitedRetention
	return c
}

func startFileCluster(t *testing.T, configure ...func(*engine.Options)) *cluster {
	c := createFileCluster(t, configure...)
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	c.Put(1, "old")
	c.Advance(settleDelay)
	return c
}

func (c *cluster) buildKeyedPut() command.Command {
	write := c.BuildPut("keyed")
	if err := write.SetIdempotencyKey(fmt.Sprint("key-", c.newID())); err != nil {
		c.T.Fatal(err)
	}
	return write
}

// writeRecord applies a write with a new idempotency key.
func (c *cluster) writeRecord(id quorum.NodeID) {
	c.T.Helper()
	c.ExpectStatus(c.Submit(id, c.buildKeyedPut()), command.StatusOK)
}

// addFiles returns once the leader has applied the AddFile of each of count new tails.
func (c *cluster) addFiles(leader quorum.NodeID, count int) {
	c.T.Helper()
	for range count {
		expected := c.getCatalog(leader).GetLastTail() + 1
		c.writeRecord(leader)
		c.waitForTail(leader, expected)
	}
}

func (c *cluster) waitForTail(id quorum.NodeID, tail uint64) {
	c.T.Helper()
	c.WaitUntil(fmt.Sprintf("node %d lists tail %d", id, tail), func() bool { return c.getCatalog(id).GetLastTail() >= tail })
}

func (c *cluster) countStoredFiles(id quorum.NodeID) int {
	return len(c.nodes[id].getArchive().ListKeys())
}

// waitForExactFiles waits until each node has the files of the leader's catalog, and no other.
func (c *cluster) waitForExactFiles(leader quorum.NodeID, ids ...quorum.NodeID) {
	c.T.Helper()
	for _, id := range ids {
		c.WaitUntil(fmt.Sprintf("node %d has exactly the listed files", id), func() bool {
			files := c.listFiles(leader)
			return c.countStoredFiles(id) == len(files) && c.hasFiles(id, files)
		})
	}
}

// stallFileCopies makes the nodes flush no file, whether they build or fetch it. It lasts until resumeFileCopies or a restart.
func (c *cluster) stallFileCopies(ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].isJobStalled = func(job *filesync.Job) bool { return job.Kind == filesync.JobSave }
		c.nodes[id].isFetchStalled = func(fetch *filesync.Fetch) bool { return !fetch.IsFilterOnly }
	}
}

func (c *cluster) resumeFileCopies(ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].isJobStalled = nil
		c.nodes[id].isFetchStalled = nil
	}
}

func (c *cluster) expectLastTail(id quorum.NodeID, expected uint64) {
	c.T.Helper()
	lastTail := c.getCatalog(id).GetLastTail()
	if lastTail != expected {
		c.T.Fatalf("the last tail in the catalog of node %d is %d, expected %d", id, lastTail, expected)
	}
}

// hasFileMessage reports whether a frame has a message that matches.
func hasFileMessage(sent frame, matches func(replica.MessageKind) bool) bool {
	messages := new(engine.FrameInspector).DecodeMessages(sent.data)
	return slices.ContainsFunc(messages, func(message replica.Message) bool { return matches(message.Kind) })
}

func isOffer(kind replica.MessageKind) bool { return kind == filesync.OfferMessage }

func TestTailsBecomeMergedFilesOnEveryMember(t *testing.T) {
	c := startFileCluster(t, mergeFourFiles, func(options *engine.Options) { options.Archive.MergedFileBytes = 16 << 10 })
	const recordCount = 40
	c.addFiles(1, recordCount)
	c.Advance(4 * settleDelay)
	c.waitForExactFiles(1, allNodes...)
	c.expectEqualReplicas()
	files := c.listFiles(1)
	storedCount := 0
	for _, file := range files {
		storedCount += file.RecordCount
	}
	if storedCount != recordCount || len(files) > recordCount/2 {
		t.Fatalf("%d files have %d records, expected %d records in at most %d files", len(files), storedCount, recordCount, recordCount/2)
	}
	for _, id := range allNodes {
		status := c.getStatus(id).Archive
		if status.FileCount != len(files) || status.MissingCount != 0 || status.TailBytes != 0 || status.LacksCopies {
			t.Errorf("node %d has the status %+v, expected %d files and nothing missing", id, status, len(files))
		}
	}
}

func TestMembersKeepAFileUntilTheyApplyItsEntry(t *testing.T) {
	c := startFileCluster(t)
	c.addFiles(1, 10)
	c.waitForExactFiles(1, allNodes...)
	for _, id := range allNodes {
		if c.nodes[id].deletedCount != 0 {
			t.Errorf("node %d has deleted %d files, expected 0 without merges", id, c.nodes[id].deletedCount)
		}
	}
}

func TestSettledShardIsSilentAndIdle(t *testing.T) {
	c := startFileCluster(t, mergeFourFiles)
	c.addFiles(1, 4)
	c.crash(5)
	c.addFiles(1, 1)
	c.Advance(3 * time.Second)
	c.intercept = func(sent frame) bool {
		if hasFileMessage(sent, filesync.IsMessage) {
			t.Fatalf("node %d sent a message about files to node %d, expected none", sent.from, sent.to)
		}
		return false
	}
	for end := c.Now + 2*time.Second; c.Now < end; c.Advance(stepInterval) {
		for _, id := range allNodes[:4] {
			if !c.nodes[id].engine.InspectReplica(dataShard).GetFiles().IsIdle() {
				t.Fatalf("the files of node %d ask for a tick, expected no work", id)
			}
		}
	}
}

func TestVersion4HasNoFiles(t *testing.T) {
	c := createFileCluster(t, func(options *engine.Options) { options.Archive.TailBudgetBytes = 1 })
	c.clusterMap.ProtocolVersion = protocol.Version4
	c.clusterMap.IdempotencyRetention = time.Hour
	c.intercept = func(sent frame) bool {
		if hasFileMessage(sent, filesync.IsMessage) {
			t.Fatalf("node %d sent a message about files at protocol version 4", sent.from)
		}
		return false
	}
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	c.writeRecord(1)
	c.Advance(2 * time.Second)
	for _, id := range allNodes {
		if c.nodes[id].archive != nil {
			t.Fatalf("node %d has used its archive at protocol version 4", id)
		}
	}
	c.intercept = nil
	raised := *c.clusterMap
	raised.Version++
	raised.ProtocolVersion = protocol.Version5
	c.clusterMap = &raised
	c.sendMap(allNodes...)
	c.waitForTail(1, 1)
}

func TestNodeThatLeadsNoShardFreezesItsLargestTails(t *testing.T) {
	const (
		shardCount  = 8
		recordBytes = 50
	)
	c := createFileCluster(t, func(options *engine.Options) { options.Archive.TailBytes = 1 << 20 })
	c.clusterMap.Shards = slices.Repeat(c.clusterMap.Shards[:1], shardCount+1)
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	c.options.Archive.TailBudgetBytes = 3 * shardCount * recordBytes
	c.start(5)
	c.waitForRecovery(5)
	writeRecords := func(target quorum.ShardID, count int) {
		first, last := command.GetHashRange(target, shardCount)
		for count > 0 {
			write := c.buildKeyedPut()
			write.Key = fmt.Append(nil, c.newID())
			if keyHash := command.HashKey(write.Key); first <= keyHash && keyHash <= last {
				c.ExpectStatus(c.SubmitToShard(1, target, write), command.StatusOK)
				count--
			}
		}
	}
	for target := range quorum.ShardID(shardCount) {
		writeRecords(target+1, 1)
	}
	const largeShard = 3
	writeRecords(largeShard, 10*shardCount)
	c.Advance(2 * time.Second)
	var tailBytes int64
	for _, status := range c.nodes[5].engine.GetStatus().Shards {
		tailBytes += status.Archive.TailBytes
		if status.IsLeader || status.Archive.FileCount > 0 != (status.Shard == largeShard) {
			t.Errorf("shard %d has %d files and the leader %d, expected files only in shard %d", status.Shard, status.Archive.FileCount, status.Leader, largeShard)
		}
	}
	if tailBytes > c.options.Archive.TailBudgetBytes {
		t.Fatalf("the tails have %d bytes, expected at most %d", tailBytes, c.options.Archive.TailBudgetBytes)
	}
}
