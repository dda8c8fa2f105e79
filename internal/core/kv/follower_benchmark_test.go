package kv_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

var (
	benchmarkShardCount = flag.Int("shards", 128, "shard count of BenchmarkFollower")
	isBenchmarkRecorded = flag.Bool("history", true, "whether BenchmarkFollower has history on")
)

// followerWorkload generates the logs of all shards, one tick at a time, with an idempotency key on every write.
type followerWorkload struct {
	*workload
	random *rand.Rand
	// sequences and floors are indexed by the source and then the destination.
	sequences, floors [][]uint64
	// logs has the entries of the next tick, and settlements the Value of the Settle of the tick after it.
	logs        []shardLog
	settlements [][]byte
}

type shardLog struct {
	entries   [][]byte
	keyHashes []uint64
	data      []byte
}

func newFollowerWorkload() *followerWorkload {
	shardCount := *benchmarkShardCount
	w := &followerWorkload{workload: newWorkload(shardCount, *benchmarkKeyCount), random: rand.New(rand.NewPCG(3, 4))}
	w.logs = make([]shardLog, shardCount)
	w.settlements = make([][]byte, shardCount)
	for _, store := range w.shards {
		store.Apply(w.index, new(command.StampArguments{UnixMs: 1}.BuildCommand()).AppendTo(nil), 0, &w.result)
		if *isBenchmarkRecorded {
			setting := command.SetHistoryArguments{RetentionMs: kvtest.RetentionMs, MapVersion: 1}.BuildCommand()
			store.Apply(w.index, setting.AppendTo(nil), 0, &w.result)
		}
		w.sequences = append(w.sequences, make([]uint64, shardCount+1))
		w.floors = append(w.floors, make([]uint64, shardCount+1))
	}
	return w
}

func (w *followerWorkload) addEntry(id quorum.ShardID, entry *command.Command) {
	log := &w.logs[id-1]
	start := len(log.data)
	log.data = command.AppendTimed(log.data, entry.AppendTo(nil), kvtest.StartMs)
	log.entries = append(log.entries, log.data[start:])
	log.keyHashes = append(log.keyHashes, command.HashKey(entry.Key))
}

func (w *followerWorkload) drawKey() ([]byte, quorum.ShardID) {
	key := kvtest.FormatAccountKey(w.random.IntN(w.keyCount))
	return key, command.FindDataShard(command.HashKey(key), len(w.shards))
}

func (w *followerWorkload) addWrite(id quorum.ShardID, write *command.Command) {
	w.index++
	_ = write.SetIdempotencyKey(fmt.Sprintf("%036d", w.index))
	write.FirstSentMs = kvtest.StartMs
	write.AnnotateIdentity()
	w.addEntry(id, write)
}

func (w *followerWorkload) generateAdd() {
	key, id := w.drawKey()
	w.addWrite(id, new(kvtest.BuildAdd(string(key), 1)))
}

func (w *followerWorkload) generateTransfer() {
	from, source := w.drawKey()
	to, destination := w.drawKey()
	transfer := command.Command{Kind: command.Transfer, Key: from, ShardCount: uint32(len(w.shards))}
	transfer.Transfer = command.TransferArguments{Destination: to, Amount: 1}
	w.addWrite(source, &transfer)
	sent := payment.Transfer{Sequence: w.sequences[source-1][destination]}
	w.sequences[source-1][destination]++
	credit := sent.BuildCredit(source, w.floors[source-1][destination])
	credit.Key = to
	credit.Credit.Amount = 1
	credit.Credit.Delivery.StampMs = kvtest.StartMs
	credit.SetCreditOrigin(new(transfer.GetOrigin()).AppendTo(append([]byte{byte(len(from))}, from...)))
	w.addEntry(destination, &credit)
	w.settlements[source-1] = command.AppendSettlement(w.settlements[source-1], command.Delivery{Peer: destination, Sequence: sent.Sequence})
}

// beginTick empties the logs. A settlement follows its debit by a tick, so its transfers have left the cache.
func (w *followerWorkload) beginTick() {
	for index := range w.logs {
		log := &w.logs[index]
		*log = shardLog{log.entries[:0], log.keyHashes[:0], log.data[:0]}
		if len(w.settlements[index]) > 0 {
			w.addEntry(quorum.ShardID(index+1), &command.Command{Kind: command.Settle, Value: w.settlements[index]})
		}
		w.settlements[index] = w.settlements[index][:0]
		copy(w.floors[index], w.sequences[index])
	}
}

// BenchmarkFollower is the work of one replica per write. Like a follower at 400,000 writes/s, it applies one tick's
// entries of each shard in turn. Only that is timed.
func BenchmarkFollower(b *testing.B) {
	const tickWrites = 8000
	for _, variant := range []struct {
		name     string
		generate func(*followerWorkload)
	}{{"transfer", (*followerWorkload).generateTransfer}, {"add", (*followerWorkload).generateAdd}} {
		b.Run(variant.name, func(b *testing.B) {
			w := newFollowerWorkload()
			var applier kv.Applier
			for b.Loop() {
				b.StopTimer()
				w.beginTick()
				for range tickWrites {
					variant.generate(w)
				}
				b.StartTimer()
				for index, store := range w.shards {
					for offset, entry := range w.logs[index].entries {
						applier.AddEntry(store, w.index, entry, w.logs[index].keyHashes[offset])
					}
					applier.Flush()
				}
			}
			var outcomeCount int64
			for _, store := range w.shards {
				stats := store.Stats()
				outcomeCount += stats.Payments.IdempotencyCount + stats.Payments.TransitCount
			}
			if outcomeCount != int64(b.N*tickWrites) {
				b.Fatalf("%d writes have a record, expected %d", outcomeCount, b.N*tickWrites)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*tickWrites), "ns/write")
		})
	}
}
