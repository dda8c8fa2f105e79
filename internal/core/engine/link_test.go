package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

func (c *paymentCluster) completeNextCredit() {
	c.T.Helper()
	credit := c.takeCredit()
	credit.complete(c.deliverCredit(credit))
}

func (c *paymentCluster) expectDestinationRefusal(leader quorum.NodeID, refused command.Command) {
	c.T.Helper()
	if result := c.ExpectStatus(c.submitByKey(leader, refused), command.StatusUnavailable); result.Refusal != command.RefusalDestinationUnavailable {
		c.T.Fatalf("the refusal is %v, expected destination_unavailable", result.Refusal)
	}
}

func (c *paymentCluster) openHold(idempotencyKey string, to []byte) {
	c.T.Helper()
	hold := c.buildPayment(command.Transfer, idempotencyKey)
	hold.Transfer.Destination, hold.Transfer.HoldTimeoutMs = to, 600_000
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
}

func TestVoidWaitsForPendingCapture(t *testing.T) {
	t.Parallel()
	for prefix, expected := range map[string]command.Reason{"to": command.ReasonHoldCaptured, "missing": command.ReasonDestinationNotFound} {
		c := startPaymentCluster(t)
		c.openHold("a", c.findKey(prefix, destinationShard))
		capture := c.submitByKey(1, c.buildPayment(command.Capture, "a"))
		void := c.submitByKey(1, c.buildPayment(command.Void, "a"))
		if c.Advance(settleDelay); void.IsAnswered {
			t.Fatalf("the void was answered with %v before the credit", void.Reason)
		}
		c.completeNextCredit()
		c.expectReason(void, command.StatusRejected, expected)
		if result := c.WaitForResult(capture); (result.Status == command.StatusOK) != (expected == command.ReasonHoldCaptured) {
			t.Fatalf("the capture gave %+v, and the void %v", result, expected)
		}
	}
}

// The script delivers the credit of a transfer that the source has lost, as after a rollback.
func TestReusedSequenceStopsLinkUntilReset(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	transfer := c.submitByKey(1, c.buildPayment(command.Transfer, "a"))
	credit := c.takeCredit()
	lost := credit
	lost.Credit.Delivery.IdentityHash++
	c.deliverCredit(lost)
	credit.complete(c.deliverCredit(credit))
	c.ExpectStatus(transfer, command.StatusUnknown)

	c.crash(1)
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.expectDestinationRefusal(leader, c.buildPayment(command.Transfer, "b"))
	if c.expectBalances(3, "70", "130"); len(c.credits) > 0 || c.getStatus(leader).Store.Payments.StoppedLinkCount != 1 {
		t.Fatalf("the leader sent %d credits and has %+v, expected none and a stopped link", len(c.credits), c.getStatus(leader).Store.Payments)
	}

	reset := command.LinkReset{Epoch: 1}.BuildCommand()
	reset.ShardCount = uint32(c.clusterMap.CountDataShards())
	started := c.SubmitToShard(leader, sourceShard, reset)
	c.completeNextCredit() // confirms the suspension of the earlier term
	c.ExpectStatus(started, command.StatusOK)
	c.completeNextCredit()
	c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Transfer, "a")), command.StatusOK)
	c.waitForSettlement(leader)
	c.expectBalances(3, "70", "160")
}

func TestStallOfLinkOutlastsLeaders(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.openHold("hold", c.to)
	c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Transfer, "a")), command.StatusUnknown)
	c.takeCredit()
	c.crash(1)
	leader := c.WaitForLeader(2, 3, 4, 5)
	c.expectDestinationRefusal(leader, c.buildPayment(command.Transfer, "b"))
	c.expectDestinationRefusal(leader, c.buildPayment(command.Capture, "hold"))
	c.completeNextCredit()
	c.waitForSettlement(leader)
	capture := c.submitByKey(leader, c.buildPayment(command.Capture, "hold"))
	c.completeNextCredit()
	c.ExpectStatus(capture, command.StatusOK)
	c.expectBalances(3, "40", "160")
}
