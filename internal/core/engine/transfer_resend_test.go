package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

// The refusal for a silent destination says that nothing was debited, which is false for a resend.
func TestSilentDestinationDoesNotRefuseResends(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	finished, pending := c.buildPayment(command.Transfer, "finished"), c.buildPayment(command.Transfer, "pending")
	first := c.submitByKey(1, finished)
	credit := c.takeCredit()
	credit.complete(c.deliverCredit(credit))
	c.ExpectStatus(first, command.StatusOK)
	c.ExpectStatus(c.submitByKey(1, pending), command.StatusUnknown)

	if result := c.ExpectStatus(c.submitByKey(1, pending), command.StatusUnknown); result.Refusal != command.RefusalTransferPending {
		t.Fatalf("the refusal is %v, expected transfer_pending", result.Refusal)
	}
	if result := c.ExpectStatus(c.submitByKey(1, finished), command.StatusOK); result.Balance != 70 {
		t.Fatalf("from_balance is %d, expected 70 as in the first outcome", result.Balance)
	}
	c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Transfer, "new")), command.StatusUnavailable)
	c.expectBalances(1, "40", "130")
}
