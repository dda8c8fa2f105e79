package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/daemon/storage/memfs"
)

// Node 5 never stores the entries that supersede the first machines of nodes 2 and 3, nor its own removal from every shard.
// Its old replicas return with its next process, and must not count as verified beside those machines.
func TestUnflushedRemovalDoesNotVerifyDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	second, secondMarker := c.copyDisk(2, memfs.AsImage), c.nodes[2].marker
	third, thirdMarker := c.copyDisk(3, memfs.AsImage), c.nodes[3].marker
	c.start(2, 3, 5)
	c.setDisksStalled(true, 5)
	c.expectWriteWithin(3*recoveryTimeout, 1, 2, 3, 4)
	c.Advance(recoveryTimeout)

	table := quorum.Table{ReadThreshold: 3, WriteThreshold: 3}
	for _, id := range allNodes[:4] {
		table.Members = append(table.Members, quorum.Member{Node: id, Votes: 1})
	}
	for _, id := range allNodes {
		c.nodes[id].stateCopiesStalled = true // the map would bring the replicas back
	}
	for _, shard := range []quorum.ShardID{quorum.SystemShard, dataShard} {
		c.WaitUntil("a leader removes node 5", func() bool {
			for _, id := range allNodes {
				if _, err := c.nodes[id].engine.ForceTable(shard, table); err == nil {
					return true
				}
			}
			return false
		})
	}
	c.Advance(settleDelay)

	c.crash(1, 4)
	c.nodes[2].disk, c.nodes[2].marker = second, secondMarker
	c.nodes[3].disk, c.nodes[3].marker = third, thirdMarker
	c.restartProcess(2, 3, 5)
	c.expectReadsRefused(2)
}
