package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// An open hold logs entries at this rate.
func TestRareEntriesCauseFewFlushesBesideManyReplicas(t *testing.T) {
	t.Parallel()
	const shardCount, entryCount, entryInterval, maxFlushesPerEntry = 100, 10, 2 * time.Second, 15
	for _, limitBlocks := range []int64{shardCount / 8, shardCount, 2 * shardCount} {
		t.Run(fmt.Sprintf("%d blocks", limitBlocks), func(t *testing.T) {
			c := startManyShards(t, shardCount, func(options *engine.Options) { options.MinLogBytes = limitBlocks * memfs.BlockBytes })
			c.Advance(5 * time.Second)
			initialCount := c.nodes[1].engine.GetStatus().Counters.Flushes
			for range entryCount {
				c.Put(1, "v")
				c.Advance(entryInterval)
			}
			if count := c.nodes[1].engine.GetStatus().Counters.Flushes - initialCount; count > entryCount*maxFlushesPerEntry {
				t.Errorf("node 1 flushed %d times for %d writes", count, entryCount)
			} else {
				t.Log(count)
			}
		})
	}
}
