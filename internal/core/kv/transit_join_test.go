package kv

import (
	"errors"
	"fmt"
	"slices"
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
	view := c.shards[shard-1].buildPaymentsView()
	for index := range view.links {
		copied.Links, copied.Proofs = view.links[index].AppendTo(copied.Links), view.links[index].AppendProofs(copied.Proofs)
	}
	for _, unsettled := range view.transfers {
		copied.Transfers, copied.Suspensions = unsettled.AppendTo(copied.Transfers), append(copied.Suspensions, byte(unsettled.Suspension))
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
	expectRefusal := func(t *testing.T, expected UnmatchedLink, expectedInTransit int64, shards ...ShardTransit) {
		records, err := JoinTransfers(shards)
		if unmatched, _ := errors.AsType[*UnmatchedLinksError](err); unmatched == nil || !slices.Equal(unmatched.Links, []UnmatchedLink{expected}) {
			t.Fatalf("JoinTransfers returned the error %v for copies that do not conserve money, expected %+v", err, expected)
		}
		if len(records) != 1 || records[0].Amount != expectedInTransit {
			t.Errorf("records are %+v, expected one with %d in transit", records, expectedInTransit)
		}
	}
	t.Run("credit without debit", func(t *testing.T) {
		c, transferTo := startCluster(t)
		transferTo(2)
		source := c.copyTransit(1)
		c.execute(c.buildCredit(transferTo(3)))
		expectRefusal(t, UnmatchedLink{1, 3, LinkMismatch{CreditOnlyCount: 1}}, 10, source, c.copyTransit(2), c.copyTransit(3))
	})
	t.Run("settlement without credit", func(t *testing.T) {
		c, transferTo := startCluster(t)
		first := transferTo(2)
		c.execute(c.buildCredit(transferTo(2)))
		destination := c.copyTransit(2)
		c.settleTransfer(first, c.execute(c.buildCredit(first)))
		expectRefusal(t, UnmatchedLink{1, 2, LinkMismatch{DebitOnlyCount: 1}}, 0, c.copyTransit(1), destination, c.copyTransit(3))
	})
	t.Run("forgotten answer", func(t *testing.T) {
		c, transferTo := startCluster(t)
		first := transferTo(2)
		source := c.copyTransit(1)
		c.settleTransfer(first, c.execute(c.buildCredit(first)))
		c.execute(c.buildCredit(transferTo(2)))
		expectRefusal(t, UnmatchedLink{1, 2, LinkMismatch{CreditOnlyCount: 1, InDoubtCount: 1}}, 0, source, c.copyTransit(2), c.copyTransit(3))
	})
}
