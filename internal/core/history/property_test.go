package history_test

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

var (
	propertyKeys   = []string{"a", "b", "c", "d", string(kvtest.BuildCollidingKey(1)), string(kvtest.BuildCollidingKey(2))}
	propertyValues = []string{
		"0", "100", "100", "500", "-7", "007", "", "text", strconv.Itoa(math.MaxInt64), strconv.Itoa(math.MinInt64),
		strings.Repeat("x", 6000), strings.Repeat("y", command.MaxValueBytes),
	}
)

type foldedKey struct {
	value   string
	balance int64
	version uint64
}

// foldMachine keeps a copy of the keys from the records alone.
type foldMachine struct {
	*historyCluster
	folded map[string]foldedKey
	writes []command.Command
	// earlier is an old snapshot, and earlierRecords what it had when it was opened.
	earlier        *history.Snapshot
	earlierRecords []history.Record
}

func (m *foldMachine) drawWrite(t *rapid.T) command.Command {
	key := rapid.SampledFrom(propertyKeys).Draw(t, "key")
	value := rapid.SampledFrom(propertyValues).Draw(t, "value")
	amount := rapid.Int64Range(1, 60).Draw(t, "amount")
	switch rapid.IntRange(0, 7).Draw(t, "kind") {
	case 0, 1:
		return buildPut(key, value)
	case 2:
		return buildDelete(key)
	case 3:
		add := kvtest.BuildAdd(key, amount-30)
		add.Add.Create = amount%2 == 0
		return add
	case 4:
		return command.Command{
			Kind: command.Import, Key: []byte(key), Value: []byte(value),
			Import: command.ImportArguments{Overwrite: amount%2 == 0, Create: amount%3 == 0},
		}
	}
	to := propertyKeys[(slices.Index(propertyKeys, key)+1+int(amount)%3)%len(propertyKeys)]
	return kvtest.BuildTransfer(key, to, amount, rapid.SampledFrom([]int64{0, 50, 5000}).Draw(t, "holdTimeoutMs"))
}

func (m *foldMachine) sendWrites(t *rapid.T) {
	for range rapid.IntRange(1, 8).Draw(t, "writeCount") {
		name := fmt.Sprint(len(m.writes))
		m.writes = append(m.writes, annotate(name, "note "+name, m.drawWrite(t)))
		m.Execute(m.writes[len(m.writes)-1])
	}
}

func (m *foldMachine) nameEarlierWrite(t *rapid.T) {
	if len(m.writes) == 0 {
		t.Skip("no write")
	}
	for _, write := range m.writes[max(len(m.writes)-rapid.IntRange(1, 8).Draw(t, "writeCount"), 0):] {
		kind := rapid.SampledFrom([]command.Kind{command.Capture, command.Void, command.Resolve}).Draw(t, "kind")
		m.Execute(kvtest.DeriveCommand(kind, write, rapid.Int64Range(0, 3).Draw(t, "amount")))
	}
}

func (m *foldMachine) moveRecords(t *rapid.T) {
	shard := m.Shards[rapid.IntRange(0, 1).Draw(t, "shard")]
	if shard.GetHistory().GetFrozenTail() == nil {
		freezeTail(shard)
	} else if result := shard.Execute(buildFile(shard, m.files)); result.Status != command.StatusOK {
		t.Fatalf("the file of the frozen tail got %v", result.Status)
	}
}

func (m *foldMachine) foldRecord(t *rapid.T, record *history.Record) {
	before := m.folded[string(record.Key)]
	after := foldedKey{value: string(record.AppendValue(nil)), balance: record.Balance, version: record.Version}
	if record.KeepsKey {
		after.version = before.version
	}
	if record.PreviousVersion != before.version || record.Version <= before.version || record.Balance != before.balance+record.Delta ||
		record.KeepsKey && after != before {
		t.Fatalf("%.60s does not follow the balance %d at version %d", kvtest.DescribeChange(*record), before.balance, before.version)
	}
	index, _ := strconv.Atoi(string(record.IdempotencyKey))
	write := m.writes[index]
	keyPair := [2]string{string(record.Key), string(record.Counterparty)}
	if record.Kind == history.KindTransferIn {
		slices.Reverse(keyPair[:])
	}
	if !bytes.Equal(record.Metadata, write.Metadata) || keyPair != [2]string{string(write.Key), string(write.Transfer.Destination)} {
		t.Fatalf("%.60s does not have the keys and the metadata of write %d", kvtest.DescribeChange(*record), index)
	}
	m.folded[string(record.Key)] = after
	if record.Content == history.ContentNone {
		delete(m.folded, string(record.Key))
	}
}

