package engine_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// The old leader logs a Capture that it cannot commit. Its successor cancels that Capture, and then fails too.
func TestCanceledCaptureStaysCanceledAcrossLeaders(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	hold := c.buildHold("a", time.Hour)
	capture := deriveClosing(command.Capture, hold)
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	c.Partition(1)
	c.submitByKey(1, capture)
	second := c.WaitForLeader(2, 3, 4, 5)
	c.expectReason(c.submitByKey(second, capture.BuildResolve()), command.StatusRejected, command.ReasonCanceled)
	c.Heal()
	c.requireFirstSend()
	c.Advance(2 * idempotencyRetention)

	failed := c.WaitForLeader(allNodes...)
	c.crash(failed)
	third := c.WaitForLeader(slices.DeleteFunc(slices.Clone(allNodes), func(id quorum.NodeID) bool { return id == failed })...)
	c.expectReason(c.submitByKey(third, capture), command.StatusRejected, command.ReasonCanceled)
	c.expectBalances(third, "70", "100")
	c.ExpectStatus(c.submitByKey(third, deriveClosing(command.Void, hold)), command.StatusOK)
	c.expectBalances(third, "100", "100")
}

func TestResolveOfCaptureAwaitsItsCredit(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	hold := c.buildHold("a", time.Hour)
	capture := deriveClosing(command.Capture, hold)
	void := deriveClosing(command.Void, hold)
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	c.submitByKey(1, capture)
	credit := c.takeCredit()
	c.expectReason(c.submitByKey(1, capture.BuildResolve()), command.StatusNotFound, command.ReasonPending)
	resolvedCapture := c.submitByKey(1, capture.BuildResolve())
	resolvedVoid := c.submitByKey(1, void.BuildResolve())
	credit.complete(c.deliverCredit(credit))
	c.ExpectStatus(resolvedCapture, command.StatusOK)
	c.expectReason(resolvedVoid, command.StatusRejected, command.ReasonHoldCaptured)
	c.expectBalances(3, "70", "130")
}
