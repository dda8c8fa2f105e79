package kv

import (
	"fmt"
	"testing"

	"bunting.example/wqkv/internal/core/quorum"
)

func (c *testCluster) findKeyInShard(shard quorum.ShardID) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprint("account/", suffix); c.findShardID([]byte(key)) == shard {
			return key
		}
	}
}

func (c *testCluster) copyTransit(shard quorum.ShardID) (copied ShardTransit) {
	view := c.shards[shard-1].capturePayments()
	for index := range view.links {
		copied.Links, copied.Proofs = view.links[index].AppendTo(copied.Links), view.links[index].AppendProofs(copied.Proofs)
	}
	for _, unsettled := range view.transfers {
		copied.Transfers = unsettled.AppendTo(copied.Transfers)
	}
	return copied
}

// A backup without a snapshot copies each shard at its own time. Each case has two errors that cancel in a count of transfers.
func TestJoinFindsEveryHalfCopiedTransfer(t *testing.T) {
	startCluster := func(t *testing.T) (c *testCluster, transferTo func(quorum.ShardID) *Transfer) {
		c = newTestCluster(t, 3, nil)
		for shard := quorum.ShardID(1); shard <= 3; shard++ {
			c.putValue(c.findKeyInShard(shard), "100")
		}
		count := 0
		return c, func(destination quorum.ShardID) *Transfer {
			count++
			c.expectOutcome(withKey(fmt.Sprint(count), buildTransfer(c.findKeyInShard(1), c.findKeyInShard(destination), 10, 0)), "transfer_pending")
			pending, _ := c.shards[0].GetPendingTransfer()
			return pending
		}
	}
	expectRefusal := func(t *testing.T, shards ...ShardTransit) {
		if _, err := JoinTransfers(shards); err == nil {
			t.Fatal("JoinTransfers accepted copies that do not conserve money")
		}
	}
	t.Run("credit without debit", func(t *testing.T) {
		c, transferTo := startCluster(t)
		transferTo(2)
		source := c.copyTransit(1)
		c.execute(c.buildCredit(transferTo(3)))
		expectRefusal(t, source, c.copyTransit(2), c.copyTransit(3))
	})
	t.Run("settlement without credit", func(t *testing.T) {
		c, transferTo := startCluster(t)
		first := transferTo(2)
		c.execute(c.buildCredit(transferTo(2)))
		destination := c.copyTransit(2)
		c.settleTransfer(first, c.execute(c.buildCredit(first)))
		expectRefusal(t, c.copyTransit(1), destination, c.copyTransit(3))
	})
}
