package payment_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/stateformat"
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
	view := s.OpenView()
	defer view.Release()
	checkMemory("a view")
	if sizeBytes := len(kvtest.EncodeView(t, view)); sizeBytes > 1024 {
		t.Errorf("the checkpoint has %d bytes, expected at most 1024", sizeBytes)
	}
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

// The replica that never reloads has other listed outboxes. Below version 6 a checkpoint has every link.
func TestImpliedLinksAreEqualOnAllReplicas(t *testing.T) {
	const shardCount = 6
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		running, reloaded, legacy := kvtest.NewShard(), kvtest.NewShard(), kvtest.NewLegacyShard()
		for range 30 {
			peer := 1 + random.Uint32N(shardCount)
			isReset, epoch := random.IntN(3) == 0, command.LinkEpoch(random.IntN(5))
			for _, s := range []*kvtest.Shard{running, reloaded, legacy} {
				if isReset {
					resetAllLinks(s, epoch, peer)
				} else {
					s.GetPayments().UseLink(quorum.ShardID(peer))
				}
			}
			reloaded.ReloadStore(t)
			legacy.ReloadStore(t)
			if running.ComputeDigest() != reloaded.ComputeDigest() {
				t.Fatalf("seed %d: the replicas have different digests", seed)
			}
			var expected []payment.Link
			for destination := range quorum.ShardID(shardCount + 1) {
				floor, next := running.GetPayments().GetOutbox(destination)
				if next > 0 {
					expected = append(expected, payment.Link{Peer: destination, OutboxFloor: floor, OutboxNext: next})
				}
			}
			for _, s := range []*kvtest.Shard{running, legacy} {
				view := s.GetPayments().OpenView()
				if actual := slices.Collect(view.IterateAllLinks); !reflect.DeepEqual(actual, expected) {
					t.Fatalf("seed %d: the links are %+v, expected %+v", seed, actual, expected)
				}
			}
		}
		view := legacy.GetPayments().OpenView()
		view.YieldTransit(func(tag stateformat.SectionTag, _ []byte) bool {
			if tag == stateformat.ImpliedLinksSection {
				t.Fatalf("seed %d: a shard below version 6 has section %d", seed, tag)
			}
			return true
		})
	}
}

func TestLinkThatMissesResetKeepsOthersImplied(t *testing.T) {
	c := kvtest.NewCluster(t, 8, nil)
	from := c.FindKeyInShard(5)
	c.PutValue(from, "100")
	for _, destination := range []quorum.ShardID{1, 8} {
		c.Execute(kvtest.WithKey(fmt.Sprint(destination), kvtest.BuildTransfer(from, c.FindKeyInShard(destination), 1, 0)))
	}
	source := c.Shards[4]
	resetAllLinks(source, 1, 8)
	c.DeliverTransfers()
	digest := source.ComputeDigest()
	source.ReloadStore(t)
	view := source.GetPayments().OpenView()
	links := view.GetLinks()
	if len(links) != 2 || links[0].OutboxNext != 1 || links[1].OutboxNext != 1 || source.ComputeDigest() != digest {
		t.Errorf("the listed links are %+v, expected the two of epoch 0, and the digest from before the reload", links)
	}
}

func resetAllLinks(s *kvtest.Shard, epoch command.LinkEpoch, shardCount uint32) {
	reset := command.LinkReset{Epoch: epoch}.BuildCommand()
	reset.ShardCount = shardCount
	s.GetPayments().ApplyLinkReset(&reset, 1, new(command.Result))
}
