package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func (c *paymentCluster) submitUnitTransfer(index int) *scripted.Request {
	transfer := c.buildPayment(command.Transfer, fmt.Sprint(index))
	transfer.Transfer.Amount = 1
	return c.submitByKey(1, transfer)
}

func TestCongestedLinkRefusesBeforeTheDebit(t *testing.T) {
	t.Parallel()
	const transferCount = 60
	c := startPaymentCluster(t)
	var credits []sentCredit
	for index := range transferCount {
		c.submitUnitTransfer(index)
		credits = append(credits, c.takeCredit())
	}
	credits[0].complete(command.Result{IsCongested: true})
	if result := c.ExpectStatus(c.submitUnitTransfer(transferCount), command.StatusExhausted); result.Refusal != command.RefusalQueueFull {
		t.Fatalf("the refusal is %v, expected queue_full", result.Refusal)
	}
	c.ExpectStatus(c.submitUnitTransfer(0), command.StatusOK)
	c.expectBalances(1, "40", "100")
	credits[1].complete(command.Result{})
	c.submitUnitTransfer(transferCount)
	c.expectBalances(1, "39", "100")
}

// suspectDestination stops two nodes, which the map names as two of the destination's three members. The shard serves on the others.
func (c *paymentCluster) suspectDestination() {
	c.crash(4)
	c.crash(5)
	c.Advance(time.Second)
	c.clusterMap.Version++
	c.clusterMap.Shards[destinationShard].Members = []quorum.NodeID{destinationLeader, 4, 5}
	c.sendMap(1)
}

func TestIdleLinkToSilentDestinationMovesNothing(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	applied, hold := c.submitUnitTransfer(0), c.buildPayment(command.Transfer, "hold")
	credit := c.takeCredit()
	credit.complete(c.deliverCredit(credit))
	c.ExpectStatus(applied, command.StatusOK)
	hold.Transfer.HoldTimeoutMs = time.Hour.Milliseconds()
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	c.suspectDestination()
	for attemptCount := 1; c.ExpectStatus(c.submitUnitTransfer(1), command.StatusUnavailable).Refusal != command.RefusalDestinationUnavailable; attemptCount++ {
		if attemptCount > 30 {
			t.Fatal("30 attempts got no final refusal")
		}
	}
	c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Capture, "hold")), command.StatusUnavailable)
	c.ExpectStatus(c.submitUnitTransfer(0), command.StatusOK)
	c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Void, "hold")), command.StatusOK)
	if c.expectBalances(1, "99", "101"); len(c.credits) != 1 || c.credits[0].Kind != command.Get {
		t.Fatalf("the leader sent %v, expected one probe", c.credits)
	}
}

func TestAnsweredProbeEndsTheSuspicion(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.suspectDestination()
	for index, expectedKinds := range [][]command.Kind{{command.Get, command.Credit}, {command.Credit}} {
		transfer := c.submitUnitTransfer(index)
		for _, expected := range expectedKinds {
			sent := c.takeCredit()
			if sent.Kind != expected {
				t.Fatalf("transfer %d sent a %v, expected a %v", index, sent.Kind, expected)
			}
			sent.complete(c.deliverCredit(sent))
		}
		c.ExpectStatus(transfer, command.StatusOK)
	}
}

// The link's credit waits in the node's queue, behind those of another shard.
func TestOverloadedDestinationIsNotReportedAsSilent(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.submitUnitTransfer(0)
	sender := c.takeCredit().sender
	c.Advance(900 * time.Millisecond)
	sender.engine.CompleteCredit(shard.BuildCreditResult(destinationShard, command.Delivery{Peer: sourceShard, Sequence: 99}, &command.Result{IsCongested: true}))
	c.Advance(500 * time.Millisecond)
	c.ExpectStatus(c.submitUnitTransfer(1), command.StatusExhausted)
	c.Advance(time.Second)
	c.ExpectStatus(c.submitUnitTransfer(1), command.StatusUnavailable)
}

func TestBusyLinkResendsAllOfItsCredits(t *testing.T) {
	t.Parallel()
	const transferCount = 4
	c := startPaymentCluster(t)
	var credits []sentCredit
	for index := range transferCount {
		c.submitUnitTransfer(index)
		credits = append(credits, c.takeCredit())
	}
	c.Advance(900 * time.Millisecond)
	refusal := command.Result{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull}
	credits[0].complete(refusal)
	credits[0] = c.takeCredit()
	c.Advance(500 * time.Millisecond)
	for _, credit := range credits {
		credit.complete(refusal)
	}
	c.Advance(100 * time.Millisecond)
	if len(c.credits) != transferCount {
		t.Fatalf("%d credits were resent, expected %d", len(c.credits), transferCount)
	}
}

// The credits of the channel pass those that wait in the router.
func TestOneUnmarkedAnswerAdmitsNoDebit(t *testing.T) {
	t.Parallel()
	const transferCount = 60
	c := startPaymentCluster(t)
	var credits []sentCredit
	for index := range transferCount {
		c.submitUnitTransfer(index)
		credits = append(credits, c.takeCredit())
	}
	credits[0].complete(command.Result{IsCongested: true})
	credits[1].complete(command.Result{})
	c.ExpectStatus(c.submitUnitTransfer(transferCount), command.StatusExhausted)
}
