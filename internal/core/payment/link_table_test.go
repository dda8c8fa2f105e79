package payment_test

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func measureLiveHeap() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestUnusedLinksTakeNoMemory(t *testing.T) {
	const shardCount, limitBytes = 65_536, 256 << 10
	initialBytes, s := measureLiveHeap(), kvtest.NewShard()
	checkMemory := func(step string) {
		if grownBytes := measureLiveHeap() - initialBytes; grownBytes > limitBytes {
			t.Errorf("after %s the store takes %d KiB, expected at most %d", step, grownBytes>>10, limitBytes>>10)
		}
		runtime.KeepAlive(s)
	}
	s.GetPayments().UseLink(shardCount)
	s.Execute(command.Command{
		Kind: command.Credit, Key: []byte("a"),
		Credit: command.CreditArguments{Amount: 1, Delivery: command.Delivery{Peer: shardCount}},
	})
	checkMemory("a transfer and a credit")
	if s.Stats().OutcomeBytes == 0 {
		t.Error("Stats does not count the used links")
	}
	resetAllLinks(s, 1, shardCount)
	checkMemory("a reset")
	s.ReloadStore(t)
	checkMemory("a reload")
}

func TestSparseLinksHaveTheFloorsOfAnArray(t *testing.T) {
	const shardCount = 6
	for seed := range uint64(200) {
		random, s := rand.New(rand.NewPCG(seed, 0)), kvtest.NewShard()
		var expected [shardCount + 2]uint64
		for range 30 {
			switch peer := 1 + random.Uint32N(shardCount); random.IntN(4) {
			case 0:
				epoch := command.LinkEpoch(random.IntN(5))
				resetAllLinks(s, epoch, peer)
				for index := range peer {
					expected[index+1] = max(expected[index+1], epoch.GetFirstSequence())
				}
			case 1:
				digest := s.ComputeDigest()
				if s.ReloadStore(t); s.ComputeDigest() != digest {
					t.Fatalf("seed %d: a reload changed the digest", seed)
				}
			default:
				s.GetPayments().UseLink(quorum.ShardID(peer))
				expected[peer]++
			}
			for peer, expectedFloor := range expected {
				if floor, next := s.GetPayments().GetOutbox(quorum.ShardID(peer)); floor != expectedFloor || next != floor {
					t.Fatalf("seed %d: the link to shard %d has floor %d and next sequence %d, expected %d", seed, peer, floor, next, expectedFloor)
				}
			}
		}
	}
}

func resetAllLinks(s *kvtest.Shard, epoch command.LinkEpoch, shardCount uint32) {
	reset := command.LinkReset{Epoch: epoch}.BuildCommand()
	reset.ShardCount = shardCount
	s.GetPayments().ApplyLinkReset(&reset, 1, new(command.Result))
}
