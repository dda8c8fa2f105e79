package payment_test

import (
	"fmt"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestEveryPairOfClosingsMatchesTheMoney(t *testing.T) {
	const void = -1
	amounts := [...]int64{0, 30, 20, 10, void}
	for _, first := range []struct {
		name   string
		amount int64
		// isRefused means that `to` is missing.
		isRefused, isExpiry bool
		// expected has the answer to each of amounts.
		expected       [len(amounts)]string
		expectedCredit int64
	}{
		{name: "whole", expected: [...]string{"applied", "applied", "reused", "reused", "hold_captured"}, expectedCredit: 30},
		{name: "whole with amount", amount: 30, expected: [...]string{"applied", "applied", "reused", "reused", "hold_captured"}, expectedCredit: 30},
		{name: "partial", amount: 20, expected: [...]string{"reused", "reused", "applied", "reused", "hold_captured"}, expectedCredit: 20},
		{name: "refused whole", isRefused: true},
		{name: "refused partial", amount: 20, isRefused: true},
		{name: "void", amount: void, expected: [...]string{"hold_voided", "hold_voided", "hold_voided", "hold_voided", "applied"}},
		{name: "expiry", isExpiry: true, expected: [...]string{"hold_expired", "hold_expired", "hold_expired", "hold_expired", "hold_expired"}},
	} {
		for index, amount := range amounts {
			for _, isPending := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/then %d/pending %t", first.name, amount, isPending), func(t *testing.T) {
					kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
						c, hold := kvtest.NewCluster(t, 2, map[string]int64{"a": 100, "b": 0}), identify(kvtest.BuildTransfer("a", "b", 30, 5000))
						expected := first.expected[index]
						if first.isRefused {
							hold.Transfer.Destination, expected = []byte("missing"), "destination_not_found"
						}
						buildClosing := func(amount int64) command.Command {
							if amount == void {
								return kvtest.DeriveCommand(command.Void, hold, 0)
							}
							return kvtest.DeriveCommand(command.Capture, hold, amount)
						}
						if c.ExpectOutcome(hold, "applied"); first.isExpiry {
							c.AdvanceClock(5000)
						} else if c.Execute(buildClosing(first.amount)); !isPending {
							c.DeliverTransfers()
						}
						// The second attempt follows the hold's deadline, and a reload.
						for range 2 {
							if actual := kvtest.DescribeOutcome(c.AwaitOutcome(buildClosing(amount))); actual != expected {
								t.Fatalf("the answer is %s, expected %s", actual, expected)
							}
							c.ExpectValues("a", fmt.Sprint(100-first.expectedCredit), "b", fmt.Sprint(first.expectedCredit))
							c.AdvanceClock(5000)
							c.ReloadShard(int(c.FindShardID(hold.Key)) - 1)
						}
					})
				})
			}
		}
	}
}

// Until a leader has logged a Stamp, a replica of protocol version 2 may apply the same entries.
func TestWholeCaptureKeepsItsFingerprintBeforeVersion3(t *testing.T) {
	c, hold := &kvtest.Cluster{T: t, Shards: []*kvtest.Shard{kvtest.NewLegacyShard()}}, kvtest.WithKey("hold", kvtest.BuildTransfer("a", "b", 30, 5000))
	c.PutValue("a", "100")
	c.Execute(hold)
	capture := kvtest.DeriveCommand(command.Capture, hold, 0)
	c.Execute(capture)
	if actual, expected := c.ListTransfers()[0].Fingerprint, c.Shards[0].GetOutcomes().DigestRequest(&capture, 0).Fingerprint|1; actual != expected {
		t.Fatalf("the fingerprint is %x, expected %x", actual, expected)
	}
	c.StampShards()
	c.ExpectOutcome(capture, "transfer_pending")
	c.DeliverTransfers()
	c.ExpectOutcome(capture, "destination_not_found")
}

