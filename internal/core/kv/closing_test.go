package kv

import (
	"fmt"
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

// awaitOutcome executes request, delivers the transfers, and returns the answer that the leader would give.
func (c *testCluster) awaitOutcome(request command.Command) command.Result {
	result := c.execute(request)
	pending, relation := c.findShard(request.Key).GetPendingTransfer()
	if result.Refusal == command.RefusalTransferPending {
		answer := c.execute(c.buildCredit(pending))
		if result = c.settleTransfer(pending, answer); answer.Status == command.StatusOK {
			pending.FillResult(relation, &result)
		}
	}
	return result
}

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
					runWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
						c, hold := newTestCluster(t, 2, map[string]int64{"a": 100, "b": 0}), identify(buildTransfer("a", "b", 30, 5000))
						expected := first.expected[index]
						if first.isRefused {
							hold.Transfer.Destination, expected = []byte("missing"), "destination_not_found"
						}
						buildClosing := func(amount int64) command.Command {
							if amount == void {
								return deriveCommand(command.Void, hold, 0)
							}
							return deriveCommand(command.Capture, hold, amount)
						}
						if c.expectOutcome(hold, "applied"); first.isExpiry {
							c.advanceClock(5000)
						} else if c.execute(buildClosing(first.amount)); !isPending {
							c.deliverTransfers()
						}
						// The second attempt follows the hold's deadline, and a reload.
						for range 2 {
							if actual := describeOutcome(c.awaitOutcome(buildClosing(amount))); actual != expected {
								t.Fatalf("the answer is %s, expected %s", actual, expected)
							}
							c.expectValues("a", fmt.Sprint(100-first.expectedCredit), "b", fmt.Sprint(first.expectedCredit))
							c.advanceClock(5000)
							c.reloadShard(int(c.findShardID(hold.Key)) - 1)
						}
					})
				})
			}
		}
	}
}

// Until a leader has logged a Stamp, a replica of protocol version 2 may apply the same entries.
func TestWholeCaptureKeepsItsFingerprintBeforeVersion3(t *testing.T) {
	c, hold := &testCluster{t: t, shards: []*testShard{newTestShard()}}, withKey("hold", buildTransfer("a", "b", 30, 5000))
	c.putValue("a", "100")
	c.execute(hold)
	capture := deriveCommand(command.Capture, hold, 0)
	c.execute(capture)
	if actual, expected := c.listTransfers()[0].fingerprint, c.shards[0].digestRequest(&capture, 0).fingerprint|1; actual != expected {
		t.Fatalf("the fingerprint is %x, expected %x", actual, expected)
	}
	c.stampShards()
	c.expectOutcome(capture, "transfer_pending")
	c.deliverTransfers()
	c.expectOutcome(capture, "destination_not_found")
}

// A restore keeps no outcome of a request ID, and --ignore-future-request-ids leaves some above its fence.
func TestResentHoldDoesNotOpenAgainAfterARestore(t *testing.T) {
	for _, isVoided := range []bool{false, true} {
		c, hold := newTestCluster(t, 1, map[string]int64{"a": 100, "b": 0}), buildTransfer("a", "b", 30, 5000)
		hold.RequestID = command.NewRequestID()
		first, expectedBalance := c.expectOutcome(hold, "applied"), "70"
		if isVoided {
			c.expectOutcome(deriveCommand(command.Void, hold, 0), "applied")
			expectedBalance = "100"
		}
		c.shards[0].outcomes = outcomeTable{}
		assertResult(t, c.execute(hold), first)
		c.reloadShard(0)
		c.expectValues("a", expectedBalance)
	}
}

func TestClosingCancelsNoHoldThatARestoreLost(t *testing.T) {
	for _, kind := range []command.Kind{command.Capture, command.Void} {
		for _, firstSentMs := range []int64{0, testStartMs - 1} {
			c, hold := newTestCluster(t, 1, map[string]int64{"a": 100, "b": 0}), withKey("lost", buildTransfer("a", "b", 30, 5000))
			c.shards[0].restore, c.shards[0].idempotency.horizonMs = restoreState{1, true}, testStartMs
			closing := deriveCommand(kind, hold, 0)
			closing.FirstSentMs = firstSentMs
			c.expectOutcome(closing, "expired")
			c.expectOutcome(deriveCommand(command.Resolve, hold, 0), "expired")
			c.expectOutcome(hold, "applied")
			// first_sent_at is no argument of the closing, so a repeat may differ in it.
			for _, closing.FirstSentMs = range []int64{firstSentMs, testStartMs - 2} {
				if actual := describeOutcome(c.awaitOutcome(closing)); actual != "applied" {
					t.Fatalf("%v of the resent hold gave %s, expected applied", kind, actual)
				}
			}

			recent := withKey("recent", hold)
			closing = deriveCommand(kind, recent, 0)
			closing.FirstSentMs = testStartMs
			c.expectOutcome(closing, "hold_not_found")
			c.expectOutcome(recent, "canceled")
		}
	}
}

func TestResolveDoesNotTrustTheCancellationOfAForgottenHold(t *testing.T) {
	c, hold := newTestCluster(t, 1, map[string]int64{"a": 100, "b": 0}), withKey("paid", buildTransfer("a", "b", 30, 5000))
	capture, resolve := deriveCommand(command.Capture, hold, 0), deriveCommand(command.Resolve, hold, 0)
	c.expectOutcome(hold, "applied")
	c.awaitOutcome(capture)
	c.advanceClock(2 * testRetentionMs)
	c.expectOutcome(capture, "hold_not_found")
	c.reloadShard(0)
	resolve.FirstSentMs = testStartMs
	c.expectOutcome(resolve, "expired")
	resolve.FirstSentMs += c.clockMs
	c.expectOutcome(resolve, "canceled")
}

func TestClosingCancelsAnyMissingHoldBeforeVersion3(t *testing.T) {
	c, hold := &testCluster{t: t, shards: []*testShard{newTestShard()}}, withKey("lost", buildTransfer("a", "b", 30, 5000))
	c.shards[0].restore, c.shards[0].idempotency.horizonMs = restoreState{1, true}, testStartMs
	c.expectOutcome(deriveCommand(command.Void, hold, 0), "hold_not_found")
	c.expectOutcome(deriveCommand(command.Resolve, hold, 0), "canceled")
}
