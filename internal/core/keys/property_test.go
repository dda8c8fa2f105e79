package keys_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"bunting.example/wqkv/internal/base/sliceutil"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

type expectedView struct {
	view    *kv.View
	entries []command.ScanEntry
	digest  uint64
}

// storeMachine applies one log to the model and to two stores. Only shard is
// encoded and reloaded, so its page layout diverges from that of reference.
type storeMachine struct {
	shard, reference *kvtest.Shard
	model            *model
	nowMs            int64
	history          []command.Command
	views            []expectedView
	prefetcher       keys.Prefetcher
}

func pickOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func generateValue(random *rand.Rand) []byte {
	if random.IntN(100) == 0 {
		return bytes.Repeat([]byte{byte(random.Int())}, pickOne(random, 127, 3000, 20000, command.MaxValueBytes))
	}
	return []byte(pickOne(random, "", "0", "7", "-3", "1000", "123456", "-0", "+5", "007", "-", "1 ", "text",
		"9223372036854775807", "-9223372036854775808", "9223372036854775808"))
}

func (m *storeMachine) generateWrite(random *rand.Rand, kind command.Kind, keyCount int) command.Command {
	if len(m.history) > 0 && random.IntN(8) == 0 {
		repeated := m.history[len(m.history)-1-random.IntN(min(len(m.history), 500))]
		switch random.IntN(6) {
		case 0:
			repeated.Key = kvtest.FormatAccountKey(random.IntN(keyCount))
		case 1:
			repeated.Value, repeated.Add.Delta = generateValue(random), 3
		case 2:
			repeated.Flags = 0
		}
		return repeated
	}
	key := kvtest.FormatAccountKey(random.IntN(keyCount))
	if random.IntN(20) == 0 {
		key = kvtest.BuildCollidingKey(random.IntN(keys.MaxEqualHashKeys))
	}
	timestampMs := m.nowMs + pickOne[int64](random, 0, 0, 0, -1, -1500, 4000)
	request := command.Command{Kind: kind, Key: key, RequestID: command.BuildRequestID(timestampMs, 0, random.Uint64())}
	request.Flags = pickOne(random, 0, command.FlagSmallOutcome, command.FlagDefaultMinimum)
	if kind == command.Add {
		request.Add.Create = random.IntN(4) > 0
		request.Add.Delta = pickOne[int64](random, 0, 1, -1, 995, -1000, math.MaxInt64, math.MinInt64)
		request.Add.MinBalance = pickOne[int64](random, 0, 0, math.MinInt64)
		request.Add.MaxBalance = pickOne[int64](random, 1000, command.NoMaxBalance)
		return request
	}
	if kind == command.Put {
		request.Value = generateValue(random)
	}
	request.Condition.Overwrite = random.IntN(2) == 0
	if !request.Condition.Overwrite {
		current := m.model.entries[string(key)].Version
		request.Condition.ExpectedVersion = pickOne(random, current, current, 0, current+1)
	}
	return request
}

func (m *storeMachine) executeAll(t *rapid.T, request command.Command) {
	expected := m.model.execute(request)
	kvtest.AssertResult(t, m.shard.Execute(request), expected)
	kvtest.AssertResult(t, m.reference.Execute(request), expected)
}

func (m *storeMachine) applyBatch(t *rapid.T) {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	kind := rapid.SampledFrom([]command.Kind{command.Put, command.Add, command.Delete}).Draw(t, "kind")
	keyCount := rapid.SampledFrom([]int{600, 2, 60}).Draw(t, "keyCount")
	for range rapid.SampledFrom([]int{600, 1, 30}).Draw(t, "writeCount") {
		request := m.generateWrite(random, kind, keyCount)
		m.history = append(m.history, request)
		m.prefetcher.AddKey(m.shard.GetKeys(), command.HashKey(request.Key))
		m.executeAll(t, request)
		m.executeAll(t, command.Command{Kind: command.Get, Key: request.Key})
	}
}