// A restore keeps no outcome of a request ID, and --ignore-future-request-ids leaves some above its fence.
func TestResentHoldDoesNotOpenAgainAfterARestore(t *testing.T) {
	for _, isVoided := range []bool{false, true} {
		c, hold := kvtest.NewCluster(t, 1, map[string]int64{"a": 100, "b": 0}), kvtest.BuildTransfer("a", "b", 30, 5000)
		hold.RequestID = command.NewRequestID()
		first, expectedBalance := c.ExpectOutcome(hold, "applied"), "70"
		if isVoided {
			c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
			expectedBalance = "100"
		}
		c.Shards[0].DropRequestOutcomes(t)
		kvtest.AssertResult(t, c.Execute(hold), first)
		c.ReloadShard(0)
		c.ExpectValues("a", expectedBalance)
	}
}

func TestClosingCancelsNoHoldThatARestoreLost(t *testing.T) {
	for _, kind := range []command.Kind{command.Capture, command.Void} {
		for _, firstSentMs := range []int64{0, kvtest.StartMs - 1} {
			c, hold := kvtest.NewCluster(t, 1, map[string]int64{"a": 100, "b": 0}), kvtest.WithKey("lost", kvtest.BuildTransfer("a", "b", 30, 5000))
			c.Shards[0].MarkRestored(t, kvtest.StartMs)
			closing := kvtest.DeriveCommand(kind, hold, 0)
			closing.FirstSentMs = firstSentMs
			c.ExpectOutcome(closing, "expired")
			if kvtest.GetTestVersion(t) < protocol.Version6 { // from then on, this answer gives the hold up
				c.ExpectOutcome(kvtest.DeriveCommand(command.Resolve, hold, 0), "expired")
			}
			c.ExpectOutcome(hold, "applied")
			// first_sent_at is no argument of the closing, so a repeat may differ in it.
			for _, closing.FirstSentMs = range []int64{firstSentMs, kvtest.StartMs - 2} {
				if actual := kvtest.DescribeOutcome(c.AwaitOutcome(closing)); actual != "applied" {
					t.Fatalf("%v of the resent hold gave %s, expected applied", kind, actual)
				}
			}

			recent := kvtest.WithKey("recent", hold)
			closing = kvtest.DeriveCommand(kind, recent, 0)
			closing.FirstSentMs = kvtest.StartMs
			c.ExpectOutcome(closing, "hold_not_found")
			c.ExpectOutcome(recent, "canceled")
		}
	}
}

func TestResolveDoesNotTrustTheCancellationOfAForgottenHold(t *testing.T) {
	c := kvtest.NewLegacyCluster(t, 1, map[string]int64{"a": 100, "b": 0})
	c.SetSecrets()
	hold := kvtest.WithKey("paid", kvtest.BuildTransfer("a", "b", 30, 5000))
	capture, resolve := kvtest.DeriveCommand(command.Capture, hold, 0), kvtest.DeriveCommand(command.Resolve, hold, 0)
	c.ExpectOutcome(hold, "applied")
	c.AwaitOutcome(capture)
	c.AdvanceClock(2 * kvtest.RetentionMs)
	c.ExpectOutcome(capture, "hold_not_found")
	c.Shards[0].Execute(kvtest.BuildSetVersion())
	c.ReloadShard(0)
	c.ExpectOutcome(capture, "expired")
	resolve.FirstSentMs = kvtest.StartMs
	c.ExpectOutcome(resolve, "expired")
	resolve.FirstSentMs += c.ClockMs
	c.ExpectOutcome(resolve, "canceled")
}

func TestClosingCancelsAnyMissingHoldBeforeVersion3(t *testing.T) {
	c, hold := &kvtest.Cluster{T: t, Shards: []*kvtest.Shard{kvtest.NewLegacyShard()}}, kvtest.WithKey("lost", kvtest.BuildTransfer("a", "b", 30, 5000))
	c.Shards[0].MarkRestored(t, kvtest.StartMs)
	c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "hold_not_found")
	c.ExpectOutcome(kvtest.DeriveCommand(command.Resolve, hold, 0), "canceled")
}
