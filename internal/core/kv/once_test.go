package kv

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func TestResolveReturnsFirstOutcomeOrCancels(t *testing.T) {
	runWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := newTestCluster(t, 1, map[string]int64{"a": 10})
		applied, rejected, delayed := identify(buildAdd("a", 5)), identify(buildAdd("a", -99)), identify(buildAdd("a", 7))
		first := c.expectOutcome(applied, "applied")
		c.expectOutcome(rejected, "below_min_balance")
		c.putValue("a", "500")
		assertResult(t, c.execute(deriveCommand(command.Resolve, applied, 0)), first)
		c.expectOutcome(deriveCommand(command.Resolve, rejected, 0), "below_min_balance")
		for range 2 {
			c.expectOutcome(deriveCommand(command.Resolve, delayed, 0), "canceled")
			c.reloadShard(0)
			if result := c.expectOutcome(delayed, "canceled"); result.Balance != 500 {
				t.Fatalf("balance = %d, expected the current 500", result.Balance)
			}
		}
		applied.Add.Delta++
		c.expectOutcome(applied, "reused")
		c.expectValues("a", "500")
	})
}

func TestResolveNeverCancelsForgottenWrite(t *testing.T) {
	c := newTestCluster(t, 1, map[string]int64{"a": 0})
	byID, byKey := buildAdd("a", 1), withKey("payment", buildAdd("a", 1))
	byID.RequestID = command.BuildRequestID(testStartMs, 0, 1)
	c.expectOutcome(byID, "applied")
	c.expectOutcome(byKey, "applied")
	c.shards[0].execute(command.ExpireArguments{HorizonMs: testStartMs + 5000}.BuildCommand())
	c.expectOutcome(deriveCommand(command.Resolve, byID, 0), "expired")

	c.advanceClock(testRetentionMs)
	resolve := deriveCommand(command.Resolve, byKey, 0)
	for _, resolve.FirstSentMs = range []int64{0, testStartMs, testStartMs + testRetentionMs/5} {
		c.expectOutcome(resolve, "expired")
	}
	recent := deriveCommand(command.Resolve, withKey("recent", buildAdd("a", 1)), 0)
	recent.FirstSentMs = testStartMs + c.clockMs - 1000
	c.expectOutcome(recent, "canceled")
}

func TestIdempotencyKeyLastsForWholeRetention(t *testing.T) {
	const batchCount, batchSize, intervalMs = 160, 100, 500
	c := newTestCluster(t, 1, map[string]int64{"a": 0})
	buildWrite := func(batch, index int) command.Command {
		return withKey(fmt.Sprint(batch, "/", index), buildAdd("a", 1))
	}
	for batch := range batchCount {
		for index := range batchSize {
			c.expectOutcome(buildWrite(batch, index), "applied")
		}
		c.advanceClock(intervalMs)
		if oldest := batch + 2 - testRetentionMs/intervalMs; oldest >= 0 {
			for index := range batchSize {
				if result := c.execute(buildWrite(oldest, index)); result.Balance != int64(oldest*batchSize+index+1) {
					t.Fatalf("write %d of batch %d has balance %d in batch %d, expected its first outcome", index, oldest, result.Balance, batch)
				}
			}
			c.reloadShard(0)
		}
	}
	if count, limit := c.shards[0].Stats().Payments.IdempotencyCount, int64(testRetentionMs/intervalMs+5)*batchSize; count > limit {
		t.Fatalf("%d records remain, expected at most %d", count, limit)
	}
	for range 5 {
		c.advanceClock(testRetentionMs)
	}
	if _, hasDeadline := c.shards[0].GetNextDeadlineMs(testRetentionMs); hasDeadline || c.shards[0].idempotency.getMemoryBytes() != 0 {
		t.Fatalf("the table uses %d bytes (deadline: %v), expected nothing", c.shards[0].idempotency.getMemoryBytes(), hasDeadline)
	}
}

