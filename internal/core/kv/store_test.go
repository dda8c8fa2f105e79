package kv

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func TestRepeatReturnsFirstOutcomeUntilExpiry(t *testing.T) {
	shard, key := newTestShard(), []byte("key")
	shard.overwriteKey(key, []byte("first"))
	request := command.Command{Kind: command.Put, Key: key, Value: []byte("new"), RequestID: command.BuildRequestID(5000, 0, 0)}
	rejection := command.Result{
		Status: command.StatusRejected, Reason: command.ReasonVersionMismatch, Version: 1, Value: []byte("first"),
	}
	assertResult(t, shard.execute(request), rejection)
	// A replayed rejection describes the key as it is now, because its caller uses that as the next base.
	rejection.Version, rejection.Value = shard.overwriteKey(key, []byte("second")).Version, []byte("second")
	assertResult(t, shard.execute(request), rejection)
	shard.deleteKey(key) // The condition of request is now true.
	shard.execute(command.ExpireArguments{HorizonMs: 5000}.BuildCommand())
	rejection.Version, rejection.Value = 0, nil
	assertResult(t, shard.execute(request), rejection)

	modified := request
	modified.Value = []byte("other")
	assertResult(t, shard.execute(modified), command.Result{Status: command.StatusReused})

	for _, horizonMs := range []int64{5001, 9000, 0} {
		shard.execute(command.ExpireArguments{HorizonMs: horizonMs}.BuildCommand())
		assertResult(t, shard.execute(request), command.Result{Status: command.StatusExpired})
	}
	if stats := shard.Stats(); stats != (Stats{}) {
		t.Fatalf("Stats = %+v, expected zeros", stats)
	}
}

func TestEqualHashKeysAreLimitedAndScannedTogether(t *testing.T) {
	shard, value := newTestShard(), make([]byte, command.MaxValueBytes)
	for number := range maxEqualHashKeys {
		assertResult(t, shard.overwriteKey(buildCollidingKey(number), value), command.Result{Version: uint64(number + 1)})
	}
	assertResult(t, shard.overwriteKey(buildCollidingKey(-1), nil), command.Result{Status: command.StatusInvalid})
	if page := shard.scanPage(t, "", 0, 1); len(page.Entries) != maxEqualHashKeys || !page.Done {
		t.Fatalf("page has %d entries, done %v; expected %d, true", len(page.Entries), page.Done, maxEqualHashKeys)
	}
}

func TestScanBoundsWorkAndBytes(t *testing.T) {
	shard := newTestShard()
	for number := range 10000 {
		shard.overwriteKey(formatAccountKey(number), make([]byte, 200))
	}
	if page := shard.scanPage(t, "missing", 0, 10); page.Done || len(page.Entries) > 0 {
		t.Fatalf("page has %d entries, done %v; expected an empty, unfinished page", len(page.Entries), page.Done)
	}
	if count := len(shard.scanPage(t, "", 0, 10).Entries); count != 10 {
		t.Fatalf("page has %d entries, expected the limit of 10", count)
	}
	if count := len(shard.scanPage(t, "", 0, command.MaxScanLimit).Entries); count > maxScanBytes/200 {
		t.Fatalf("page has %d values of 200 bytes; the limit is %d bytes", count, maxScanBytes)
	}
	if count := len(shard.scanAll(t, "account/00001", 300)); count != 1000 {
		t.Fatalf("scan returned %d entries, expected 1000", count)
	}
}

func TestSystemValueSurvivesRoundTrip(t *testing.T) {
	shard, key := newTestShard(), []byte("cluster-map")
	value := bytes.Repeat([]byte{7}, command.MaxSystemValueBytes)
	shard.overwriteKey(key, value)
	assertResult(t, shard.overwriteKey(key, append(value, 0)), command.Result{Status: command.StatusInvalid})
	shard.Store = decodeStore(t, encodeView(t, shard.OpenView()))
	assertResult(t, shard.execute(command.Command{Kind: command.Get, Key: key}), command.Result{Version: 1, Value: value})
}