func (m *storeMachine) advanceHorizon(t *rapid.T) {
	m.nowMs += rapid.Int64Range(0, 3000).Draw(t, "elapsedMs")
	horizonMs := m.nowMs - rapid.Int64Range(0, 5000).Draw(t, "retentionMs")
	request := command.ExpireArguments{HorizonMs: horizonMs}.BuildCommand()
	if rapid.Bool().Draw(t, "fence") {
		versionFloor := rapid.Uint64Range(0, command.MaxVersionFloor).Draw(t, "floor")
		request = command.FenceArguments{HorizonMs: horizonMs, VersionFloor: versionFloor}.BuildCommand()
	}
	_, predicted := m.shard.GetOutcomes().FindExpiryHorizon(horizonMs)
	before := m.shard.Stats()
	m.executeAll(t, request)
	if freed := m.shard.Stats().OutcomeBytes < before.OutcomeBytes; freed != predicted {
		t.Fatalf("FindExpiryHorizon found = %v, but memory freed = %v", predicted, freed)
	}
	if actual, expected := m.shard.CountDataBytes(), m.reference.CountDataBytes(); actual != expected {
		t.Fatalf("CountDataBytes = %d, expected %d as on a replica that loaded no view", actual, expected)
	}
}

func (m *storeMachine) openView(*rapid.T) {
	m.views = append(m.views, expectedView{m.shard.OpenView(), m.model.listEntries(""), m.reference.ComputeDigest()})
}

func (m *storeMachine) verifyView(t *rapid.T) {
	if len(m.views) == 0 {
		t.Skip("no live view")
	}
	index := rapid.IntRange(0, len(m.views)-1).Draw(t, "view")
	opened := m.views[index]
	m.views = sliceutil.DeleteElements(m.views, index, index+1)
	defer opened.view.Release()
	kvtest.AssertEntries(t, kvtest.ListEntries(opened.view), opened.entries)
	reloaded := kvtest.DecodeStore(t, kvtest.EncodeView(t, opened.view))
	if opened.view.Digest() != opened.digest || kvtest.ComputeStoreDigest(reloaded) != opened.digest {
		t.Fatalf("digest of the view or of its reloaded store differs from %#x", opened.digest)
	}
}

func (m *storeMachine) reloadStore(t *rapid.T) {
	view := m.shard.OpenView()
	defer view.Release()
	m.shard.Store = kvtest.DecodeStore(t, kvtest.EncodeView(t, view))
}

func (m *storeMachine) verifyScan(t *rapid.T) {
	prefix := rapid.SampledFrom([]string{"", "account/000001", "\xb8", "missing"}).Draw(t, "prefix")
	limit := rapid.SampledFrom([]uint32{1, 7, command.MaxScanLimit}).Draw(t, "limit")
	kvtest.AssertEntries(t, m.shard.ScanAll(t, prefix, limit), m.model.listEntries(prefix))
}

// verifyStats compares the incremental counters with a recount.
func (m *storeMachine) verifyStats(t *rapid.T) {
	pageBytes, recountedBytes := m.shard.GetKeys().CountPageBytes()
	actual := [...]int64{m.shard.Stats().KeyCount, pageBytes}
	expected := [...]int64{int64(len(m.model.entries)), recountedBytes}
	if actual != expected {
		t.Fatalf("counters = %v, expected %v", actual, expected)
	}
}

func TestStoreMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		machine := &storeMachine{shard: kvtest.NewShard(), reference: kvtest.NewShard(), model: newModel(), nowMs: 1 << 40}
		if rapid.Bool().Draw(t, "isLegacy") {
			machine.shard = kvtest.NewLegacyShard()
			machine.reference = kvtest.NewLegacyShard()
			machine.model.isLegacy = true
		}
		t.Repeat(map[string]func(*rapid.T){
			"applyBatch":     machine.applyBatch,
			"advanceHorizon": machine.advanceHorizon,
			"openView":       machine.openView,
			"verifyView":     machine.verifyView,
			"reloadStore":    machine.reloadStore,
			"verifyScan":     machine.verifyScan,
			"":               machine.verifyStats,
		})
		for len(machine.views) > 0 {
			machine.verifyView(t)
		}
		if actual, expected := machine.shard.ComputeDigest(), machine.reference.ComputeDigest(); actual != expected {
			t.Fatalf("digest = %#x, expected %#x", actual, expected)
		}
	})
}
