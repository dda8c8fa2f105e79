package engine_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func TestRestoredHoldExpiresWithSource(t *testing.T) {
	t.Parallel()
	const timeout, skew = 22 * time.Second, 5 * time.Second
	c := startPaymentCluster(t)
	deadline := c.Now + timeout
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
	c.crash(allNodes...)
	c.Advance(10 * time.Second)
	c.setWallClockErrors(skew, 1, 2)
	c.restartProcess(1, 2, 3, 4)
	backupTime := c.Now + recoveryTimeout + settleDelay
	c.WaitForLeader(1, 2, 3, 4)
	// The log counts none of the timeout, so all of it follows the election.
	sourceDeadline := c.Now + timeout
	c.Advance(backupTime - c.Now)
	restored := c.restoreRecordsOf(t, 1)
	for c.Now < deadline+timeout && c.getStatus(1).Store.Payments.HoldCount == 1 {
		c.Advance(10 * time.Millisecond)
	}
	if c.Now < deadline || c.Now >= deadline+timeout {
		t.Fatalf("the source's hold expired %v after its deadline, expected 0 to %v", c.Now-deadline, timeout)
	}
	if lag := c.Now - sourceDeadline; lag < 0 || lag > 150*time.Millisecond {
		t.Fatalf("the source's hold expired %v after sourceDeadline, expected 0 to 150 ms", lag)
	}
	// The expiry of the source can itself lag by one Advance interval.
	expectedTime := restored.Now + c.Now - backupTime - 60*time.Millisecond
	restored.Advance(expectedTime - restored.Now - 5*time.Second)
	restored.expectExpiryAt(1, expectedTime)
}

// submitCapture submits a Capture to node id, and waits for its answer.
func (c *paymentCluster) submitCapture(id quorum.NodeID, idempotencyKey string) *scripted.Request {
	c.T.Helper()
	capture := c.submitByKey(id, c.buildPayment(command.Capture, idempotencyKey))
	c.WaitUntil("the Capture is answered", func() bool { return capture.IsAnswered })
	return capture
}

// measureRemainingTimeout runs the source of a backup until its overdue hold expires, and returns the time from backupTime to that hold's deadline.
// The result is at most one Advance interval and one step too low, and never too high.
func (c *paymentCluster) measureRemainingTimeout(leader quorum.NodeID, idempotencyKey string, backupTime time.Duration) time.Duration {
	c.T.Helper()
	const maxExpiryLag = 50*time.Millisecond + stepInterval
	for deadline := c.Now + time.Minute; c.Now < deadline; c.Advance(stepInterval) {
		if capture := c.submitCapture(leader, idempotencyKey); capture.Status != command.StatusUnavailable {
			c.expectReason(capture, command.StatusRejected, command.ReasonHoldExpired)
			return c.Now - backupTime - maxExpiryLag
		}
	}
	c.T.Fatalf("the source's hold %q has not expired within 1 min", idempotencyKey)
	return 0
}

// readRefundedAmount returns the balance of c.from in a cluster of restoreRecordsOf, which restores no keys.
func (c *paymentCluster) readRefundedAmount() int64 {
	c.T.Helper()
	result := c.WaitForResult(c.submitByKey(1, command.Command{Kind: command.Get, Key: c.from}))
	if result.Status == command.StatusNotFound {
		return 0
	}
	amount, err := strconv.ParseInt(string(result.Value), 10, 64)
	if result.Status != command.StatusOK || err != nil {
		c.T.Fatalf("the Get has status %v and value %q, expected a balance", result.Status, result.Value)
	}
	return amount
}

// expectRefusalUntilExpiryAt requires that a restored hold refuses every Capture as unavailable until the hold
// expires, and that hold_expired and the refund to c.from both come within 150 ms after expectedTime.
func (c *paymentCluster) expectRefusalUntilExpiryAt(idempotencyKey string, expectedTime time.Duration) {
	c.T.Helper()
	const maxLag = 150 * time.Millisecond
	if c.Now >= expectedTime {
		c.T.Fatalf("expectedTime passed %v before the first Capture", c.Now-expectedTime)
	}
	var balanceBefore int64
	for c.Now <= expectedTime+maxLag {
		if c.Now < expectedTime {
			balanceBefore = c.readRefundedAmount()
		}
		capture := c.submitCapture(1, idempotencyKey)
		if capture.Status != command.StatusUnavailable {
			c.expectReason(capture, command.StatusRejected, command.ReasonHoldExpired)
			break
		}
		if !strings.Contains(capture.Message, "expires_at") {
			c.T.Fatalf("the Capture is unavailable with the message %q, expected it to name expires_at", capture.Message)
		}
		c.Advance(min(max(expectedTime-c.Now-stepInterval, stepInterval), 100*time.Millisecond))
	}
	if lag := c.Now - expectedTime; lag < 0 || lag > maxLag {
		c.T.Fatalf("the hold %q has expired %v after expectedTime, or is still open then, expected its expiry after 0 to %v", idempotencyKey, lag, maxLag)
	}
	expectedBalance := balanceBefore + c.buildPayment(command.Transfer, idempotencyKey).Transfer.Amount
	c.WaitUntil("the hold is refunded", func() bool { return c.readRefundedAmount() != balanceBefore })
	if balance, lag := c.readRefundedAmount(), c.Now-expectedTime; balance != expectedBalance || lag > maxLag {
		c.T.Fatalf("the balance is %d at %v after expectedTime, expected %d within %v", balance, lag, expectedBalance, maxLag)
	}
	c.expectReason(c.submitCapture(1, idempotencyKey), command.StatusRejected, command.ReasonHoldExpired)
}
