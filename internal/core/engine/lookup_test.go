package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func (c *paymentCluster) submitLookup(id quorum.NodeID, write command.Command) *scripted.Request {
	return c.submitByKey(id, write.BuildLookup())
}

func (c *paymentCluster) expectAnswer(started *scripted.Request, expected command.WriteState) command.LookupAnswer {
	c.T.Helper()
	result := c.ExpectStatus(started, command.StatusOK)
	answer := result.GetLookupAnswer()
	if answer.State != expected {
		c.T.Fatalf("the lookup has the answer %v %+v, expected %v", answer.State, answer, expected)
	}
	return answer
}

// expectState asks the leader and a follower.
func (c *paymentCluster) expectState(write command.Command, expected command.WriteState) command.LookupAnswer {
	c.T.Helper()
	c.Advance(settleDelay)
	c.expectAnswer(c.submitLookup(1, write), expected)
	return c.expectAnswer(c.submitLookup(3, write), expected)
}

func TestLookupReportsEachStateFromMemoryAndFromFiles(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*engine.Options){"memory": func(*engine.Options) {}, "files": freezeEachRecord} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startPaymentClusterAt(t, protocol.Version5, configure)
			execute := func(write command.Command) command.Result { return c.WaitForResult(c.submitByKey(1, write)) }
			deliver := func(write command.Command) {
				started := c.submitByKey(1, write)
				c.completeNextCredit()
				c.WaitForResult(started)
			}

			increment := c.buildKeyedIncrement("increment")
			c.expectState(increment, command.StateNotFound)
			first := execute(increment)
			answer := c.expectState(increment, command.StateApplied)
			if first.Status != command.StatusOK || answer.Version != first.Version || answer.Balance != first.Balance {
				t.Fatalf("the answer is %+v after the result %+v, expected the same applied write", answer, first)
			}

			overdraft := c.buildPayment(command.Transfer, "overdraft")
			overdraft.Transfer.Amount = 1000
			execute(overdraft)
			if reason := c.expectState(overdraft, command.StateRejected).Reason; reason != command.ReasonBelowMinBalance {
				t.Fatalf("the reason is %v, expected below_min_balance", reason)
			}

			canceled := c.buildKeyedIncrement("canceled")
			execute(canceled.BuildResolve())
			c.expectState(canceled, command.StateCanceled)

			voided := c.buildHold("voided", time.Hour)
			expiresAtMs := execute(voided).ExpiresAtMs
			if actual := c.expectState(voided, command.StateHeld).ExpiresAtMs; actual != expiresAtMs || actual == 0 {
				t.Fatalf("expires_at is %d, expected %d", actual, expiresAtMs)
			}
			execute(c.buildPayment(command.Void, "voided"))
			c.expectState(voided, command.StateVoided)

			expired := c.buildHold("expired", 100*time.Millisecond)
			execute(expired)
			c.Advance(2 * time.Second)
			c.expectState(expired, command.StateHoldExpired)

			refused := c.buildHold("refused", time.Hour)
			refused.Transfer.Destination = c.findKey("missing", destinationShard)
			execute(refused)
			deliver(c.buildPayment(command.Capture, "refused"))
			if reason := c.expectState(refused, command.StateVoided).Reason; reason != command.ReasonDestinationNotFound {
				t.Fatalf("the reason is %v, expected destination_not_found", reason)
			}

			captured := c.buildHold("captured", time.Hour)
			execute(captured)
			deliver(c.buildPayment(command.Capture, "captured"))
			c.expectState(captured, command.StateCaptured)
			if name == "files" && c.nodes[3].engine.GetStatus().Lookups.DiskReads == 0 {
				t.Fatal("the follower has read no file")
			}
		})
	}
}

func TestLookupLogsNothing(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version5)
	increment := c.buildKeyedIncrement("a")
	logEnd := c.getLogEnd(1)
	c.expectAnswer(c.submitLookup(1, increment), command.StateNotFound)
	if c.getLogEnd(1) != logEnd {
		t.Fatalf("the log ends at %d, expected %d", c.getLogEnd(1), logEnd)
	}
	c.ExpectStatus(c.submitByKey(1, increment), command.StatusOK)
}

func TestLookupTellsNotFoundFromExpired(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version5)
	keyed := c.buildDatedIncrement("old")
	unkeyed := c.buildAddToSource(1)
	for _, write := range []command.Command{keyed, unkeyed} {
		c.ExpectStatus(c.submitByKey(1, write), command.StatusOK)
		c.expectState(write, command.StateApplied)
	}
	c.waitForIdempotencyExpiry()
	c.expectState(keyed, command.StateExpired)
	c.expectState(unkeyed, command.StateExpired)
	c.expectState(c.buildAddToSource(1), command.StateNotFound)
	recent := c.buildDatedIncrement("recent")
	c.expectState(recent, command.StateNotFound)
	recent.FirstSentMs = 0
	c.expectState(recent, command.StateExpired)
}

func TestLookupAtAnIsolatedReplicaIsRefused(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version5)
	c.Partition(3)
	increment := c.buildKeyedIncrement("a")
	c.ExpectStatus(c.submitByKey(1, increment), command.StatusOK)
	if result := c.WaitForResult(c.submitLookup(3, increment)); result.Status.IsDefinite() {
		t.Fatalf("the isolated replica answered %v", result.GetLookupAnswer().State)
	}
}

func TestLookupOfAnAcknowledgedTransferIsNotPending(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version5)
	transfer := c.buildPayment(command.Transfer, "a")
	started := c.submitByKey(1, transfer)
	credit := c.takeCredit()
	c.expectAnswer(c.submitLookup(1, transfer), command.StatePending)
	// The follower cannot tell this state from the one after the acknowledgement.
	if result := c.ExpectStatus(c.submitLookup(3, transfer), command.StatusRedirect); result.Leader != 1 {
		t.Fatalf("the follower redirects to node %d, expected the leader", result.Leader)
	}
	waiting := c.submitLookup(1, transfer)
	answer := c.deliverCredit(credit)
	// Without its followers the leader cannot log the settlement.
	c.Partition(1)
	credit.complete(answer)
	c.ExpectStatus(started, command.StatusOK)
	if balance := c.expectAnswer(waiting, command.StateApplied).Balance; balance != 70 {
		t.Fatalf("the balance is %d, expected 70", balance)
	}
}

func TestWaitingLookupSeesTheRefund(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version5)
	transfer := c.buildPayment(command.Transfer, "a")
	transfer.Transfer.Destination = c.findKey("missing", destinationShard)
	c.submitByKey(1, transfer)
	credit := c.takeCredit()
	waiting := c.submitLookup(1, transfer)
	credit.complete(c.deliverCredit(credit))
	if reason := c.expectAnswer(waiting, command.StateRejected).Reason; reason != command.ReasonDestinationNotFound {
		t.Fatalf("the reason is %v, expected destination_not_found", reason)
	}
}

func TestLookupNeverSkipsAnUnreadableFile(t *testing.T) {
	t.Parallel()
	c := startCheckCluster(t)
	write := c.archiveIncrement("a")
	c.stallRepairs(allNodes...)
	c.damageRecords(write.file, 1, 2, 3, 4)
	c.expectAnswer(c.submitLookup(3, write.Command), command.StateApplied)
	c.damageRecords(write.file, 5)
	c.expectRefusal(c.submitLookup(3, write.Command), command.StatusUnavailable, command.RefusalArchiveUnreadable)
}
