package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// TestMalformedStepsLeaveLoadableState requires that no entry stops a replica, or gives a checkpoint that it cannot read.
func TestMalformedStepsLeaveLoadableState(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		c, hold := openHold(t)
		payment := kvtest.BuildPayment("b", 0, leg("alice", "plain", 1), leg("bob", "shop", 2))
		_, entries, _ := c.ListPrepares(payment)
		entries = append(entries, collectVotes(t, c, buildHold("c"), false), collectVotes(t, c, buildCapture(t, hold, 1, 2, 0), false))
		c.Execute(collectVotes(t, c, payment, false))
		entries = append(entries, c.ListFinishes()...)
		entries = append(entries, kvtest.WithKey("d", command.CreateAccountArguments{Asset: "USD"}.BuildCommand([]byte("new"))))
		for range 20 {
			entry := entries[random.IntN(len(entries))]
			changed := &entry.Value
			if len(entry.Votes) > 0 && random.IntN(2) == 0 {
				changed = &entry.Votes
			}
			*changed = slices.Clone(*changed)
			(*changed)[random.IntN(len(*changed))] = byte(random.Uint32())
			c.Execute(entry)
		}
		reloadShards(c)
		c.FinishDecisions(false)
		c.AdvanceClock(2000)
		reloadShards(c)
	}
}

func TestStepsAllocateNothing(t *testing.T) {
	c := startCluster(t)
	shard, keyHash := c.FindShard([]byte("shop")), command.HashKey([]byte("shop"))
	prepare := command.Command{Kind: command.Prepare, Key: []byte("shop"), Value: new(command.PrepareArguments{AttemptID: 1, Amount: 1}).AppendTo(nil)}
	version := c.Execute(prepare).Version
	change := command.PostingChange{AttemptID: 1, Version: version, Step: command.FinishPost, Amount: 1}
	finish := command.Command{Kind: command.Finish, Key: prepare.Key, Value: command.AppendFinish(nil, 0, &change, nil)}
	entries := [][]byte{finish.AppendTo(nil), prepare.AppendTo(nil)}
	var result command.Result
	// One index gives every posting the version that the Finish names.
	count := testing.AllocsPerRun(99, func() {
		for _, entry := range entries {
			shard.Apply(shard.Index, entry, keyHash, &result)
		}
	})
	c.ExpectValues("shop", "100")
	if count != 0 {
		t.Fatalf("a prepare and its finish made %v allocations, expected 0", count)
	}
}
