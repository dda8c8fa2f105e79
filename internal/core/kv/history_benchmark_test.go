package kv_test

import (
	"fmt"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// BenchmarkHistory applies the same Adds, with 16 bytes of metadata, with history off and on. The difference is what a
// record costs one replica. The keys fit the cache, and a tail is discarded at 1 MiB, as if its file was added.
func BenchmarkHistory(b *testing.B) {
	const shardCount, keyCount, tailBytes = 128, 4096, 1 << 20
	for _, retentionMs := range []int64{0, kvtest.RetentionMs} {
		b.Run(fmt.Sprint("retention_ms=", retentionMs), func(b *testing.B) {
			w := newWorkload(shardCount, keyCount)
			setRetention := func(keyHash uint64, retentionMs int64) {
				w.index++
				setting := command.SetHistoryArguments{RetentionMs: retentionMs, MapVersion: w.index}.BuildCommand()
				w.findShard(keyHash).Apply(w.index, setting.AppendTo(nil), 0, &w.result)
			}
			accountKeys := make([][]byte, keyCount)
			for number := range accountKeys {
				accountKeys[number] = kvtest.FormatAccountKey(number)
				setRetention(command.HashKey(accountKeys[number]), retentionMs)
			}
			add := kvtest.BuildAdd("", 1)
			add.Metadata = []byte("order-0123456789")
			var timed []byte
			b.ReportAllocs()
			for b.Loop() {
				w.index++
				add.Key = accountKeys[w.random.IntN(keyCount)]
				add.RequestID = command.BuildRequestID(kvtest.StartMs+int64(w.index*1000/peakWritesPerSecond), 0, w.index)
				w.encoded = add.AppendTo(w.encoded[:0])
				entry := w.encoded
				if retentionMs != 0 {
					timed = command.AppendTimed(timed[:0], w.encoded, kvtest.StartMs)
					entry = timed
				}
				keyHash := command.HashKey(add.Key)
				store := w.findShard(keyHash)
				store.Apply(w.index, entry, keyHash, &w.result)
				if store.GetHistory().GetTailBytes() > tailBytes {
					setRetention(keyHash, 0)
					setRetention(keyHash, retentionMs)
				}
			}
		})
	}
}
