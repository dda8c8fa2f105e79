package ledger_test

import (
	"slices"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// passRetention makes every shard forget the outcomes that it has recorded so far.
func passRetention(c *kvtest.Cluster) {
	for range 4 {
		c.AdvanceClock(kvtest.LifetimeMs)
	}
}

// The payee's shard is down for longer than idempotency_retention, so the caller has learned only that its payment is pending.
func TestRetentionStartsWhenPendingPaymentFinishes(t *testing.T) {
	c := startCluster(t)
	payment := kvtest.BuildPayment("a", 0, leg("alice", "shop", 10))
	payment.FirstSentMs = kvtest.StartMs
	c.ExpectOutcome(collectVotes(t, c, payment, false), "applied")
	passRetention(c)
	c.FinishDecisions(true)
	reloadShards(c)
	c.ExpectOutcome(payment.BuildResolve(), "applied")
	c.ExpectPayment(payment, "applied")
	passRetention(c)
	c.ExpectOutcome(payment.BuildResolve(), "expired")
	c.ExpectValues("alice", "90", "shop", "10")
}

func TestRetentionStartsWhenPendingCaptureFinishes(t *testing.T) {
	c, hold := openHold(t)
	capture := buildCapture(t, hold)
	c.ExpectOutcome(collectVotes(t, c, capture, false), "applied")
	passRetention(c)
	c.FinishDecisions(true)
	c.ExpectPayment(capture, "applied")
	c.ExpectPayment(kvtest.DeriveCommand(command.Void, hold, 0), "hold_captured")
	c.ExpectPayment(hold, "invalid_argument")
	hold.FirstSentMs = kvtest.StartMs + c.ClockMs // no horizon refuses this time, so only the closing's record does
	c.ExpectPayment(hold, "expired")
	c.ExpectValues("alice", "48", "bob", "80", "shop", "70", "fees", "2")
}

// An opening's record without that of its closing would make the hold look like an applied payment.
func TestLateSettlementOfOpeningDoesNotOutlastClosing(t *testing.T) {
	c, hold := startCluster(t), buildHold("a")
	hold.FirstSentMs = kvtest.StartMs
	c.ExpectOutcome(collectVotes(t, c, hold, false), "applied")
	void := kvtest.DeriveCommand(command.Void, hold, 0)
	c.ExpectOutcome(void, "applied")
	for _, finish := range slices.Repeat(c.ListFinishes(), 2) {
		c.Execute(finish)
	}
	first := c.FindShard(hold.Key)
	closing := first.GetPayments().FindAwaitedDecision(&void, command.HashKey(void.Key))
	first.Execute(command.Command{Kind: command.SettleDecisions, Value: command.SettledDecision{AttemptID: closing.ID}.AppendTo([]byte{0})})
	passRetention(c)
	expectExpiredState := func() {
		t.Helper()
		resolve := hold.BuildResolve()
		if answer, _ := first.GetPayments().FindWriteState(&resolve, first.CheckWrite(resolve)); answer.State != command.StateExpired {
			t.Errorf("the voided hold has the state %v, expected %v", answer.State, command.StateExpired)
		}
	}
	expectExpiredState() // the decision of the opening has a copy of its outcome
	c.FinishDecisions(true)
	expectReturned(t, c)
	expectExpiredState()
	if count := first.GetOutcomes().CountRetainedOutcomes(); count != 0 {
		t.Errorf("the shard has %d retained outcomes, expected the opening's to stay expired", count)
	}
}
