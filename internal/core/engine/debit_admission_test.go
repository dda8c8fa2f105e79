package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/core/shard"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func (c *paymentCluster) submitUnitTransfer(index int) *scripted.Request {
	transfer := c.buildPayment(command.Transfer, fmt.Sprint(index))
	transfer.Amount = 1
	return c.submitByKey(1, transfer)
}

func TestCongestedLinkRefusesBeforeTheDebit(t *testing.T) {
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
	c.nodes[1].routesProbes = true
	c.crash(4)
	c.crash(5)
	c.Advance(time.Second)
	c.clusterMap.Version++
	c.clusterMap.Shards[destinationShard].Members = []quorum.NodeID{destinationLeader, 4, 5}
	c.sendMap(1)
}

func TestIdleLinkToSilentDestinationMovesNothing(t *testing.T) {
	c := startPaymentCluster(t)
	applied, hold := c.submitUnitTransfer(0), c.buildPayment(command.Transfer, "hold")
	credit := c.takeCredit()
	credit.complete(c.deliverCredit(credit))
	c.ExpectStatus(applied, command.StatusOK)
	hold.HoldTimeoutMs = time.Hour.Milliseconds()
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
	if c.expectBalances(1, "99", "101"); len(c.credits) != 1 || c.credits[0].Kind != command.Probe {
		t.Fatalf("the leader sent %v, expected one probe", c.credits)
	}
}

func TestAnsweredProbeEndsTheSuspicion(t *testing.T) {
	c := startPaymentCluster(t)
	c.suspectDestination()
	for index, expectedKinds := range [][]command.Kind{{command.Probe, command.Credit}, {command.Credit}} {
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

// All members of the destination look healthy to the source, as those of another cell do.
func TestUnsuspectedSilentDestinationMovesNothing(t *testing.T) {
	for version, expectedKind := range map[protocol.Version]command.Kind{protocol.Version3: command.Get, protocol.Version4: command.Probe} {
		c := startPaymentClusterAt(t, version)
		applied := c.submitUnitTransfer(0)
		credit := c.takeCredit()
		credit.complete(c.deliverCredit(credit))
		c.ExpectStatus(applied, command.StatusOK)
		c.nodes[1].routesProbes = true
		c.Advance(1100 * time.Millisecond)
		startedAt := c.Now
		for c.ExpectStatus(c.submitUnitTransfer(1), command.StatusUnavailable).Refusal != command.RefusalDestinationUnavailable {
			if c.Now-startedAt > 5*time.Second {
				t.Fatal("5 s of attempts got no final refusal")
			}
		}
		if elapsed := c.Now - startedAt; elapsed < 4*time.Second {
			t.Errorf("the final refusal came after %v, expected 4 s for a destination that may be distant", elapsed)
		}
		if c.expectBalances(1, "99", "101"); len(c.credits) != 1 || c.credits[0].Kind != expectedKind {
			t.Fatalf("the leader sent %v at version %d, expected one %v", c.credits, version, expectedKind)
		}
	}
}

func TestProbeFailsWithoutWriteQuorum(t *testing.T) {
	c := startPaymentCluster(t)
	probe := command.Command{Kind: command.Probe, Key: c.to}
	if result := c.ExpectStatus(c.submitByKey(destinationLeader, probe), command.StatusOK); len(result.Value) > 0 {
		t.Errorf("the probe returned %q, expected no value, since it passes no read barrier", result.Value)
	}
	for _, id := range []quorum.NodeID{3, 4, 5} {
		c.nodes[id].diskStalled = true
	}
	put := c.BuildPut("1")
	put.Key = c.findKey("other", destinationShard)
	c.submitByKey(destinationLeader, put)
	for endAt := c.Now + 8*time.Second; c.Now < endAt; {
		for _, id := range allNodes {
			if result := c.WaitForResult(c.submitByKey(id, probe)); result.Status.IsDefinite() {
				t.Fatalf("node %d answered the probe with %v while three of five disks are stalled", id, result.Status)
			}
		}
	}
}

func TestProbeResultOutlivesItsSourceShard(t *testing.T) {
	c := startPaymentCluster(t)
	c.nodes[1].routesProbes = true
	c.submitUnitTransfer(0)
	probe := c.takeCredit()
	probe.Delivery.Peer = 9 // node 1 has no such shard
	probe.complete(command.Result{})
	if sent := c.takeCredit(); sent.Kind != command.Credit {
		t.Fatalf("the leader sent a %v, expected a credit", sent.Kind)
	}
}
