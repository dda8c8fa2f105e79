package engine_test

// No Lookup has a state that is earlier than an answer that some caller has.

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// electNextLeader leaves node 1 cut off, so that it commits nothing more.
func (c *paymentCluster) electNextLeader() quorum.NodeID {
	c.Submit(2, c.BuildPut("wake"))
	return c.WaitForLeader(2, 3, 4, 5)
}

func TestNextLeaderDoesNotReportAcknowledgedTransferAsPending(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	transfer := c.buildPayment(command.Transfer, "a")
	started := c.submitByKey(1, transfer)
	credit := c.takeCredit()
	answer := c.deliverCredit(credit)
	c.Partition(1)
	credit.complete(answer)
	c.ExpectStatus(started, command.StatusOK)

	leader := c.electNextLeader()
	resent := c.takeCredit()
	c.ExpectStatus(c.submitLookup(leader, transfer), command.StatusUnavailable)
	resent.complete(answer)
	c.expectAnswer(c.submitLookup(leader, transfer), command.StateApplied)

	own := c.buildPayment(command.Transfer, "b")
	c.submitByKey(leader, own)
	c.takeCredit()
	c.expectAnswer(c.submitLookup(leader, own), command.StatePending)
}

func TestNextLeaderDoesNotReportAcknowledgedDecisionAsPending(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	payment := c.buildPayment(command.Transfer, "a")
	started := c.submitByKey(1, payment)
	c.passStep(command.Prepare, destinationLeader)
	finish := c.takeStep(command.Finish)
	answer := c.deliverStep(destinationLeader, finish)
	c.Partition(1)
	finish.complete(answer)
	c.ExpectStatus(started, command.StatusOK)

	leader := c.electNextLeader()
	resent := c.takeStep(command.Finish)
	c.ExpectStatus(c.submitLookup(leader, payment), command.StatusUnavailable)
	resent.complete(answer)
	c.expectAnswer(c.submitLookup(leader, payment), command.StateApplied)
}

// Until the new leader has committed an entry, a read quorum can pass the barrier of the old one, which would answer pending.
func TestLeaderReportsNoCreditBeforeItsFirstCommit(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	transfer := c.buildPayment(command.Transfer, "a")
	c.submitByKey(1, transfer)
	answer := c.deliverCredit(c.takeCredit())
	c.Advance(settleDelay)
	c.Partition(1)
	c.Submit(2, c.BuildPut("wake"))
	var leader quorum.NodeID
	c.WaitUntil("another node is elected", func() bool {
		for _, id := range allNodes[1:] {
			if c.nodes[id].engine.InspectReplica(sourceShard).IsLeader() {
				leader = id
			}
		}
		return leader != 0
	})
	c.setDiskStalls(true)
	c.takeCredit().complete(answer)
	refusal := c.ExpectStatus(c.submitLookup(leader, transfer), command.StatusUnavailable).Refusal
	if refusal != command.RefusalLeaderChanged {
		t.Fatalf("the refusal is %v, expected %v", refusal, command.RefusalLeaderChanged)
	}
	c.setDiskStalls(false)
	c.Advance(settleDelay)
	c.expectAnswer(c.submitLookup(c.WaitForLeader(2, 3, 4, 5), transfer), command.StateApplied)
}

func TestVoidedHoldIsNotPendingForItsOpening(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	hold := c.buildHold("a", time.Hour)
	payee := c.findKey("payee", destinationShard)
	if err := hold.SetLegs([]command.Leg{{From: c.from, To: payee, Amount: 1}, {From: c.to, To: payee, Amount: 1}}); err != nil {
		t.Fatal(err)
	}
	c.submitByKey(1, hold)
	c.passStep(command.Prepare, destinationLeader)
	c.deliverStep(destinationLeader, c.takeStep(command.Finish)) // its answer is delayed
	void := c.submitByKey(1, c.buildPayment(command.Void, "a"))
	c.passStep(command.Finish, destinationLeader)
	c.ExpectStatus(void, command.StatusOK)
	c.Advance(settleDelay)
	c.expectAnswer(c.submitLookup(1, hold), command.StateVoided)
}

func (c *paymentCluster) overwriteSource(value string) {
	put := c.BuildPut(value)
	put.Key = c.from
	c.ExpectStatus(c.submitByKey(1, put), command.StatusOK)
}

func TestLookupHasNoFinalStateWhileRefundIsDeferred(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Latest)
	returned, voided, expired := c.buildHold("returned", time.Hour), c.buildHold("voided", time.Hour), c.buildHold("expired", time.Second)
	c.ExpectStatus(c.submitByKey(1, returned), command.StatusOK)
	c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Void, "returned")), command.StatusOK)
	c.ExpectStatus(c.submitByKey(1, voided), command.StatusOK)
	c.ExpectStatus(c.submitByKey(1, expired), command.StatusOK)
	refused := c.buildPayment(command.Transfer, "refused")
	refused.Transfer.Destination = c.findKey("missing", destinationShard)
	started := c.submitByKey(1, refused)
	credit := c.takeCredit()

	c.overwriteSource("text")
	credit.complete(c.deliverCredit(credit))
	c.ExpectStatus(started, command.StatusRejected)
	c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Void, "voided")), command.StatusOK)
	c.Advance(2 * time.Second) // each refund is tried again
	for _, write := range []command.Command{voided, expired, refused} {
		c.expectState(write, command.StateRefundDeferred)
	}
	c.expectState(returned, command.StateVoided)

	c.overwriteSource("10")
	c.WaitUntil("the refunds have arrived", func() bool { return c.getStatus(1).Store.Payments.HoldCount == 0 })
	c.expectState(voided, command.StateVoided)
	c.expectState(expired, command.StateHoldExpired)
	c.expectState(refused, command.StateRejected)
	c.expectBalances(1, "100", "100")
}
