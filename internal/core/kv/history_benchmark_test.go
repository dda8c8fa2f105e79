package kv_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// historyWorkload applies Adds with 16 bytes of metadata. A tail is discarded at 1 MiB, as if its file was added.
type historyWorkload struct {
	*workload
	retentionMs int64
	accountKeys [][]byte
	add         command.Command
	timed       []byte
}

func newHistoryWorkload(retentionMs int64) *historyWorkload {
	w := &historyWorkload{workload: newWorkload(128, 4096), retentionMs: retentionMs, add: kvtest.BuildAdd("", 1)}
	w.add.Metadata = []byte("order-0123456789")
	for number := range w.keyCount {
		w.accountKeys = append(w.accountKeys, kvtest.FormatAccountKey(number))
		w.setRetention(command.HashKey(w.accountKeys[number]), retentionMs)
	}
	return w
}

func (w *historyWorkload) setRetention(keyHash uint64, retentionMs int64) {
	w.index++
	setting := command.SetHistoryArguments{RetentionMs: retentionMs, MapVersion: w.index}.BuildCommand()
	w.findShard(keyHash).Apply(w.index, setting.AppendTo(nil), 0, &w.result)
}

func (w *historyWorkload) applyAdd() {
	w.index++
	w.add.Key = w.accountKeys[w.random.IntN(w.keyCount)]
	w.add.RequestID = command.BuildRequestID(kvtest.StartMs+int64(w.index*1000/peakWritesPerSecond), 0, w.index)
	w.encoded = w.add.AppendTo(w.encoded[:0])
	entry := w.encoded
	if w.retentionMs != 0 {
		w.timed = command.AppendTimed(w.timed[:0], w.encoded, kvtest.StartMs)
		entry = w.timed
	}
	keyHash := command.HashKey(w.add.Key)
	store := w.findShard(keyHash)
	store.Apply(w.index, entry, keyHash, &w.result)
	if store.GetHistory().GetTailBytes() > 1<<20 {
		w.setRetention(keyHash, 0)
		w.setRetention(keyHash, w.retentionMs)
	}
}

// BenchmarkHistory alternates batches with history off and on, and reports the median of each.
// The difference is what a record costs a leader's store, with the time that it adds to the entry.
func BenchmarkHistory(b *testing.B) {
	const batchSize = 2000
	workloads := [...]*historyWorkload{newHistoryWorkload(0), newHistoryWorkload(kvtest.RetentionMs)}
	var durations [len(workloads)][]time.Duration
	for b.Loop() {
		for index, w := range workloads {
			start := time.Now()
			for range batchSize {
				w.applyAdd()
			}
			durations[index] = append(durations[index], time.Since(start))
		}
	}
	for index, unit := range [...]string{"ns/add-off", "ns/add-on"} {
		slices.Sort(durations[index])
		b.ReportMetric(float64(durations[index][b.N/2])/batchSize, unit)
	}
}
