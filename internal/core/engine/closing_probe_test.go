package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// startClusterWithCapture returns a cluster of protocol version 2, and a hold that it has captured.
func startClusterWithCapture(t *testing.T) (*paymentCluster, command.Command) {
	c := startPaymentClusterAt(t, protocol.Version2)
	hold := c.buildHold("paid", time.Hour)
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	c.submitByKey(1, deriveClosing(command.Capture, hold))
	c.completeNextCredit()
	c.waitForSettlement(1)
	return c, hold
}

func TestVersion2ClosingDoesNotDenyForgottenCapture(t *testing.T) {
	c, hold := startClusterWithCapture(t)
	c.expectReason(c.submitByKey(1, c.buildPayment(command.Void, "unknown")), command.StatusRejected, command.ReasonHoldNotFound)
	c.waitForIdempotencyExpiry()
	for _, kind := range []command.Kind{command.Capture, command.Void, command.Capture} {
		c.ExpectStatus(c.submitByKey(1, deriveClosing(kind, hold)), command.StatusExpired)
	}
	c.expectReason(c.submitByKey(1, deriveClosing(command.Resolve, hold)), command.StatusNotFound, command.ReasonExpired)

	resolve := c.buildPayment(command.Resolve, "recent")
	resolve.UnixMs = c.getUnixMs()
	c.expectReason(c.submitByKey(1, resolve), command.StatusRejected, command.ReasonCanceled)
	c.expectReason(c.submitByKey(1, c.buildPayment(command.Void, "recent")), command.StatusRejected, command.ReasonHoldNotFound)
}

func TestVersion2ClosingWaitsForExpiryOfItsRecord(t *testing.T) {
	c, hold := startClusterWithCapture(t)
	capture := deriveClosing(command.Capture, hold)
	c.Advance(idempotencyRetention * 9 / 10)
	for deadline := c.Now + idempotencyRetention; c.Now < deadline; {
		switch result := c.WaitForResult(c.submitByKey(1, capture)); result.Status {
		case command.StatusOK:
		case command.StatusExpired:
			return
		default:
			t.Fatalf("the repeated Capture gave %+v, expected its first outcome or expired", result)
		}
	}
	t.Fatalf("the Capture is not forgotten after %v", idempotencyRetention)
}

func TestVersion2ClosingIsNotRefusedByDeposedLeader(t *testing.T) {
	c, _ := startClusterWithCapture(t)
	c.waitForIdempotencyExpiry()
	c.Partition(1)
	// This closing is concurrent with a hold that only the other nodes can receive.
	if result := c.WaitForResult(c.submitByKey(1, c.buildPayment(command.Capture, "new"))); result.Status != command.StatusUnknown && result.Status != command.StatusUnavailable {
		t.Fatalf("a leader without a quorum answered %+v, expected unknown or unavailable", result)
	}
}

func TestVersion2ClosingOfUnappliedHoldCanBeRetried(t *testing.T) {
	c, _ := startClusterWithCapture(t)
	c.waitForIdempotencyExpiry()
	hold := c.buildHold("new", time.Hour)
	opening, closing := c.submitByKey(1, hold), c.submitByKey(1, deriveClosing(command.Void, hold))
	c.ExpectStatus(opening, command.StatusOK)
	c.ExpectStatus(closing, command.StatusUnavailable)
	c.ExpectStatus(c.submitByKey(1, deriveClosing(command.Void, hold)), command.StatusOK)
	c.expectBalances(3, "70", "130")
}
