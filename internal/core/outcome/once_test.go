package outcome_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestResolveReturnsFirstOutcomeOrCancels(t *testing.T) {
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := kvtest.NewCluster(t, 1, map[string]int64{"a": 10})
		applied, rejected, delayed := identify(kvtest.BuildAdd("a", 5)), identify(kvtest.BuildAdd("a", -99)), identify(kvtest.BuildAdd("a", 7))
		first := c.ExpectOutcome(applied, "applied")
		c.ExpectOutcome(rejected, "below_min_balance")
		c.PutValue("a", "500")
		kvtest.AssertResult(t, c.Execute(kvtest.DeriveCommand(command.Resolve, applied, 0)), first)
		c.ExpectOutcome(kvtest.DeriveCommand(command.Resolve, rejected, 0), "below_min_balance")
		for range 2 {
			c.ExpectOutcome(kvtest.DeriveCommand(command.Resolve, delayed, 0), "canceled")
			c.ReloadShard(0)
			if result := c.ExpectOutcome(delayed, "canceled"); result.Balance != 500 {
				t.Fatalf("balance = %d, expected the current 500", result.Balance)
			}
		}
		applied.Add.Delta++
		c.ExpectOutcome(applied, "reused")
		c.ExpectValues("a", "500")
	})
}

func TestResolveNeverCancelsForgottenWrite(t *testing.T) {
	c := kvtest.NewCluster(t, 1, map[string]int64{"a": 0})
	byID, byKey := kvtest.BuildAdd("a", 1), kvtest.WithKey("payment", kvtest.BuildAdd("a", 1))
	byID.RequestID = command.BuildRequestID(kvtest.StartMs, 0, 1)
	c.ExpectOutcome(byID, "applied")
	c.ExpectOutcome(byKey, "applied")
	c.Shards[0].Execute(command.ExpireArguments{HorizonMs: kvtest.StartMs + 5000}.BuildCommand())
	c.ExpectOutcome(kvtest.DeriveCommand(command.Resolve, byID, 0), "expired")

	c.AdvanceClock(kvtest.RetentionMs / 32)
	c.AdvanceClock(c.GetLifetimeMs())
	resolve := kvtest.DeriveCommand(command.Resolve, byKey, 0)
	for _, resolve.FirstSentMs = range []int64{0, kvtest.StartMs, kvtest.StartMs + kvtest.RetentionMs/5} {
		c.ExpectOutcome(resolve, "expired")
	}
	recent := kvtest.DeriveCommand(command.Resolve, kvtest.WithKey("recent", kvtest.BuildAdd("a", 1)), 0)
	recent.FirstSentMs = kvtest.StartMs + c.ClockMs - 1000
	c.ExpectOutcome(recent, "canceled")
}

func TestIdempotencyKeyLastsForWholeRetention(t *testing.T) {
	const batchCount, batchSize, intervalMs = 200, 100, 500
	// slackCount batches arrive during a 64th of the retention in the table, or during two ticks and a second in the archive.
	slackCount := int64(5)
	if kvtest.GetTestVersion(t) >= protocol.Version5 {
		slackCount = 10
	}
	c := kvtest.NewCluster(t, 1, map[string]int64{"a": 0})
	buildWrite := func(batch, index int) command.Command {
		write := kvtest.WithKey(fmt.Sprint(batch, "/", index), kvtest.BuildAdd("a", 1))
		if kvtest.GetTestVersion(t) >= protocol.Version6 {
			write.FirstSentMs = kvtest.StartMs + int64(batch)*intervalMs
		}
		return write
	}
	for batch := range batchCount {
		for index := range batchSize {
			c.ExpectOutcome(buildWrite(batch, index), "applied")
		}
		c.AdvanceClock(intervalMs)
		if oldest := batch + 2 - kvtest.RetentionMs/intervalMs; oldest >= 0 {
			for index := range batchSize {
				if result := c.Execute(buildWrite(oldest, index)); result.Balance != int64(oldest*batchSize+index+1) {
					t.Fatalf("write %d of batch %d has balance %d in batch %d, expected its first outcome", index, oldest, result.Balance, batch)
				}
			}
			c.ReloadShard(0)
		}
	}
	if count, limit := c.Shards[0].Stats().Payments.IdempotencyCount, (c.GetLifetimeMs()/intervalMs+slackCount)*batchSize; count > limit {
		t.Fatalf("%d records remain, expected at most %d", count, limit)
	}
	for range 5 {
		c.AdvanceClock(kvtest.RetentionMs)
	}
	if _, hasDeadline := c.Shards[0].GetPayments().GetNextDeadlineMs(kvtest.RetentionMs); hasDeadline || c.Shards[0].GetOutcomes().CountRetainedBytes() != 0 {
		t.Fatalf("the table uses %d bytes (deadline: %v), expected nothing", c.Shards[0].GetOutcomes().CountRetainedBytes(), hasDeadline)
	}
}

