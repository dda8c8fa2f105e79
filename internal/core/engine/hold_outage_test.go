package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// expectExpiryAt requires that the only hold, as node id has it, expires within 150 ms after expectedTime.
func (c *paymentCluster) expectExpiryAt(id quorum.NodeID, expectedTime time.Duration) {
	c.T.Helper()
	c.WaitUntil("the hold is applied", func() bool { return c.getStatus(id).Store.Payments.HoldCount == 1 })
	c.WaitUntil("the hold has expired", func() bool { return c.getStatus(id).Store.Payments.HoldCount == 0 })
	if lag := c.Now - expectedTime; lag < 0 || lag > 150*time.Millisecond {
		c.T.Fatalf("the hold expired %v after its timeout, expected 0 to 150 ms", lag)
	}
}

func TestOutageRightAfterHoldCountsTowardTimeout(t *testing.T) {
	const timeout = 10 * time.Second
	c := startPaymentCluster(t)
	startTime := c.Now
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
	c.crash(1, 2, 3)
	c.Advance(timeout / 2)
	for _, paused := range c.nodes[1:] {
		paused.crashed = false
	}
	c.expectExpiryAt(1, startTime+timeout)
}

// restartMajority keeps nodes 1 to 3 down for duration, and restarts node 3. That has the longest log, so it leads, and has never heard the anchor, node 1.
func (c *paymentCluster) restartMajority(duration time.Duration) {
	c.T.Helper()
	c.Partition(1, 2, 3)
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("last")), command.StatusOK)
	c.crash(1, 2, 3)
	c.Heal()
	c.Advance(duration)
	c.restartProcess(3)
}

func TestOutageOfMajorityCountsTowardTimeout(t *testing.T) {
	const timeout = 15 * time.Second
	for name, prepare := range map[string]func(c *paymentCluster){
		"survivors have applied the hold":     func(c *paymentCluster) { c.Advance(settleDelay) },
		"survivors have not applied the hold": func(*paymentCluster) {},
	} {
		t.Run(name, func(t *testing.T) {
			c := startPaymentCluster(t)
			startTime := c.Now
			c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
			prepare(c)
			c.restartMajority(timeout / 2)
			c.expectExpiryAt(c.WaitForLeader(3), startTime+timeout)
		})
	}
}

func TestRestartedLeaderRejectsClosingAfterTimeout(t *testing.T) {
	c := startPaymentCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", 8*time.Second)), command.StatusOK)
	c.restartMajority(9 * time.Second)
	// Several closings are queued when the leader's first entry commits.
	for deadline := c.Now + 2*recoveryTimeout; !c.getStatus(3).Serving && c.Now < deadline; c.Advance(stepInterval) {
		c.submitByKey(3, c.buildPayment(command.Capture, "a"))
	}
	c.expectClosingsExpire(c.buildPayment(command.Capture, "a"), func() {}, 3)
}

// A leader that knows nothing of the anchor continues from the last logged reading, which is old in an idle shard.
func TestIdleTimeBeforeHoldDoesNotExtendItAfterPowerLoss(t *testing.T) {
	const timeout = 2 * time.Second
	c := startPaymentCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("earlier")), command.StatusOK)
	c.waitForIdempotencyExpiry()
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
	c.start(allNodes...)
	leader := c.WaitForLeader(allNodes...)
	c.Advance(timeout + settleDelay)
	c.expectReason(c.submitByKey(leader, c.buildPayment(command.Void, "a")), command.StatusRejected, command.ReasonHoldExpired)
}
