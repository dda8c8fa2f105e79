package server

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/storetest"
)

func generateShards(random *rand.Rand) *storetest.Cluster {
	const accountCount = 40
	c := storetest.NewCluster(2 + random.IntN(4))
	for index := range accountCount {
		c.PutValue(fmt.Sprint("account/", index), "1000")
		deletedKey := fmt.Append(nil, "deleted/", index)
		c.ApplyToShard(c.FindShard(deletedKey), command.Command{Kind: command.Import, Key: deletedKey, RequestID: command.BuildRequestID(int64(index)<<20, 0, 1)})
		c.ApplyWrite("", command.Command{Kind: command.Delete, Key: deletedKey, Condition: command.Condition{Overwrite: true}})
	}
	for range 200 {
		from, to := fmt.Sprint("account/", random.IntN(accountCount)), fmt.Sprint("account/", random.IntN(accountCount+5))
		switch step := random.IntN(4); {
		case from == to:
		case step == 0:
			c.ApplyWrite("", command.Command{
				Kind: command.Transfer, Key: []byte(from),
				Transfer: command.TransferArguments{Destination: []byte(to), Amount: 1, HoldTimeoutMs: 1000},
			})
		default:
			if sent := c.DebitTransfer("", from, to, 1); sent != nil && step == 1 {
				c.CreditTransfer(sent)
			} else if sent != nil && step == 2 {
				c.FinishTransfer(sent)
			}
		}
	}
	return c
}

// joinParts returns the concatenation of view's parts of maxBytes, and counts the parts that have each field.
func joinParts(t *testing.T, view *kv.View, maxBytes int) (*wqkvv1.ShardPart, map[protoreflect.Name]int) {
	joined, partCounts := &wqkvv1.ShardPart{}, map[protoreflect.Name]int{}
	writer := newPartWriter(1, view, func(part *wqkvv1.ShardPart) error {
		part = proto.CloneOf(part)
		for field, value := range part.ProtoReflect().Range {
			if partCounts[field.Name()]++; field.Kind() == protoreflect.BytesKind {
				part.ProtoReflect().Set(field, protoreflect.ValueOfBytes(append(joined.ProtoReflect().Get(field).Bytes(), value.Bytes()...)))
			}
		}
		proto.Merge(joined, part)
		return nil
	})
	writer.maxBytes = maxBytes
	if err := writer.writeView(&wqkvv1.ReadShardRequest{OutcomeAges: true, RequestOutcomesFromMs: 1}, true); err != nil {
		t.Fatal(err)
	}
	return joined, partCounts
}

func TestPartsOfAnySizeConcatenateToTheWholeShard(t *testing.T) {
	isSplit := map[protoreflect.Name]bool{}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		for _, store := range generateShards(random).Stores {
			view := store.OpenView()
			expected, _ := joinParts(t, view, math.MaxInt)
			for _, maxBytes := range []int{1, 1 + random.IntN(64), 1 + random.IntN(1024)} {
				actual, partCounts := joinParts(t, view, maxBytes)
				if !proto.Equal(actual, expected) {
					t.Fatalf("seed %d: parts of %d bytes concatenate to a message of %d bytes, expected an equal one of %d", seed, maxBytes, proto.Size(actual), proto.Size(expected))
				}
				for name, count := range partCounts {
					isSplit[name] = isSplit[name] || count > 1
				}
			}
			view.Release()
		}
	}
	for _, name := range []protoreflect.Name{"entries", "tombstones", "records", "links", "link_proofs", "transfers", "request_outcomes"} {
		if !isSplit[name] {
			t.Errorf("the field %s never crossed a part boundary", name)
		}
	}
}