func TestIdempotencyKeyIsScopedToItsKey(t *testing.T) {
	c := kvtest.NewCluster(t, 1, map[string]int64{"a": 0, "b": 0})
	c.ExpectOutcome(kvtest.WithKey("payment", kvtest.BuildAdd("a", 1)), "applied")
	c.ExpectOutcome(kvtest.WithKey("payment", kvtest.BuildAdd("b", 2)), "applied")
	c.ExpectOutcome(kvtest.WithKey("payment", kvtest.BuildTransfer("a", "b", 1, 0)), "reused")
	c.ExpectValues("a", "1", "b", "2")
}

func TestRejectedPutsHaveSmallOutcomes(t *testing.T) {
	const putCount = 4400
	c := kvtest.NewLegacyCluster(t, 1, nil)
	c.PutValue("large", strings.Repeat("x", command.MaxValueBytes))
	version := c.Execute(command.Command{Kind: command.Get, Key: []byte("large")}).Version
	for range putCount {
		put := command.Command{Kind: command.Put, Flags: command.FlagSmallOutcome, Key: []byte("large"), RequestID: command.NewRequestID()}
		for range 2 {
			if result := c.ExpectOutcome(put, "version_mismatch"); len(result.Value) != command.MaxValueBytes || result.Version != version {
				t.Fatalf("the rejection has %d bytes at version %d, expected the current value", len(result.Value), result.Version)
			}
		}
	}
	if size := c.Shards[0].Stats().OutcomeBytes; size > 40*putCount {
		t.Fatalf("%d outcomes use %d bytes, expected at most 40 each", putCount, size)
	}
}

func TestDefaultMinimumStopsOnlyDebits(t *testing.T) {
	c := kvtest.NewLegacyCluster(t, 1, map[string]int64{"a": -100})
	logged := kvtest.WithKey("version 1", kvtest.BuildAdd("a", 30))
	c.ExpectOutcome(logged, "below_min_balance")
	logged.SetBounds(nil, nil) // a resend after the upgrade
	c.ExpectOutcome(logged, "below_min_balance")
	for delta, expected := range map[int64]string{30: "applied", 0: "applied", -1: "below_min_balance"} {
		add := kvtest.WithKey(fmt.Sprint(delta), kvtest.BuildAdd("a", delta))
		add.SetBounds(nil, nil)
		c.ExpectOutcome(add, expected)
	}
	c.ExpectValues("a", "-70")
}

var idempotencyKeyCount = flag.Int("idempotency-keys", 1_000_000, "key count of BenchmarkIdempotencyKeys")

// BenchmarkIdempotencyKeys reports the heap per key of 128 shards, and the time of a write with a new key.
// Versions take 4 bytes in a young cluster and 8 after a restore; the balances are up to 10 million and 1 trillion.
func BenchmarkIdempotencyKeys(b *testing.B) {
	for name, size := range map[string]struct{ version, balance int64 }{"typical": {1 << 22, 1e7}, "restored": {1 << 51, 1e12}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(measureIdempotencyBytes(b, *idempotencyKeyCount, size.version, size.balance), "bytes/key")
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

func measureIdempotencyBytes(t testing.TB, keyCount int, firstVersion, balance int64) float64 {
	const accountCount = 10_000
	c, random := kvtest.NewCluster(t, 128, nil), rand.New(rand.NewPCG(1, 2))
	accounts := make([][]byte, accountCount)
	for number := range accounts {
		accounts[number] = kvtest.FormatAccountKey(number)
		c.PutValue(string(accounts[number]), strconv.FormatInt(balance/2, 10))
	}
	before := measureHeapBytes()
	var encoded []byte
	var result command.Result
	for number := range keyCount {
		add := kvtest.WithKey(strconv.Itoa(number), command.Command{
			Kind: command.Add, Key: accounts[random.IntN(accountCount)],
			Add: command.AddArguments{Delta: 1, MaxBalance: command.NoMaxBalance},
		})
		encoded = add.AppendTo(encoded[:0])
		c.FindShard(add.Key).Apply(uint64(firstVersion)+uint64(number), encoded, command.HashKey(add.Key), &result)
	}
	defer runtime.KeepAlive(c)
	return float64(measureHeapBytes()-before) / float64(keyCount)
}

func TestIdempotencyKeyUsesUnder56BytesBeforeVersion5(t *testing.T) {
	kvtest.RunAtVersion(t, protocol.Version4, checkTableBytes)
}

func checkTableBytes(t *testing.T) {
	if size := measureIdempotencyBytes(t, 400_000, 1<<51, 1e12); size >= 56 {
		t.Fatalf("a key uses %.1f bytes, expected under 56", size)
	}
}

// The node's budget counts the bytes of the records, so the index and the unused capacity must be in proportion.
func TestTailUsesUnder72BytesPerKey(t *testing.T) {
	if size := measureIdempotencyBytes(t, 400_000, 1<<51, 1e12); size >= 72 {
		t.Fatalf("a key uses %.1f bytes, expected under 72", size)
	}
}
