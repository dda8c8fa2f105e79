package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

func (c *paymentCluster) buildKeyedIncrement(idempotencyKey string) command.Command {
	add := c.buildPayment(command.Add, idempotencyKey)
	add.Add.Delta, add.Add.MaxBalance = 1, command.NoMaxBalance
	return add
}

func (c *paymentCluster) buildResolve(idempotencyKey string, firstSentMs int64) command.Command {
	resolve := c.buildPayment(command.Resolve, idempotencyKey)
	resolve.FirstSentMs = firstSentMs
	return resolve
}

func (c *paymentCluster) waitForIdempotencyExpiry() {
	c.T.Helper()
	c.requireFirstSend()
	c.Advance(2 * idempotencyRetention)
	if count := c.getStatus(1).Store.Payments.IdempotencyCount; count != 0 {
		c.T.Fatalf("%d idempotency keys remain after twice the retention, expected 0", count)
	}
}

// With two of five nodes down, one wrong clock leaves the cluster without an agreed time.
func TestOneWrongClockDoesNotMoveIdempotencyHorizon(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		t.Run(clockError.String(), func(t *testing.T) {
			c := startPaymentCluster(t)
			c.crash(4, 5)
			c.nodes[1].clockErrorMs = clockError.Milliseconds()
			c.Advance(3 * time.Second)
			firstSentMs := c.getUnixMs()
			c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("applied")), command.StatusOK)
			c.requireFirstSend()
			c.Advance(2 * idempotencyRetention)
			if result := c.WaitForResult(c.submitByKey(1, c.buildResolve("applied", firstSentMs))); result.Reason == command.ReasonCanceled {
				t.Fatal("Resolve answered canceled for a write that was applied")
			}

			c.nodes[1].clockErrorMs = 0
			c.waitForIdempotencyExpiry()
			c.expectReason(c.submitByKey(1, c.buildResolve("applied", firstSentMs)), command.StatusNotFound, command.ReasonExpired)
			c.expectReason(c.submitByKey(1, c.buildResolve("lost", c.getUnixMs())), command.StatusRejected, command.ReasonCanceled)
		})
	}
}

func TestBriefJumpOfAllClocksDoesNotMoveIdempotencyHorizon(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.clusterMap.RequestRetention = time.Minute
	c.Advance(time.Minute)
	c.shiftClocks(48 * time.Hour)
	c.Advance(15 * time.Second) // admission believes a jump after 10 s, and expiry after request_retention
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("applied")), command.StatusOK)
	c.requireFirstSend()
	c.Advance(5 * time.Second)
	c.shiftClocks(0)
	c.waitForIdempotencyExpiry()
	c.expectReason(c.submitByKey(1, c.buildResolve("lost", c.getUnixMs())), command.StatusRejected, command.ReasonCanceled)
}

// No transfer has logged a stamp before this Void.
func TestFirstVoidOfAShardDoesNotReportAForgottenKeyAsCanceled(t *testing.T) {
	t.Parallel()
	c := startPaymentClusterAt(t, protocol.Version4) // from version 5, Apply presumes nothing either
	firstSentMs := c.getUnixMs()
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("applied")), command.StatusOK)
	c.waitForIdempotencyExpiry()
	c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Void, "applied")), command.StatusExpired)
	c.expectReason(c.submitByKey(1, c.buildResolve("applied", firstSentMs)), command.StatusNotFound, command.ReasonExpired)
}

func TestOutcomesExpireAfterRestartWithHalfOfPeersDead(t *testing.T) {
	t.Parallel()
	for _, clockError := range []time.Duration{0, clockJump} {
		t.Run(clockError.String(), func(t *testing.T) {
			c := startCluster(t)
			c.addDeadNodes()
			c.setAllClockErrors(clockError)
			c.restartProcess(allNodes...)
			c.Advance(recoveryTimeout + time.Second)
			leader := c.WaitForLeader(allNodes...)
			// No outcome expires early, whenever it is stored.
			for range 8 {
				put := c.BuildPut("new")
				c.ExpectStatus(c.Submit(leader, put), command.StatusOK)
				c.Advance(retention - time.Second)
				c.ExpectStatus(c.Submit(leader, put), command.StatusOK)
			}
			if c.Advance(3 * retention); c.getStatus(leader).Store.OutcomeCount != 0 {
				t.Fatalf("%d outcomes remain, expected 0", c.getStatus(leader).Store.OutcomeCount)
			}
		})
	}
}
