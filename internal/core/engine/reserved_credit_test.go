package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// reservedCluster has the plain key from, and the account to, whose max_balance is taken by the posting of a coordinator that never answers.
type reservedCluster struct {
	*paymentCluster
	abort command.Command
	// floor is that of the latest credit.
	floor uint64
}

func startReservedCluster(t *testing.T) *reservedCluster {
	c := &reservedCluster{paymentCluster: startPaymentClusterAt(t, protocol.Latest)}
	c.setSetting("default_asset", "USD", allNodes...)
	create := command.CreateAccountArguments{Asset: "USD", Rules: command.RuleChanges{MaxBalance: new(int64(200))}, Convert: true}.BuildCommand(c.to)
	create.RequestID = c.BuildWrite(command.CreateAccount).RequestID
	c.ExpectStatus(c.submitByKey(destinationLeader, create), command.StatusOK)
	prepare := command.PrepareArguments{AttemptID: 1, CoordinatorHash: command.HashKey(c.from), Amount: 100}
	accepted := c.ExpectStatus(c.SubmitToShard(destinationLeader, destinationShard, command.Command{Kind: command.Prepare, Key: c.to, Value: prepare.AppendTo(nil)}), command.StatusOK)
	change := command.PostingChange{AttemptID: prepare.AttemptID, Version: accepted.Version, Step: command.FinishAbort}
	c.abort = command.Command{Kind: command.Finish, Key: c.to, Value: command.AppendFinish(nil, 0, &change, nil)}
	return c
}

// passCredits plays a router for duration.
func (c *reservedCluster) passCredits(duration time.Duration) {
	for end := c.Now + duration; c.Now < end; c.Advance(scripted.StepInterval) {
		if len(c.credits) > 0 {
			sent := c.takeCredit()
			c.floor = sent.Credit.Delivery.Floor
			sent.complete(c.deliverCredit(sent))
		}
	}
}

func (c *reservedCluster) endReservation() {
	c.ExpectStatus(c.SubmitToShard(destinationLeader, destinationShard, c.abort), command.StatusOK)
	c.passCredits(time.Second)
}

func TestReservedCreditBlocksNoOtherTransfer(t *testing.T) {
	t.Parallel()
	c := startReservedCluster(t)
	put := c.BuildPut("0")
	put.Key = c.findKey("other", destinationShard)
	c.ExpectStatus(c.submitByKey(destinationLeader, put), command.StatusOK)
	payment := c.buildPayment(command.Transfer, "a")
	c.submitByKey(1, payment)
	c.passCredits(5 * time.Second)
	if c.floor < 10 {
		t.Fatalf("the floor of the link is %d, expected it to follow the reserved transfer", c.floor)
	}
	unrelated := c.buildPayment(command.Transfer, "b")
	unrelated.Transfer.Destination = put.Key
	other, resend := c.submitByKey(1, unrelated), c.submitByKey(1, payment)
	c.passCredits(time.Second)
	c.ExpectStatus(other, command.StatusOK)
	if state := c.lookUp(1, payment); state != command.StatePending || resend.IsAnswered {
		t.Fatalf("the reserved transfer has the state %v, and its resend the answer %+v; expected pending and none", state, resend)
	}
	c.endReservation()
	c.ExpectStatus(resend, command.StatusOK)
	c.waitForSettlement(1)
	c.expectBalances(3, "40", "130")
}

func TestReservedCreditsOfOnePayeeAreBounded(t *testing.T) {
	t.Parallel()
	c := startReservedCluster(t)
	var last *scripted.Request
	for index := range 20 {
		payment := c.buildPayment(command.Transfer, fmt.Sprint(index))
		payment.Transfer.Amount = 1
		last = c.submitByKey(1, payment)
		c.passCredits(200 * time.Millisecond)
	}
	checkCluster{c.paymentCluster}.expectRefusal(last, command.StatusUnavailable, command.RefusalBalanceReserved)
	c.endReservation()
	c.waitForSettlement(1)
	c.expectBalances(3, "84", "116")
}
