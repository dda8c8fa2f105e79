package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/filesync"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

const (
	smallShard     quorum.ShardID = 2
	largeShardKeys                = 16
	ampleBytes                    = 1 << 40
)

// buildPutInShard returns a Put of the key with that index among those of the shard.
func (c *cluster) buildPutInShard(id quorum.ShardID, index int, value string) command.Command {
	put := c.BuildPut(value)
	for attempt := 0; ; attempt++ {
		put.Key = fmt.Appendf(nil, "key/%d/%d", index, attempt)
		if c.clusterMap.FindShard(command.HashKey(put.Key)) == id {
			return put
		}
	}
}

func (c *cluster) submitPutInShard(id quorum.ShardID, index int, value string) *scripted.Request {
	return c.SubmitToShard(1, id, c.buildPutInShard(id, index, value))
}

// startClusterWithLargeShard returns three data shards, of which dataShard has 1 MiB and the others nothing.
func startClusterWithLargeShard(t *testing.T, version protocol.Version, configure ...func(*engine.Options)) *cluster {
	c := createCluster(t, configure...)
	c.clusterMap.ProtocolVersion = version
	c.clusterMap.Shards = slices.Repeat([]placement.Shard{{Members: allNodes}}, 4)
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	for index := range largeShardKeys {
		c.ExpectStatus(c.submitPutInShard(dataShard, index, largeValue), command.StatusOK)
	}
	return c
}

func (c *cluster) setFreeSpace(space engine.FreeSpace, ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].engine.SetFreeSpace(space)
	}
	c.Advance(2 * time.Second)
}

func TestOversizedShardRefusesOnlyItsOwnNewData(t *testing.T) {
	for name, space := range map[string]engine.FreeSpace{
		"memory": {MemoryBytes: 400 << 10, DiskBytes: ampleBytes},
		"disk":   {MemoryBytes: ampleBytes, DiskBytes: 100 << 10},

		"disk without room for a checkpoint": {MemoryBytes: ampleBytes, DiskBytes: 1100 << 10, TransientBytes: 256 << 20},
		"disk without room for a merge":      {MemoryBytes: ampleBytes, DiskBytes: 2100 << 10, TransientBytes: 256 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithLargeShard(t, protocol.Version5)
			c.setFreeSpace(space, 1, 2)
			recorded := c.buildPutInShard(dataShard, largeShardKeys, "a write quorum has room")
			c.ExpectStatus(c.Submit(1, recorded), command.StatusOK)

			// The leader has room, so only the frames of its peers can stop it.
			c.setFreeSpace(engine.FreeSpace{MemoryBytes: ampleBytes, DiskBytes: ampleBytes}, 1)
			c.setFreeSpace(space, 3, 4)
			refusal := c.ExpectStatus(c.submitPutInShard(dataShard, 0, "new"), command.StatusExhausted)
			if refusal.Refusal != command.RefusalResourceLimit || !strings.Contains(refusal.Message, "shard 1 is much larger") {
				t.Errorf("the refusal is %v, %q, expected resource_limit and the shard", refusal.Refusal, refusal.Message)
			}
			c.ExpectStatus(c.submitPutInShard(smallShard, 0, "new"), command.StatusOK)
			c.ExpectStatus(c.Submit(1, recorded), command.StatusOK)

			for index := range largeShardKeys {
				deletion := c.buildPutInShard(dataShard, index, "")
				deletion.Kind = command.Delete
				c.ExpectStatus(c.Submit(1, deletion), command.StatusOK)
			}
			c.Advance(2 * time.Second)
			c.ExpectStatus(c.submitPutInShard(dataShard, 0, "new"), command.StatusOK)
		})
	}
}

func TestLargeShardAcceptsDataWhileItsNodesHaveRoom(t *testing.T) {
	c := startClusterWithLargeShard(t, protocol.Version5)
	c.setFreeSpace(engine.FreeSpace{MemoryBytes: 600 << 10, DiskBytes: 200 << 10}, allNodes...)
	c.ExpectStatus(c.submitPutInShard(dataShard, 0, "new"), command.StatusOK)
}

