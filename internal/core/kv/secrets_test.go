package kv_test

import (
	"fmt"
	"math"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// These keys have one XXH3 hash, also after any 16 bytes.
const (
	collidingKey      = "xmni1r0tMtC3k5iKkg7b2OCzO8MNfeRexY9NZCU1ImnKZulCNe3tMnjwF0vMzRUg"
	otherCollidingKey = "xmni1r0tMtC3k5iKkg7b2OCzO8MNfeRexY9NZCU1ImnKZulCwHYn8NZl2Ob42gGn"
)

func TestHashRangesMatchShards(t *testing.T) {
	for _, count := range []int{1, 2, 3, 7, 128, 2400, 65536} {
		var expectedFirst uint64
		for shard := quorum.ShardID(1); int(shard) <= count; shard++ {
			first, last := command.GetHashRange(shard, count)
			if first != expectedFirst || command.FindDataShard(first, count) != shard || command.FindDataShard(last, count) != shard || (int(shard) == count) != (last == math.MaxUint64) {
				t.Fatalf("shard %d of %d has the range %x to %x", shard, count, first, last)
			}
			expectedFirst = last + 1
		}
	}
}

func TestKeysWithEqualHashesShareNoRecord(t *testing.T) {
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := kvtest.NewLegacyCluster(t, 1, map[string]int64{collidingKey: 100, otherCollidingKey: 100, "b": 0})
		c.SetSecrets()
		moveToOtherKey := func(request command.Command) command.Command {
			request.Key = []byte(otherCollidingKey)
			return request
		}
		add, hold := identify(kvtest.BuildAdd(collidingKey, 5)), identify(kvtest.BuildTransfer(collidingKey, "b", 30, 5000))
		c.ExpectOutcome(add, "applied")
		c.ExpectOutcome(moveToOtherKey(kvtest.DeriveCommand(command.Resolve, add, 0)), "canceled")
		c.ExpectOutcome(hold, "applied")
		c.ExpectOutcome(moveToOtherKey(hold), "applied")
		c.AwaitOutcome(moveToOtherKey(kvtest.DeriveCommand(command.Capture, hold, 10)))
		c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
		c.ExpectValues(collidingKey, "105", otherCollidingKey, "90", "b", "10")
	})
}

func TestTombstoneSparesKeyWithEqualHash(t *testing.T) {
	c := kvtest.NewLegacyCluster(t, 2, nil)
	c.SetSecrets()
	buildImport := func(key string) command.Command {
		return command.Command{Kind: command.Import, Key: []byte(key), Value: []byte("5"), RequestID: command.NewRequestID()}
	}
	c.ExpectOutcome(buildImport(collidingKey), "applied")
	c.ExpectOutcome(kvtest.WithKey("delete", command.Command{
		Kind: command.Delete, Key: []byte(collidingKey),
		Condition: command.Condition{Overwrite: true},
	}), "applied")
	c.RestoreInto(3)
	c.ExpectOutcome(buildImport(collidingKey), command.ReasonDeleted.String())
	c.ExpectOutcome(buildImport(otherCollidingKey), "applied")
}

func TestOtherArgumentsAreRefusedAsReused(t *testing.T) {
	c := kvtest.NewLegacyCluster(t, 1, nil)
	c.SetSecrets()
	first := kvtest.WithKey("order-1", kvtest.BuildAdd("account/1", 18526))
	first.Add.Create = true
	// The two deltas have one unkeyed fingerprint.
	otherDelta, otherMinimum := first, first
	otherDelta.Add.Delta = 32171
	otherMinimum.SetBounds(nil, nil)
	expected := c.ExpectOutcome(first, "applied")
	c.ExpectOutcome(otherDelta, "reused")
	c.ExpectOutcome(otherMinimum, "reused")
	kvtest.AssertResult(t, c.Execute(first), expected)
}

