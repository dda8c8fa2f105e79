package ledger_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestDeferredCreditDoesNotChangeStateOfPayeesHold(t *testing.T) {
	c := startCluster(t)
	hold := kvtest.WithKey("order", kvtest.BuildTransfer("plain", "shop", 5, 60_000))
	c.ExpectOutcome(hold, "applied")
	c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
	voted := collectVotes(t, c, kvtest.BuildPayment("order", 0, leg("bob", "plain", 10)), false)
	c.PutValue("plain", "text")
	c.ExpectPayment(voted, "applied")

	expectVoidedState := func() {
		t.Helper()
		shard, resolve := c.FindShard(hold.Key), hold.BuildResolve()
		answer, _ := shard.GetPayments().FindWriteState(&resolve, shard.CheckWrite(resolve))
		holdCount := shard.Stats().Payments.HoldCount
		if answer.State != command.StateVoided || holdCount != 1 {
			t.Fatalf("the state is %v with %d deferred amounts, expected %v with 1", answer.State, holdCount, command.StateVoided)
		}
	}
	expectVoidedState()
	c.AdvanceClock(1)
	c.AdvanceClock(20_000) // the credit is tried again
	expectVoidedState()
	c.RestoreInto(2)
	expectVoidedState()
}
