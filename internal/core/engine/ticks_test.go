package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
)

// startManyShards returns an idle cluster in which node 1 leads shardCount shards.
func startManyShards(t *testing.T, shardCount int, configure ...func(*engine.Options)) *cluster {
	c := createClusterWithSegments(t, largeSegmentBytes, configure...)
	c.clusterMap.Shards = slices.Repeat([]placement.Shard{{Members: allNodes}}, shardCount)
	c.sendMap(allNodes...)
	c.Advance(2 * time.Second)
	c.waitForRecovery(allNodes...)
	return c
}

func (c *cluster) expectAllShardsServing(ids ...quorum.NodeID) {
	c.T.Helper()
	servingCount := 0
	for _, id := range ids {
		for _, shard := range c.nodes[id].engine.GetStatus().Shards {
			if shard.Serving && len(shard.Ready) == len(ids) {
				servingCount++
			}
		}
	}
	if servingCount != len(c.clusterMap.Shards) {
		c.T.Fatalf("%d of %d shards serve with all of %v ready", servingCount, len(c.clusterMap.Shards), ids)
	}
}

func (c *cluster) expectFewShardTicks(ids ...quorum.NodeID) {
	c.T.Helper()
	const tickCount, maxShardsPerTick = 50, 20
	for _, id := range ids {
		before := c.nodes[id].engine.GetStatus().Counters.ShardTicks
		c.Advance(time.Second)
		if count := c.nodes[id].engine.GetStatus().Counters.ShardTicks - before; count > tickCount*maxShardsPerTick {
			c.T.Fatalf("node %d ticked %d idle shards in a second, expected at most %d", id, count, tickCount*maxShardsPerTick)
		}
	}
}

// A sweep of 4,000 shards takes 5 s, so it cannot stand in for the events that must activate them.
func TestIdleShardsAreNotTickedAndStillReact(t *testing.T) {
	t.Parallel()
	c := startManyShards(t, 4000)
	c.expectFewShardTicks(1, 2)

	c.crash(1)
	c.Advance(2500 * time.Millisecond)
	c.expectAllShardsServing(2, 3, 4, 5)
	c.expectFewShardTicks(2, 3)

	c.restartProcess(1)
	c.Advance(time.Second)
	c.expectAllShardsServing(allNodes...)
	c.expectFewShardTicks(1, 2)

	c.nodes[2].engine.BeginShutdown()
	if c.Advance(settleDelay); !c.nodes[2].engine.IsHandoverDone() {
		t.Fatal("node 2 has not handed over its idle shards")
	}
}

func TestLogForDeadMemberStaysWithinNodeBudget(t *testing.T) {
	t.Parallel()
	const shardCount, budgetBytes, valueBytes = 32, 1 << 20, 8 << 10
	c := startManyShards(t, shardCount, func(options *engine.Options) { options.RetainedLogBudgetBytes = budgetBytes })
	c.crash(5)
	c.Advance(settleDelay)
	writeShards := func(count, roundCount int) {
		for round := range roundCount {
			for shard := range quorum.ShardID(count) {
				put := c.BuildPut(strings.Repeat(fmt.Sprint(round%10), valueBytes))
				c.ExpectStatus(c.SubmitToShard(1, shard, put), command.StatusOK)
			}
		}
		c.Advance(2 * settleDelay)
	}
	countRetainedBytes := func(id quorum.NodeID) (sizeBytes int) {
		for shard := range quorum.ShardID(shardCount) {
			state := c.nodes[id].engine.InspectReplica(shard).Inspect()
			sizeBytes += int(state.Last.Index-state.Base.Index) * valueBytes
		}
		return sizeBytes
	}
	// One busy shard may use the whole budget.
	if writeShards(1, 100); c.nodes[1].engine.InspectReplica(0).Inspect().Base.Index > 10 {
		t.Fatal("the only busy shard compacted a log that fits in the budget")
	}
	writeShards(shardCount, 40)
	for _, id := range []quorum.NodeID{1, 2} {
		if sizeBytes := countRetainedBytes(id); sizeBytes > 2*budgetBytes {
			t.Fatalf("node %d retains %d bytes, expected at most %d", id, sizeBytes, 2*budgetBytes)
		}
	}
	if count := c.nodes[1].engine.GetStatus().Counters.StateCopiesSent; count > 0 {
		t.Fatalf("healthy members needed %d state copies", count)
	}
	c.restartProcess(5)
	c.expectEqualReplicas()
}