func TestIdempotencyKeyIsScopedToItsKey(t *testing.T) {
	c := newTestCluster(t, 1, map[string]int64{"a": 0, "b": 0})
	c.expectOutcome(withKey("payment", buildAdd("a", 1)), "applied")
	c.expectOutcome(withKey("payment", buildAdd("b", 2)), "applied")
	c.expectOutcome(withKey("payment", buildTransfer("a", "b", 1, 0)), "reused")
	c.expectValues("a", "1", "b", "2")
}

func TestRejectedPutsHaveSmallOutcomes(t *testing.T) {
	const putCount = 4400
	c := newTestCluster(t, 1, nil)
	c.putValue("large", strings.Repeat("x", command.MaxValueBytes))
	version := c.execute(command.Command{Kind: command.Get, Key: []byte("large")}).Version
	for range putCount {
		put := command.Command{Kind: command.Put, Flags: command.FlagSmallOutcome, Key: []byte("large"), RequestID: command.NewRequestID()}
		for range 2 {
			if result := c.expectOutcome(put, "version_mismatch"); len(result.Value) != command.MaxValueBytes || result.Version != version {
				t.Fatalf("the rejection has %d bytes at version %d, expected the current value", len(result.Value), result.Version)
			}
		}
	}
	if size := c.shards[0].Stats().OutcomeBytes; size > 40*putCount {
		t.Fatalf("%d outcomes use %d bytes, expected at most 40 each", putCount, size)
	}
}

func TestDefaultMinimumStopsOnlyDebits(t *testing.T) {
	c := newTestCluster(t, 1, map[string]int64{"a": -100})
	logged := withKey("version 1", buildAdd("a", 30))
	c.expectOutcome(logged, "below_min_balance")
	logged.SetBounds(nil, nil) // a resend after the upgrade
	c.expectOutcome(logged, "below_min_balance")
	for delta, expected := range map[int64]string{30: "applied", 0: "applied", -1: "below_min_balance"} {
		add := withKey(fmt.Sprint(delta), buildAdd("a", delta))
		add.SetBounds(nil, nil)
		c.expectOutcome(add, expected)
	}
	c.expectValues("a", "-70")
}

var idempotencyKeyCount = flag.Int("idempotency-keys", 1_000_000, "key count of BenchmarkIdempotencyKeys")

// BenchmarkIdempotencyKeys reports the heap per key of 128 shards, and the time of a write with a new key.
// Versions take 4 bytes in a young cluster and 8 after a restore; the balances are up to 10 million and 1 trillion.
func BenchmarkIdempotencyKeys(b *testing.B) {
	for name, size := range map[string]struct{ version, balance int64 }{"typical": {1 << 22, 1e7}, "restored": {1 << 51, 1e12}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(measureIdempotencyBytes(*idempotencyKeyCount, size.version, size.balance), "bytes/key")
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N**idempotencyKeyCount), "ns/key")
		})
	}
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func measureIdempotencyBytes(keyCount int, firstVersion, balance int64) float64 {
	const accountCount = 10_000
	c, random := newTestCluster(nil, 128, nil), rand.New(rand.NewPCG(1, 2))
	accounts := make([][]byte, accountCount)
	for number := range accounts {
		accounts[number] = formatAccountKey(number)
		c.putValue(string(accounts[number]), strconv.FormatInt(balance/2, 10))
	}
	before := measureHeapBytes()
	var encoded []byte
	var result command.Result
	for number := range keyCount {
		add := withKey(strconv.Itoa(number), command.Command{
			Kind: command.Add, Key: accounts[random.IntN(accountCount)],
			Add: command.AddArguments{Delta: 1, MaxBalance: command.NoMaxBalance},
		})
		encoded = add.AppendTo(encoded[:0])
		c.findShard(add.Key).Apply(uint64(firstVersion)+uint64(number), encoded, command.HashKey(add.Key), &result)
	}
	defer runtime.KeepAlive(c)
	return float64(measureHeapBytes()-before) / float64(keyCount)
}

func TestIdempotencyKeyUsesUnder56Bytes(t *testing.T) {
	if size := measureIdempotencyBytes(400_000, 1<<51, 1e12); size >= 56 {
		t.Fatalf("a key uses %.1f bytes, expected under 56", size)
	}
}