func TestOnlyCallersThatReadImpliedLinksGetThem(t *testing.T) {
	const shardCount = 4
	c := storetest.NewCluster(shardCount)
	from, to := c.FindKey(1, "from"), c.FindKey(2, "to")
	c.PutValue(from, "100")
	c.FinishTransfer(c.DebitTransfer("", from, to, 1))
	reset := command.LinkReset{Epoch: 1}.BuildCommand()
	reset.ShardCount = shardCount
	c.ApplyToShard(1, reset)
	for readsImpliedLinks, expectedCount := range map[bool]int{false: shardCount, true: 0} {
		transits := make([]payment.ShardTransit, shardCount)
		for index, store := range c.Stores {
			view := store.OpenView()
			err := newPartWriter(1, view, func(part *wqkvv1.ShardPart) error {
				implied := payment.ImpliedLinks{Floor: part.ImpliedLinkFloor, ShardCount: quorum.ShardID(part.ImpliedLinkCount)}
				return transits[index].AppendPart(payment.ShardTransit{Links: part.Links, Proofs: part.LinkProofs, Implied: implied})
			}).writeView(&wqkvv1.ReadShardRequest{ReadsSecrets: true, ReadsImpliedLinks: readsImpliedLinks}, true)
			view.Release()
			if err != nil {
				t.Fatal(err)
			}
		}
		linkCount := 0
		for reader := codec.NewReader(transits[0].Links); reader.Len() > 0; linkCount++ {
			payment.ReadLink(&reader)
		}
		if _, err := kv.JoinTransfers(transits); err != nil || linkCount != expectedCount {
			t.Errorf("with reads_implied_links %v, shard 1 has %d links and the join fails with %v; expected %d and no error", readsImpliedLinks, linkCount, err, expectedCount)
		}
	}
}

func TestPartsHaveSuspensions(t *testing.T) {
	c := storetest.NewCluster(2)
	from, to := c.FindKey(1, "from"), c.FindKey(2, "to")
	c.PutValue(from, "100")
	c.FinishTransfer(c.DebitTransfer("", from, to, 1))
	readShard := func(index int, request *wqkvv1.ReadShardRequest) (last *wqkvv1.ShardPart, err error) {
		view := c.Stores[index].OpenView()
		defer view.Release()
		err = newPartWriter(1, view, func(part *wqkvv1.ShardPart) error {
			last = proto.CloneOf(part)
			return nil
		}).writeView(request, true)
		return last, err
	}
	sent := c.DebitTransfer("", from, to, 1)
	c.ApplyToShard(1, command.Command{Kind: command.Suspend, Value: command.AppendSuspension(nil, command.Delivery{Peer: 2, Sequence: sent.Sequence}, command.SuspensionUndelivered)})
	part, err := readShard(0, &wqkvv1.ReadShardRequest{ReadsSuspensions: true})
	if !slices.Equal(part.GetSuspensions(), []byte{byte(command.SuspensionUndelivered)}) {
		t.Errorf("the suspensions are %v with error %v, expected one undelivered transfer", part.GetSuspensions(), err)
	}
}

func TestPartsHaveEachUnacknowledgedWriteOffOnce(t *testing.T) {
	c := storetest.NewCluster(2)
	from, to := c.FindKey(1, "from"), c.FindKey(2, "to")
	c.PutValue(from, "100")
	var doubted []command.Delivery
	for index := range 3 {
		doubted = append(doubted, command.Delivery{Peer: 2, Sequence: c.DebitTransfer("", from, to, int64(index+1)).Sequence})
	}
	for _, delivery := range doubted {
		c.ApplyToShard(1, command.Command{Kind: command.Suspend, Value: command.AppendSuspension(nil, delivery, command.SuspensionInDoubt)})
	}
	c.ApplyToShard(1, command.LinkReset{Epoch: 1, WriteOffs: doubted, KeepsWriteOffs: true, Acknowledged: doubted[:1]}.BuildCommand())
	view := c.Stores[0].OpenView()
	defer view.Release()
	joined, _ := joinParts(t, view, 1)
	expected := []*wqkvv1.InDoubtTransfer{{From: from, To: to, Amount: 2}, {From: from, To: to, Amount: 3}}
	if !proto.Equal(&wqkvv1.ShardPart{WrittenOff: joined.WrittenOff}, &wqkvv1.ShardPart{WrittenOff: expected}) {
		t.Errorf("the parts have the write-offs %v, expected %v", joined.WrittenOff, expected)
	}
}
