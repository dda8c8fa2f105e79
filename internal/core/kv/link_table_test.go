package kv

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

func measureLiveHeap() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// useLink settles one transfer to peer.
func (s *testShard) useLink(peer quorum.ShardID) {
	s.transit.removeTransfer(s.transit.addTransfer(debit{Amount: 1}, peer))
	s.raiseFloor(peer)
}

func (s *testShard) resetAllLinks(epoch command.LinkEpoch, shardCount uint32) {
	reset := command.LinkReset{Epoch: epoch}.BuildCommand()
	reset.ShardCount = shardCount
	s.applyLinkReset(&reset, new(command.Result))
}

func TestUnusedLinksTakeNoMemory(t *testing.T) {
	const shardCount, limitBytes = 65_536, 256 << 10
	initialBytes, s := measureLiveHeap(), newTestShard()
	checkMemory := func(step string) {
		if grownBytes := measureLiveHeap() - initialBytes; grownBytes > limitBytes {
			t.Errorf("after %s the store takes %d KiB, expected at most %d", step, grownBytes>>10, limitBytes>>10)
		}
		runtime.KeepAlive(s)
	}
	s.useLink(shardCount)
	s.execute(command.Command{
		Kind: command.Credit, Key: []byte("a"),
		Credit: command.CreditArguments{Amount: 1, Delivery: command.Delivery{Peer: shardCount}},
	})
	checkMemory("a transfer and a credit")
	if s.Stats().OutcomeBytes == 0 {
		t.Error("Stats does not count the used links")
	}
	s.resetAllLinks(1, shardCount)
	checkMemory("a reset")
	s.reloadStore(t)
	checkMemory("a reload")
}

func TestSparseLinksHaveTheFloorsOfAnArray(t *testing.T) {
	const shardCount = 6
	for seed := range uint64(200) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newTestShard()
		var expected [shardCount + 2]uint64
		for range 30 {
			switch peer := 1 + random.Uint32N(shardCount); random.IntN(4) {
			case 0:
				epoch := command.LinkEpoch(random.IntN(5))
				s.resetAllLinks(epoch, peer)
				for index := range peer {
					expected[index+1] = max(expected[index+1], epoch.GetFirstSequence())
				}
			case 1:
				digest := s.computeDigest()
				if s.reloadStore(t); s.computeDigest() != digest {
					t.Fatalf("seed %d: a reload changed the digest", seed)
				}
			default:
				s.useLink(quorum.ShardID(peer))
				expected[peer]++
			}
			for peer, expectedFloor := range expected {
				if floor, next := s.GetOutbox(quorum.ShardID(peer)); floor != expectedFloor || next != floor {
					t.Fatalf("seed %d: the link to shard %d has floor %d and next sequence %d, expected %d", seed, peer, floor, next, expectedFloor)
				}
			}
		}
	}
}
