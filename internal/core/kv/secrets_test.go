package kv

import (
	"fmt"
	"math"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// These keys have one XXH3 hash, also after any 16 bytes.
const (
	collidingKey      = "xmni1r0tMtC3k5iKkg7b2OCzO8MNfeRexY9NZCU1ImnKZulCNe3tMnjwF0vMzRUg"
	otherCollidingKey = "xmni1r0tMtC3k5iKkg7b2OCzO8MNfeRexY9NZCU1ImnKZulCwHYn8NZl2Ob42gGn"
)

func (c *testCluster) setSecret(index int, seed byte) {
	own := SecretRange{Secret: Secret{seed, byte(index)}}
	own.FirstHash, own.LastHash = command.GetHashRange(quorum.ShardID(index+1), len(c.shards))
	c.shards[index].execute(own.BuildCommand())
}

// setSecrets gives every shard a new secret, and reloads it.
func (c *testCluster) setSecrets() {
	c.stampShards()
	for index := range c.shards {
		c.setSecret(index, byte(c.stampMs))
		c.reloadShard(index)
	}
}

func (c *testCluster) listRecordShards(record Record) []*testShard {
	return c.shards[command.FindDataShard(record.KeyHash, len(c.shards))-1 : command.FindDataShard(record.GetLastKeyHash(), len(c.shards))]
}

// restoreInto replaces the shards by shardCount new ones with their backup. No credit may be unsettled.
func (c *testCluster) restoreInto(shardCount int) {
	previous := c.shards
	c.shards = newTestCluster(c.t, shardCount, nil).shards
	runStep := func(shards []*testShard, step command.RestoreStep, value []byte) {
		for _, shard := range shards {
			request := command.RestoreArguments{
				Step:        step,
				BackupID:    1,
				Records:     value,
				RetentionMs: testRetentionMs,
			}.BuildCommand()
			request.ShardCount = uint32(shardCount)
			shard.execute(request)
		}
	}
	restoreRecord := func(record Record) bool {
		runStep(c.listRecordShards(record), command.RestoreRecords, record.Encoded)
		return true
	}
	runStep(c.shards, command.RestoreBegin, nil)
	for _, shard := range previous {
		view := shard.OpenView()
		view.Range(func(key, value []byte, _ uint64) bool {
			c.execute(command.Command{
				Kind: command.Import, Key: key, Value: value, RequestID: command.NewRequestID(),
				Import: command.ImportArguments{BackupID: 1, Create: true},
			})
			return true
		})
		view.IterateRecords(restoreRecord)
		for _, unsettled := range view.GetTransfers() {
			restoreRecord(unsettled.BuildRecord(false))
		}
		view.Release()
	}
	runStep(c.shards, command.RestoreFinish, nil)
	c.setSecrets()
}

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
	runWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := newTestCluster(t, 1, map[string]int64{collidingKey: 100, otherCollidingKey: 100, "b": 0})
		c.setSecrets()
		moveToOtherKey := func(request command.Command) command.Command {
			request.Key = []byte(otherCollidingKey)
			return request
		}
		add, hold := identify(buildAdd(collidingKey, 5)), identify(buildTransfer(collidingKey, "b", 30, 5000))
		c.expectOutcome(add, "applied")
		c.expectOutcome(moveToOtherKey(deriveCommand(command.Resolve, add, 0)), "canceled")
		c.expectOutcome(hold, "applied")
		c.expectOutcome(moveToOtherKey(hold), "applied")
		c.awaitOutcome(moveToOtherKey(deriveCommand(command.Capture, hold, 10)))
		c.expectOutcome(deriveCommand(command.Void, hold, 0), "applied")
		c.expectValues(collidingKey, "105", otherCollidingKey, "90", "b", "10")
	})
}

func TestTombstoneSparesKeyWithEqualHash(t *testing.T) {
	c := newTestCluster(t, 2, nil)
	c.setSecrets()
	buildImport := func(key string) command.Command {
		return command.Command{Kind: command.Import, Key: []byte(key), Value: []byte("5"), RequestID: command.NewRequestID()}
	}
	c.expectOutcome(buildImport(collidingKey), "applied")
	c.expectOutcome(withKey("delete", command.Command{
		Kind: command.Delete, Key: []byte(collidingKey),
		Condition: command.Condition{Overwrite: true},
	}), "applied")
	c.restoreInto(3)
	c.expectOutcome(buildImport(collidingKey), command.ReasonDeleted.String())
	c.expectOutcome(buildImport(otherCollidingKey), "applied")
}