func TestWriteFromBeforeSecretFindsItsOutcome(t *testing.T) {
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := kvtest.NewLegacyCluster(t, 2, map[string]int64{"a": 100, "b": 0})
		add, canceled := identify(kvtest.BuildAdd("a", 5)), identify(kvtest.BuildAdd("a", 7))
		hold, transfer := identify(kvtest.BuildTransfer("a", "b", 30, 5000)), identify(kvtest.BuildTransfer("a", "b", 1, 0))
		add.SetBounds(nil, nil)
		added, held := c.ExpectOutcome(add, "applied"), c.ExpectOutcome(hold, "applied")
		c.ExpectOutcome(transfer, "transfer_pending")
		c.ExpectOutcome(kvtest.DeriveCommand(command.Resolve, canceled, 0), "canceled")
		c.SetSecrets()
		for range 2 {
			kvtest.AssertResult(t, c.Execute(add), added)
			kvtest.AssertResult(t, c.Execute(hold), held)
			c.ExpectOutcome(canceled, "canceled")
			for _, request := range []command.Command{transfer, kvtest.DeriveCommand(command.Capture, hold, 0), kvtest.DeriveCommand(command.Capture, hold, 30), kvtest.DeriveCommand(command.Resolve, add, 0)} {
				if actual := kvtest.DescribeOutcome(c.AwaitOutcome(request)); actual != "applied" {
					t.Fatalf("%v gave %s, expected applied", request.Kind, actual)
				}
			}
		}
		c.ExpectValues("a", "74", "b", "31")
	})
}

func TestKeyedOutcomesSurviveRestoresIntoOtherShardCounts(t *testing.T) {
	const keyCount = 50
	c := kvtest.NewLegacyCluster(t, 5, nil)
	c.SetSecret(1, 0) // the others have had no write since the upgrade
	c.SetSecret(3, 0)
	var adds []command.Command
	for round, shardCount := range []int{2, 7, 1, 4} {
		for index := range keyCount {
			add := kvtest.WithKey(fmt.Sprint(round), kvtest.BuildAdd(fmt.Sprint("account/", index), 1))
			add.Add.Create = true
			adds = append(adds, add)
			c.ExpectOutcome(add, "applied")
		}
		c.RestoreInto(shardCount)
		for _, add := range adds {
			c.ExpectOutcome(add, "applied")
			c.ExpectValues(string(add.Key), fmt.Sprint(round+1))
		}
	}
}

func TestHoldAndClosingAreForgottenTogether(t *testing.T) {
	const stepMs, settlementStep = kvtest.RetentionMs / 8, 12
	for _, restoreStep := range []int{-1, settlementStep - 1, settlementStep + 4} {
		c, hold := kvtest.NewLegacyCluster(t, 2, map[string]int64{"a": 100, "b": 0}), kvtest.WithKey("order", kvtest.BuildTransfer("a", "b", 30, 5000))
		c.SetSecrets()
		capture, first := kvtest.DeriveCommand(command.Capture, hold, 0), c.ExpectOutcome(hold, "applied")
		c.ExpectOutcome(capture, "transfer_pending")
		for step := range settlementStep + 7 {
			switch step {
			case settlementStep:
				c.DeliverTransfers()
			case restoreStep:
				c.RestoreInto(3)
			}
			c.AdvanceClock(stepMs)
			kvtest.AssertResult(t, c.Execute(hold), first)
		}
		c.ExpectOutcome(capture, "applied")
		c.ExpectValues("a", "70", "b", "30")

		c.AdvanceClock(2 * stepMs)
		hold.Transfer.Amount = 80
		c.ExpectOutcome(hold, "below_min_balance")
		c.ExpectOutcome(capture, "hold_not_found")
	}
}

func TestLoggedClosingDoesNotDenyForgottenCapture(t *testing.T) {
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c, hold := kvtest.NewLegacyCluster(t, 1, map[string]int64{"a": 100, "b": 0}), identify(kvtest.BuildTransfer("a", "b", 30, 5000))
		capture := kvtest.DeriveCommand(command.Capture, hold, 0)
		c.ExpectOutcome(hold, "applied")
		c.AwaitOutcome(capture)
		c.AdvanceClock(2 * kvtest.RetentionMs)
		c.ExpectOutcome(capture, "hold_not_found") // as logged by an earlier release
		c.SetSecrets()
		capture.FirstSentMs = -1
		c.ExpectOutcome(capture, "expired")
	})
}
