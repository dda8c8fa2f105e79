package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func TestFollowerReadAppliesEntriesOnlyForItsKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	follower := c.nodes[2].engine.InspectReplica(dataShard)
	// Start after a tick of the follower, so that the next one is far.
	tickCount := c.nodes[2].engine.GetStatus().Counters.ShardTicks
	c.WaitUntil("node 2 ticks", func() bool { return c.nodes[2].engine.GetStatus().Counters.ShardTicks > tickCount })
	c.Put(1, "new")

	c.ExpectStatus(c.Submit(2, command.Command{Kind: command.Get, Key: []byte("other")}), command.StatusNotFound)
	if state := follower.Inspect(); state.AppliedIndex == state.Committed.Index {
		t.Fatalf("a read of another key has applied all committed entries: %+v", state)
	}
	read := c.Submit(2, scripted.BuildGet())
	c.Advance(readDuration)
	if !read.IsAnswered || string(read.Value) != "new" {
		t.Fatalf("the read has answered=%t and the value %q, expected \"new\"", read.IsAnswered, read.Value)
	}
}

func TestFollowersOfManyActiveShardsSkipTicks(t *testing.T) {
	t.Parallel()
	const shardCount, tickCount, tickInterval = 64, 48, 20 * time.Millisecond
	c := startManyShards(t, shardCount)
	writeAllShards := func() {
		for shard := range quorum.ShardID(shardCount) {
			c.SubmitToShard(1, shard, c.BuildPut("new"))
		}
	}
	before := c.nodes[2].engine.GetStatus().Counters.ShardTicks
	for range tickCount {
		writeAllShards()
		c.Advance(tickInterval)
	}
	if count := c.nodes[2].engine.GetStatus().Counters.ShardTicks - before; count > shardCount*tickCount/4 {
		t.Fatalf("%d followers had %d ticks in %d intervals, expected at most a quarter", shardCount, count, tickCount)
	}
	c.expectEqualReplicas()

	// A verdict ends the skipping, so the elections begin with it.
	writeAllShards()
	c.Advance(tickInterval)
	c.crash(1)
	c.Advance(2500 * time.Millisecond)
	c.expectAllShardsServing(2, 3, 4, 5)
}