func TestMemoryFollowsLiveData(t *testing.T) {
	const keyCount = 30000
	shard, balance := newTestShard(), []byte("1000000")
	assertBytesPerKey := func(phase string) {
		t.Helper()
		if stats := shard.Stats(); stats.KeyBytes > 80*stats.KeyCount {
			t.Fatalf("%s: %d keys use %d bytes, expected at most 80 each", phase, stats.KeyCount, stats.KeyBytes)
		}
	}
	for number := range keyCount {
		shard.overwriteKey(formatAccountKey(number), balance)
	}
	assertBytesPerKey("after loading")
	if stats := shard.Stats(); stats.OutcomeBytes > 32*stats.OutcomeCount {
		t.Fatalf("%d outcomes use %d bytes, expected at most 32 each", stats.OutcomeCount, stats.OutcomeBytes)
	}
	for _, value := range [][]byte{make([]byte, 10000), balance} {
		for number := range keyCount / 10 {
			shard.overwriteKey(formatAccountKey(number), value)
		}
	}
	assertBytesPerKey("after values grew and shrank")
	for number := range keyCount * 9 / 10 {
		shard.deleteKey(formatAccountKey(number))
	}
	assertBytesPerKey("after deletes")
}

func TestSteadyStateAllocatesLessThanOncePerOperation(t *testing.T) {
	workload := newWorkload(1, 1000)
	for _, kind := range []command.Kind{command.Get, command.Put, command.Add} {
		if count := testing.AllocsPerRun(1000, func() { workload.executeRandom(kind) }); count > 0 {
			t.Errorf("%v: %v allocations per operation, expected 0", kind, count)
		}
	}
}

func TestFindPageMatchesBinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, generateHash := range []func() uint64{
		random.Uint64,
		func() uint64 { return 1<<63 + random.Uint64N(1<<64/100) },
		func() uint64 { return random.Uint64() >> random.IntN(64) },
		func() uint64 { return ^random.Uint64N(2000) },
	} {
		var table keyTable
		table.insertPage(0, 0, page{})
		for range 3000 {
			hash := generateHash()
			index, found := slices.BinarySearch(table.lowerBounds, hash+1)
			if actual := table.findPage(hash); hash+1 != 0 && actual != index-1 {
				t.Fatalf("findPage(%#x) = %d, expected %d", hash, actual, index-1)
			}
			if !found {
				table.insertPage(index, hash+1, page{})
			}
		}
	}
}

func FuzzApply(f *testing.F) {
	key := formatAccountKey(1)
	for _, request := range []command.Command{
		{Kind: command.Get, Key: key},
		{Kind: command.Scan, Key: key},
		{Kind: command.Put, Key: key, Value: key, Condition: command.Condition{Overwrite: true}},
		{Kind: command.Delete, Key: key, Condition: command.Condition{Overwrite: true}},
		{Kind: command.Add, Key: key, Add: command.AddArguments{MaxBalance: 9}},
		command.ExpireArguments{HorizonMs: -1}.BuildCommand(),
		command.FenceArguments{HorizonMs: -1}.BuildCommand(),
	} {
		encoded := request.AppendTo(nil)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)-1])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		shard := newTestShard()
		shard.overwriteKey(key, []byte("1"))
		digestBefore := shard.computeDigest()
		var result command.Result
		shard.Read(encoded, command.HashEncodedKey(encoded), &result)
		shard.Apply(2, encoded, command.HashEncodedKey(encoded), &result)
		view := shard.OpenView()
		if result.Status == command.StatusInvalid && view.Digest() != digestBefore {
			t.Fatal("an invalid entry changed the state")
		}
		if decodeStore(t, encodeView(t, view)).computeDigest() != view.Digest() {
			t.Fatal("the round trip changed the digest")
		}
	})
}
