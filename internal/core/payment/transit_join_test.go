package payment_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// A backup without a snapshot copies each shard at its own time. Each case has two errors that cancel in a count of transfers.
func TestJoinFindsEveryHalfCopiedTransfer(t *testing.T) {
	startCluster := func(t *testing.T) (c *kvtest.Cluster, transferTo func(quorum.ShardID) *payment.Transfer) {
		c = kvtest.NewCluster(t, 3, nil)
		for shard := quorum.ShardID(1); shard <= 3; shard++ {
			c.PutValue(c.FindKeyInShard(shard), "100")
		}
		count := 0
		return c, func(destination quorum.ShardID) *payment.Transfer {
			count++
			c.ExpectOutcome(kvtest.WithKey(fmt.Sprint(count), kvtest.BuildTransfer(c.FindKeyInShard(1), c.FindKeyInShard(destination), 10, 0)), "transfer_pending")
			pending, _ := c.Shards[0].GetPayments().GetPendingTransfer()
			return pending
		}
	}
	expectRefusal := func(t *testing.T, expected payment.UnmatchedLink, expectedInTransit int64, shards ...payment.ShardTransit) {
		records, err := kv.JoinTransfers(shards)
		if unmatched, _ := errors.AsType[*payment.UnmatchedLinksError](err); unmatched == nil || !slices.Equal(unmatched.Links, []payment.UnmatchedLink{expected}) {
			t.Fatalf("JoinTransfers returned the error %v for copies that do not conserve money, expected %+v", err, expected)
		}
		if len(records) != 1 || records[0].Amount != expectedInTransit {
			t.Errorf("records are %+v, expected one with %d in transit", records, expectedInTransit)
		}
	}
	t.Run("credit without debit", func(t *testing.T) {
		c, transferTo := startCluster(t)
		transferTo(2)
		source := c.CopyTransit(1)
		c.Execute(c.BuildCredit(transferTo(3)))
		expectRefusal(t, payment.UnmatchedLink{Source: 1, Destination: 3, LinkMismatch: payment.LinkMismatch{CreditOnlyCount: 1}}, 10, source, c.CopyTransit(2), c.CopyTransit(3))
	})
	t.Run("settlement without credit", func(t *testing.T) {
		c, transferTo := startCluster(t)
		first := transferTo(2)
		c.Execute(c.BuildCredit(transferTo(2)))
		destination := c.CopyTransit(2)
		c.SettleTransfer(first, c.Execute(c.BuildCredit(first)))
		expectRefusal(t, payment.UnmatchedLink{Source: 1, Destination: 2, LinkMismatch: payment.LinkMismatch{DebitOnlyCount: 1}}, 0, c.CopyTransit(1), destination, c.CopyTransit(3))
	})
	t.Run("forgotten answer", func(t *testing.T) {
		c, transferTo := startCluster(t)
		first := transferTo(2)
		source := c.CopyTransit(1)
		c.SettleTransfer(first, c.Execute(c.BuildCredit(first)))
		c.Execute(c.BuildCredit(transferTo(2)))
		expectRefusal(t, payment.UnmatchedLink{Source: 1, Destination: 2, LinkMismatch: payment.LinkMismatch{CreditOnlyCount: 1, InDoubtCount: 1}}, 0, source, c.CopyTransit(2), c.CopyTransit(3))
	})
}