func (m *foldMachine) verifyKeys(t *rapid.T) {
	for _, record := range m.takeRecords() {
		m.foldRecord(t, &record)
	}
	for _, key := range propertyKeys {
		stored := m.Execute(command.Command{Kind: command.Get, Key: []byte(key)})
		if folded := m.folded[key]; folded.value != string(stored.Value) || folded.version != stored.Version {
			t.Fatalf("the records give %q %.20q at version %d, and the store has %.20q at %d", key, folded.value, folded.version, stored.Value, stored.Version)
		}
	}
}

// verifyTails compares the two readers of the tails, from a drawn point.
func (m *foldMachine) verifyTails(t *rapid.T) {
	snapshot := m.openSnapshot(rapid.IntRange(0, 1).Draw(t, "shard"))
	var all []historyfile.Record
	point := snapshot.GetCatalog().GetEnd()
	collect := func(record historyfile.Record) bool {
		all = append(all, record)
		return true
	}
	_ = snapshot.VisitAfter(point, collect)
	earlier := all[:rapid.IntRange(0, len(all)).Draw(t, "recordCount")]
	expected := all
	for _, record := range earlier {
		point = historyfile.Point{Position: point.Position + 1, Sum: point.Sum + record.GetChecksum()}
	}
	all = slices.Clone(earlier)
	if err := snapshot.VisitAfter(point, collect); err != nil || len(all) != len(expected) || len(all) > 0 && !reflect.DeepEqual(all, expected) {
		t.Fatalf("reading from %+v gave %d of %d records, and the error %v", point, len(all), len(expected), err)
	}
	for _, key := range propertyKeys {
		all = nil
		snapshot.VisitKey([]byte(key), point.Position+1, collect)
		slices.Reverse(all)
		own := slices.DeleteFunc(slices.Clone(earlier), func(record historyfile.Record) bool { return string(record.Key) != key })
		if len(all) != len(own) || len(own) > 0 && !reflect.DeepEqual(all, own) {
			t.Fatalf("%q has %d records up to position %d, expected %d", key, len(all), point.Position, len(own))
		}
	}
}

func (m *foldMachine) verifyEarlierSnapshot(*rapid.T) {
	if m.earlier != nil && !reflect.DeepEqual(m.files.ReadAfter(m.earlier, 0), m.earlierRecords) {
		m.T.Fatalf("a snapshot has changed since it was opened")
	}
	m.earlier = m.openSnapshot(0)
	m.earlierRecords = m.files.ReadAfter(m.earlier, 0)
}

func TestFoldedRecordsEqualTheKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &foldMachine{historyCluster: newHistoryCluster(t), folded: map[string]foldedKey{}}
		for _, shard := range m.Shards {
			shard.SetHistory(10_000, kvtest.StartMs)
		}
		t.Repeat(map[string]func(*rapid.T){
			"write":   m.sendWrites,
			"close":   m.nameEarlierWrite,
			"deliver": func(*rapid.T) { m.DeliverTransfers() },
			"advance": func(t *rapid.T) { m.AdvanceClock(rapid.SampledFrom([]int64{100, 1000, 4000}).Draw(t, "elapsedMs")) },
			"move":    m.moveRecords,
			"reload":  func(t *rapid.T) { m.ReloadShard(rapid.IntRange(0, 1).Draw(t, "shard")) },
			"read":    m.verifyTails,
			"view":    m.verifyEarlierSnapshot,
			"":        m.verifyKeys,
		})
	})
}

// A chunk's end is part of the digest, and must not depend on the capacities that a load leaves.
func TestReloadedReplicaKeepsEqualDigest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := &kvtest.Cluster{T: t, Shards: []*kvtest.Shard{kvtest.NewShard(), kvtest.NewShard()}}
		applyToBoth := func(apply func(*kvtest.Shard)) {
			apply(c.Shards[0])
			apply(c.Shards[1])
		}
		applyToBoth(func(shard *kvtest.Shard) { shard.SetHistory(1000, kvtest.StartMs) })
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				for _, size := range rapid.SliceOfN(rapid.SampledFrom([]int{1, 300, 3000, 3000, 20_000}), 1, 10).Draw(t, "sizes") {
					applyToBoth(func(shard *kvtest.Shard) { shard.OverwriteKey([]byte("key"), make([]byte, size)) })
				}
			},
			"advance": func(*rapid.T) {
				c.ClockMs += 400
				applyToBoth(func(shard *kvtest.Shard) { advanceClock(shard, c.ClockMs, 0, kvtest.StartMs) })
			},
			"freeze": func(*rapid.T) { applyToBoth(func(shard *kvtest.Shard) { freezeTail(shard) }) },
			"reload": func(*rapid.T) { c.ReloadShard(1) },
			"": func(t *rapid.T) {
				if c.Shards[0].ComputeDigest() != c.Shards[1].ComputeDigest() {
					t.Fatal("the digests differ")
				}
			},
		})
	})
}