func TestOtherArgumentsAreRefusedAsReused(t *testing.T) {
	c := newTestCluster(t, 1, nil)
	c.setSecrets()
	first := withKey("order-1", buildAdd("account/1", 18526))
	first.Add.Create = true
	// The two deltas have one unkeyed fingerprint.
	otherDelta, otherMinimum := first, first
	otherDelta.Add.Delta = 32171
	otherMinimum.SetBounds(nil, nil)
	expected := c.expectOutcome(first, "applied")
	c.expectOutcome(otherDelta, "reused")
	c.expectOutcome(otherMinimum, "reused")
	assertResult(t, c.execute(first), expected)
}

func TestWriteFromBeforeSecretFindsItsOutcome(t *testing.T) {
	runWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := newTestCluster(t, 2, map[string]int64{"a": 100, "b": 0})
		add, canceled := identify(buildAdd("a", 5)), identify(buildAdd("a", 7))
		hold, transfer := identify(buildTransfer("a", "b", 30, 5000)), identify(buildTransfer("a", "b", 1, 0))
		add.SetBounds(nil, nil)
		added, held := c.expectOutcome(add, "applied"), c.expectOutcome(hold, "applied")
		c.expectOutcome(transfer, "transfer_pending")
		c.expectOutcome(deriveCommand(command.Resolve, canceled, 0), "canceled")
		c.setSecrets()
		for range 2 {
			assertResult(t, c.execute(add), added)
			assertResult(t, c.execute(hold), held)
			c.expectOutcome(canceled, "canceled")
			for _, request := range []command.Command{transfer, deriveCommand(command.Capture, hold, 0), deriveCommand(command.Capture, hold, 30), deriveCommand(command.Resolve, add, 0)} {
				if actual := describeOutcome(c.awaitOutcome(request)); actual != "applied" {
					t.Fatalf("%v gave %s, expected applied", request.Kind, actual)
				}
			}
		}
		c.expectValues("a", "74", "b", "31")
	})
}

func TestKeyedOutcomesSurviveRestoresIntoOtherShardCounts(t *testing.T) {
	const keyCount = 50
	c := newTestCluster(t, 5, nil)
	c.setSecret(1, 0) // the others have had no write since the upgrade
	c.setSecret(3, 0)
	var adds []command.Command
	for round, shardCount := range []int{2, 7, 1, 4} {
		for index := range keyCount {
			add := withKey(fmt.Sprint(round), buildAdd(fmt.Sprint("account/", index), 1))
			add.Add.Create = true
			adds = append(adds, add)
			c.expectOutcome(add, "applied")
		}
		c.restoreInto(shardCount)
		for _, add := range adds {
			c.expectOutcome(add, "applied")
			c.expectValues(string(add.Key), fmt.Sprint(round+1))
		}
	}
}

func TestHoldAndClosingAreForgottenTogether(t *testing.T) {
	const stepMs, settlementStep = testRetentionMs / 8, 12
	for _, restoreStep := range []int{-1, settlementStep - 1, settlementStep + 4} {
		c, hold := newTestCluster(t, 2, map[string]int64{"a": 100, "b": 0}), withKey("order", buildTransfer("a", "b", 30, 5000))
		c.setSecrets()
		capture, first := deriveCommand(command.Capture, hold, 0), c.expectOutcome(hold, "applied")
		c.expectOutcome(capture, "transfer_pending")
		for step := range settlementStep + 7 {
			switch step {
			case settlementStep:
				c.deliverTransfers()
			case restoreStep:
				c.restoreInto(3)
			}
			c.advanceClock(stepMs)
			assertResult(t, c.execute(hold), first)
		}
		c.expectOutcome(capture, "applied")
		c.expectValues("a", "70", "b", "30")

		c.advanceClock(2 * stepMs)
		hold.Transfer.Amount = 80
		c.expectOutcome(hold, "below_min_balance")
		c.expectOutcome(capture, "hold_not_found")
	}
}

func TestLoggedClosingDoesNotDenyForgottenCapture(t *testing.T) {
	runWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c, hold := newTestCluster(t, 1, map[string]int64{"a": 100, "b": 0}), identify(buildTransfer("a", "b", 30, 5000))
		capture := deriveCommand(command.Capture, hold, 0)
		c.expectOutcome(hold, "applied")
		c.awaitOutcome(capture)
		c.advanceClock(2 * testRetentionMs)
		c.expectOutcome(capture, "hold_not_found") // as logged by an earlier release
		c.setSecrets()
		capture.FirstSentMs = -1
		c.expectOutcome(capture, "expired")
	})
}
