package engine_test

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func measureLiveHeap() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestReplayOfALongLogKeepsOnlyItsEnd(t *testing.T) {
	const retainedBytes, logBytes = 256 << 10, 16 << 20
	c := startCluster(t, func(options *engine.Options) { options.RetainedLogBudgetBytes = retainedBytes })
	for range logBytes / len(largeValue) {
		c.Put(1, largeValue)
	}
	c.Put(1, "new")
	previous, initialBytes := c.nodes[3], measureLiveHeap()
	c.start(3)
	if grownBytes := measureLiveHeap() - initialBytes; grownBytes > logBytes/4 {
		t.Errorf("the replay of %d MiB keeps %d KiB", logBytes>>20, grownBytes>>10)
	}
	runtime.KeepAlive(previous)
	c.expectValue("new", 3)
	c.expectEqualReplicas()
}

func TestCheckpointAfterReplayHasTheEntriesThatItApplied(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(options *engine.Options) { options.RetainedLogBudgetBytes = 1 })
	c.Put(1, "new")
	for range 2 { // The second batch follows the one with the last commit index.
		c.nodes[3].engine.RequestFlush()
		c.Advance(settleDelay)
	}
	_, expected := c.getDigest(3)
	c.Partition(3)
	c.options.MinLogBytes = 1
	for range 2 {
		c.restartProcess(3)
		c.Advance(settleDelay)
		if _, digest := c.getDigest(3); digest != expected {
			t.Fatalf("the digest is %x after a restart, expected %x", digest, expected)
		}
	}
}

func TestLogSizeCountsWholeBlocks(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for range 50 {
		c.Put(1, "v")
	}
	if status := c.nodes[1].engine.GetStatus(); status.LogBytes < int64(status.Counters.Flushes)*memfs.BlockBytes {
		t.Errorf("%d flushes count as %d bytes, expected at least %d each", status.Counters.Flushes, status.LogBytes, memfs.BlockBytes)
	}
}

func TestLogOfManyShardsStaysNearItsLimit(t *testing.T) {
	t.Parallel()
	const shardCount, limitBytes = 100, 256 << 10
	c := startManyShards(t, shardCount, func(options *engine.Options) { options.MinLogBytes = limitBytes })
	writes := make([]*scripted.Request, 2000)
	for index := range writes {
		writes[index] = c.SubmitToShard(1, quorum.ShardID(1+index%(shardCount-1)), c.BuildPut(strings.Repeat("v", 2000)))
		if index%8 == 0 { // One checkpoint per step cannot keep up with this.
			c.Advance(stepInterval)
		}
		if index%50 == 0 && c.nodes[1].engine.GetStatus().LogBytes > 3*limitBytes {
			t.Fatalf("the log exceeds %d bytes after %d writes", 3*limitBytes, index)
		}
	}
	for _, write := range writes {
		c.ExpectStatus(write, command.StatusOK)
	}
}

func TestIdleNodeStopsFlushingAndStillBoundsItsLog(t *testing.T) {
	t.Parallel()
	const shardCount = 50
	// The bound is 480 bytes of batches per shard, and a memfs block holds 88.
	const maxBlockCount = shardCount * 480 / 88
	for _, limitBlocks := range []int64{1, shardCount / 2, shardCount, 2 * shardCount} {
		t.Run(fmt.Sprintf("%d blocks", limitBlocks), func(t *testing.T) {
			c := startManyShards(t, shardCount, func(options *engine.Options) { options.MinLogBytes = limitBlocks * memfs.BlockBytes })
			for index := range 4 * shardCount {
				c.ExpectStatus(c.SubmitToShard(1, quorum.ShardID(1+index%5), c.BuildPut("v")), command.StatusOK)
			}
			c.Advance(20 * time.Second) // The leaders log entries of their own after 10 s.
			idle := c.nodes[1].engine
			initialCount := idle.GetStatus().Counters.Flushes
			c.Advance(2 * time.Second)
			if count := idle.GetStatus().Counters.Flushes - initialCount; count > 0 {
				t.Errorf("node 1 flushed %d times without a write", count)
			}
			// Batches without entries must also be truncated.
			for range 12 * shardCount {
				idle.RequestFlush()
				c.Advance(20 * time.Millisecond)
				if blockCount := idle.GetStatus().LogBytes / memfs.BlockBytes; blockCount > maxBlockCount {
					t.Fatalf("the log has %d blocks, expected at most %d", blockCount, maxBlockCount)
				}
			}
		})
	}
}

func TestShardsReleaseTheBuffersOfABurst(t *testing.T) {
	const shardCount = 41
	c := startManyShards(t, shardCount)
	initialBytes := measureLiveHeap()
	for shard := range quorum.ShardID(shardCount - 1) {
		for range 999 {
			c.SubmitToShard(1, shard+1, scripted.BuildGet())
		}
		c.ExpectStatus(c.SubmitToShard(1, shard+1, scripted.BuildGet()), command.StatusNotFound)
	}
	c.Advance(2 * time.Second)
	c.Requests = nil
	if grownBytes := measureLiveHeap() - initialBytes; grownBytes > 512<<10 {
		t.Errorf("the bursts left %d KiB", grownBytes>>10)
	}
	runtime.KeepAlive(c)
}

func TestLinksDoNotMakeACheckpointOversized(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	reset := command.LinkReset{Epoch: 1}.BuildCommand()
	reset.ShardCount = 10_000
	c.ExpectStatus(c.Submit(1, reset), command.StatusOK)
	c.replaceDisk(5, memfs.New()) // The state copy becomes its checkpoint.
	c.waitForRecovery(5)
	c.nodes[5].engine.SetResourceLimit("disk is nearly full")
	for range 10 {
		deletion := c.BuildPut("")
		deletion.Kind = command.Delete
		c.WaitForResult(c.Submit(1, deletion))
		c.Advance(settleDelay)
	}
	if count := c.nodes[5].engine.GetStatus().Counters.Checkpoints; count > 0 {
		t.Errorf("node 5 wrote %d checkpoints that free nothing", count)
	}
}

func TestStalledFollowerBoundsItsOpenBatch(t *testing.T) {
	t.Parallel()
	const shardCount, maxBatchBytes = 121, 72 << 20 // the open batch and the one in flight
	// A leader of the previous release has no window for large writes.
	c := startManyShards(t, shardCount, func(options *engine.Options) { options.LargeWriteBytes = math.MaxInt })
	// Only node 5 keeps the entries, beside the leader.
	c.nodes[5].diskStalled = true
	c.crash(2, 3, 4)
	for range 15 {
		for shard := range quorum.ShardID(shardCount - 1) {
			c.SubmitToShard(1, shard+1, c.BuildPut(largeValue))
		}
		c.Advance(5 * stepInterval)
	}
	c.Advance(500 * time.Millisecond)
	c.crash(1)
	c.nodes[5].diskStalled = false
	c.Advance(100 * time.Millisecond)
	if flushedBytes := c.nodes[5].engine.GetStatus().Counters.FlushedBytes; flushedBytes > maxBatchBytes || flushedBytes < maxBatchBytes/2 {
		t.Errorf("node 5 flushed %d MiB after its stall, expected about 64", flushedBytes>>20)
	}
}
