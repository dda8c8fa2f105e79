package kv_test

import (
	"bytes"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestRepeatReturnsFirstOutcomeUntilExpiry(t *testing.T) {
	shard, key := kvtest.NewShard(), []byte("key")
	shard.OverwriteKey(key, []byte("first"))
	request := command.Command{Kind: command.Put, Key: key, Value: []byte("new"), RequestID: command.BuildRequestID(5000, 0, 0)}
	rejection := command.Result{
		Status: command.StatusRejected, Reason: command.ReasonVersionMismatch, Version: 1, Value: []byte("first"),
	}
	kvtest.AssertResult(t, shard.Execute(request), rejection)
	// A replayed rejection describes the key as it is now, because its caller uses that as the next base.
	rejection.Version, rejection.Value = shard.OverwriteKey(key, []byte("second")).Version, []byte("second")
	kvtest.AssertResult(t, shard.Execute(request), rejection)
	shard.DeleteKey(key) // The condition of request is now true.
	shard.Execute(command.ExpireArguments{HorizonMs: 5000}.BuildCommand())
	rejection.Version, rejection.Value = 0, nil
	kvtest.AssertResult(t, shard.Execute(request), rejection)

	modified := request
	modified.Value = []byte("other")
	kvtest.AssertResult(t, shard.Execute(modified), command.Result{Status: command.StatusReused})

	for _, horizonMs := range []int64{5001, 9000, 0} {
		shard.Execute(command.ExpireArguments{HorizonMs: horizonMs}.BuildCommand())
		kvtest.AssertResult(t, shard.Execute(request), command.Result{Status: command.StatusExpired})
	}
	if stats := shard.Stats(); stats != (kv.Stats{}) {
		t.Fatalf("Stats = %+v, expected zeros", stats)
	}
}

func TestSystemValueSurvivesRoundTrip(t *testing.T) {
	shard, key := kvtest.NewShard(), []byte("cluster-map")
	value := bytes.Repeat([]byte{7}, command.MaxSystemValueBytes)
	shard.OverwriteKey(key, value)
	kvtest.AssertResult(t, shard.OverwriteKey(key, append(value, 0)), command.Result{Status: command.StatusInvalid})
	shard.Store = kvtest.DecodeStore(t, kvtest.EncodeView(t, shard.OpenView()))
	kvtest.AssertResult(t, shard.Execute(command.Command{Kind: command.Get, Key: key}), command.Result{Version: 1, Value: value})
}

func TestMemoryFollowsLiveData(t *testing.T) {
	const keyCount = 30000
	shard, balance := kvtest.NewShard(), []byte("1000000")
	assertBytesPerKey := func(phase string) {
		t.Helper()
		if stats := shard.Stats(); stats.KeyBytes > 80*stats.KeyCount {
			t.Fatalf("%s: %d keys use %d bytes, expected at most 80 each", phase, stats.KeyCount, stats.KeyBytes)
		}
	}
	for number := range keyCount {
		shard.OverwriteKey(kvtest.FormatAccountKey(number), balance)
	}
	assertBytesPerKey("after loading")
	if stats := shard.Stats(); stats.OutcomeBytes > 32*stats.OutcomeCount {
		t.Fatalf("%d outcomes use %d bytes, expected at most 32 each", stats.OutcomeCount, stats.OutcomeBytes)
	}
	for _, value := range [][]byte{make([]byte, 10000), balance} {
		for number := range keyCount / 10 {
			shard.OverwriteKey(kvtest.FormatAccountKey(number), value)
		}
	}
	assertBytesPerKey("after values grew and shrank")
	for number := range keyCount * 9 / 10 {
		shard.DeleteKey(kvtest.FormatAccountKey(number))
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

func FuzzApply(f *testing.F) {
	key := kvtest.FormatAccountKey(1)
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
		shard := kvtest.NewShard()
		shard.OverwriteKey(key, []byte("1"))
		digestBefore := shard.ComputeDigest()
		var result command.Result
		shard.Read(encoded, command.HashEncodedKey(encoded), &result)
		shard.Apply(2, encoded, command.HashEncodedKey(encoded), &result)
		view := shard.OpenView()
		if result.Status == command.StatusInvalid && view.Digest() != digestBefore {
			t.Fatal("an invalid entry changed the state")
		}
		if kvtest.ComputeStoreDigest(kvtest.DecodeStore(t, kvtest.EncodeView(t, view))) != view.Digest() {
			t.Fatal("the round trip changed the digest")
		}
	})
}