func TestMarginOfLargeShardGrowsByAtMostTheTransientSpace(t *testing.T) {
	c := startClusterWithLargeShard(t, protocol.Version5)
	for _, space := range []engine.FreeSpace{{DiskBytes: 200 << 10, TransientBytes: 50 << 10}, {DiskBytes: 2300 << 10, TransientBytes: 256 << 20}} {
		space.MemoryBytes = ampleBytes
		c.setFreeSpace(space, allNodes...)
		c.ExpectStatus(c.submitPutInShard(dataShard, 0, "new"), command.StatusOK)
	}
}

func TestFramesBeforeVersion5HaveNoSecondFlags(t *testing.T) {
	c := startClusterWithLargeShard(t, protocol.Version4)
	c.setFreeSpace(engine.FreeSpace{}, allNodes...)
	c.WaitUntil("a frame is in flight", func() bool { return len(c.inFlight) > 0 })
	for _, sent := range c.inFlight {
		if sent.data[0]&0x40 != 0 {
			t.Fatalf("a frame has the flags %#x, which protocol version 4 cannot decode", sent.data[0])
		}
	}
}

func TestShardWhoseTailCannotBecomeFileRefusesOnlyItsOwnNewData(t *testing.T) {
	const maxTailBytes = 2 << 10
	c := startClusterWithLargeShard(t, protocol.Version5, func(options *engine.Options) {
		options.Archive.TailBytes = 256
		options.MaxTailBytes = maxTailBytes
	})
	buildKeyedPut := func(id quorum.ShardID, index int) command.Command {
		put := c.buildPutInShard(id, 0, "new")
		if err := put.SetIdempotencyKey(fmt.Sprint(index)); err != nil {
			t.Fatal(err)
		}
		return put
	}
	for _, id := range allNodes {
		c.nodes[id].isJobStalled = func(*filesync.Job) bool { return true }
	}
	var result command.Result
	writeCount := 0
	for ; result.Status != command.StatusExhausted && writeCount < maxTailBytes; writeCount++ {
		result = c.WaitForResult(c.Submit(1, buildKeyedPut(dataShard, writeCount)))
	}
	if !strings.Contains(result.Message, "wait for an archive file") || c.getStatus(1).ResourceLimit != result.Message {
		t.Fatalf("write %d got %v, %q, and the status says %q; expected a refusal for the tail in both",
			writeCount, result.Status, result.Message, c.getStatus(1).ResourceLimit)
	}
	c.ExpectStatus(c.Submit(1, buildKeyedPut(dataShard, 0)), command.StatusOK)
	c.ExpectStatus(c.SubmitToShard(1, smallShard, buildKeyedPut(smallShard, 0)), command.StatusOK)

	for _, id := range allNodes {
		c.nodes[id].isJobStalled = nil
	}
	c.WaitUntil("the shard accepts new data", func() bool { return c.getStatus(1).ResourceLimit == "" })
	c.ExpectStatus(c.Submit(1, buildKeyedPut(dataShard, writeCount)), command.StatusOK)
}

func TestGrowthOmitsReplicasThatRecover(t *testing.T) {
	c := startCluster(t)
	c.nodes[5].engine.SampleDiskUsage()
	c.Put(1, largeValue)
	c.Advance(settleDelay)
	growthBytes := c.nodes[5].engine.SampleDiskUsage().GrowthBytes
	if growthBytes < command.MaxValueBytes*9/10 || growthBytes > command.MaxValueBytes*11/10 {
		t.Errorf("the growth is %d bytes after a write of %d", growthBytes, command.MaxValueBytes)
	}
	c.replaceDisk(5, memfs.New())
	growthBytes = 0
	c.WaitUntil("node 5 has its replica again", func() bool {
		growthBytes += c.nodes[5].engine.SampleDiskUsage().GrowthBytes
		return c.getStatus(5).Store.KeyCount > 0 && !c.getStatus(5).Recovering
	})
	if growthBytes += c.nodes[5].engine.SampleDiskUsage().GrowthBytes; growthBytes > command.MaxValueBytes/10 {
		t.Errorf("the growth is %d bytes after a state copy, expected none", growthBytes)
	}
}
