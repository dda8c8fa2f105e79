package outcome_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// BenchmarkKeyedApply times the Apply of an Add with a new idempotency key, on one replica of each of 48 shards.
// "tail" includes each Freeze and AddFile, and not the building of the file. Pass -benchtime=10000000x: the table grows.
func BenchmarkKeyedApply(b *testing.B) {
	const shardCount, accountCount, tailBytes = 48, 10_000, 1 << 20
	for _, name := range []string{"table", "tail"} {
		b.Run(name, func(b *testing.B) {
			c := kvtest.NewLegacyCluster(b, shardCount, nil)
			c.SetSecrets()
			accounts := make([][]byte, accountCount)
			for number := range accounts {
				accounts[number] = kvtest.FormatAccountKey(number)
			}
			for _, shard := range c.Shards {
				if name == "tail" {
					shard.Execute(kvtest.BuildSetVersion())
				}
			}
			add := kvtest.WithKey("replaced", kvtest.BuildAdd("replaced", 1))
			add.Add.Create = true
			random := rand.New(rand.NewPCG(1, 2))
			var encoded, checked []byte
			var result command.Result
			for b.Loop() {
				add.Key = accounts[random.IntN(accountCount)]
				binary.LittleEndian.PutUint64(add.RequestID[:], random.Uint64())
				shard := c.FindShard(add.Key)
				outcomes := shard.GetOutcomes()
				encoded = add.AppendTo(encoded[:0])
				checked = command.AppendChecked(checked[:0], encoded, command.Check{LastTail: outcomes.GetCatalog().GetLastTail()})
				shard.Index++
				shard.Apply(shard.Index, checked, command.HashKey(add.Key), &result)
				if result.Status != command.StatusOK {
					b.Fatalf("the write gave %+v", result)
				}
				if outcomes.GetTailBytes() >= tailBytes {
					shard.FreezeTail(kvtest.StartMs)
					frozen := outcomes.GetFrozenTail()
					file := archive.Descriptor{Extent: frozen.GetExtent(), Summary: frozen.GetSummary(), HomePageCount: 1, PageCount: 1, FilterPageCount: 1}
					shard.Execute(command.AddFileArguments{File: file}.BuildCommand())
				}
			}
		})
	}
}
