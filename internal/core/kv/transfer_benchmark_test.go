package kv_test

import (
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/keys"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// BenchmarkTransfer is the work of one replica per transfer. Like a follower at 300,000
// transfers/s, it applies one tick's entries of each of 128 shards in turn. Only that is timed.
func BenchmarkTransfer(b *testing.B) {
	const shardCount, tickTransfers = 128, 6000
	w := newWorkload(shardCount, *benchmarkKeyCount)
	for _, store := range w.shards {
		store.Apply(w.index, new(command.StampArguments{UnixMs: 1}.BuildCommand()).AppendTo(nil), 0, &w.result)
	}
	var sequences, floors [shardCount][shardCount + 1]uint64
	var logs [shardCount][][]byte
	random := rand.New(rand.NewPCG(3, 4))
	for b.Loop() {
		b.StopTimer()
		var settlements [shardCount][]byte
		for range tickTransfers {
			w.index++
			from, to := kvtest.FormatAccountKey(random.IntN(w.keyCount)), kvtest.FormatAccountKey(random.IntN(w.keyCount))
			source, destination := command.FindDataShard(command.HashKey(from), shardCount), command.FindDataShard(command.HashKey(to), shardCount)
			transfer := command.Command{
				Kind: command.Transfer, Key: from, ShardCount: shardCount,
				Transfer: command.TransferArguments{Destination: to, Amount: 1},
			}
			transfer.RequestID = command.BuildRequestID(kvtest.StartMs+int64(w.index)/300, 0, w.index)
			delivery := command.Delivery{Peer: source, Sequence: sequences[source-1][destination], Floor: floors[source-1][destination]}
			delivery.StampMs = 1
			credit := command.Command{Kind: command.Credit, Key: to, Credit: command.CreditArguments{Amount: 1, Delivery: delivery}}
			logs[source-1] = append(logs[source-1], transfer.AppendTo(nil))
			logs[destination-1] = append(logs[destination-1], credit.AppendTo(nil))
			delivery.Peer = destination
			settlements[source-1] = command.AppendSettlement(settlements[source-1], delivery)
			sequences[source-1][destination]++
		}
		floors = sequences
		b.StartTimer()
		for index, store := range w.shards {
			applyPrefetched(store, logs[index], w.index)
			// The settlement follows a tick later, when its transfers have left the cache.
			logs[index] = [][]byte{(&command.Command{Kind: command.Settle, Value: settlements[index]}).AppendTo(nil)}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*tickTransfers), "ns/transfer")
}

func applyPrefetched(store *kv.Store, entries [][]byte, index uint64) {
	var prefetcher keys.Prefetcher
	var result command.Result
	for _, entry := range entries {
		prefetcher.AddKey(store.GetKeys(), command.HashEncodedKey(entry))
	}
	prefetcher.Flush()
	for _, entry := range entries {
		store.Apply(index, entry, command.HashEncodedKey(entry), &result)
	}
}
