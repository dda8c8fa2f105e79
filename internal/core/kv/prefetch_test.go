package kv_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/secret"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// expectEqualApplier applies log to one new store entry by entry, and to another in batches of random sizes.
func expectEqualApplier(t *testing.T, random *rand.Rand, log [][]byte) (single *kv.Store) {
	t.Helper()
	single = kvtest.NewShard().Store
	batched := kvtest.NewShard().Store
	var applier kv.Applier
	for offset, entry := range log {
		single.Apply(uint64(offset+1), entry, command.HashEncodedKey(entry), new(command.Result))
		applier.AddEntry(batched, uint64(offset+1), entry, command.HashEncodedKey(entry))
		if random != nil && random.IntN(40) == 0 {
			applier.Flush()
		}
	}
	applier.Flush()
	if kvtest.ComputeStoreDigest(batched) != kvtest.ComputeStoreDigest(single) {
		t.Fatalf("the batches gave %+v, and the digest differs from that of %+v", batched.Stats(), single.Stats())
	}
	return single
}

func drawEntry(random *rand.Rand) []byte {
	const shardCount = 5
	key := fmt.Sprint("account/", random.IntN(20))
	delivery := command.Delivery{Peer: quorum.ShardID(random.IntN(shardCount + 2)), Sequence: random.Uint64N(12)}
	var request command.Command
	switch random.IntN(8) {
	case 0, 1:
		request = kvtest.BuildAdd(key, 5)
		request.Add.Create = true
	case 2, 3, 4:
		request = kvtest.BuildTransfer(key, fmt.Sprint("to/", random.IntN(20)), 1, 0)
	case 5:
		request = command.Command{Kind: command.Credit, Key: []byte(key), Credit: command.CreditArguments{Amount: 1, Delivery: delivery}}
	case 6:
		request.Kind = command.Settle
		for range random.IntN(70) {
			delivery = command.Delivery{Peer: quorum.ShardID(random.IntN(shardCount + 2)), Sequence: random.Uint64N(40)}
			request.Value = command.AppendSettlement(request.Value, delivery)
		}
	default:
		return []byte{byte(random.Uint32()), 1, byte(random.Uint32())}
	}
	// Some identities repeat, also within a batch.
	request.RequestID = command.BuildRequestID(kvtest.StartMs, 0, random.Uint64N(100))
	if request.Kind.IsWrite() && random.IntN(2) == 0 {
		request = kvtest.WithKey(fmt.Sprint(random.IntN(20)), request)
	}
	return request.AppendForCluster(nil, shardCount)
}

func TestBatchesGiveTheStateOfSingleEntries(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		var log [][]byte
		for range 1000 {
			log = append(log, drawEntry(random))
		}
		stats := expectEqualApplier(t, random, log).Stats()
		if stats.OutcomeCount == 0 || stats.Payments.IdempotencyCount == 0 || stats.Payments.TransitCount == 0 {
			t.Fatalf("seed %d: the log gave %+v, expected both kinds of outcomes and a transfer in transit", seed, stats)
		}
	}
}

func TestBatchUsesSecretThatItsOwnEntrySets(t *testing.T) {
	add := kvtest.BuildAdd("account", 5)
	add.Add.Create = true
	var log [][]byte
	for _, request := range []command.Command{
		command.RestoreArguments{BackupID: 1, Step: command.RestoreBegin}.BuildCommand(),
		command.RestoreArguments{BackupID: 1, Step: command.RestoreFinish}.BuildCommand(),
		secret.Range{LastHash: math.MaxUint64, Secret: secret.Secret{7}}.BuildCommand(),
		kvtest.WithKey("order", add),
	} {
		log = append(log, request.AppendForCluster(nil, 1))
	}
	stats := expectEqualApplier(t, nil, log).Stats()
	if stats.Payments.IdempotencyCount != 1 {
		t.Errorf("the store has %d outcomes, expected that of the Add", stats.Payments.IdempotencyCount)
	}
}
