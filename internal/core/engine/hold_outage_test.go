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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	c := startPaymentCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", 8*time.Second)), command.StatusOK)
	c.restartMajority(9 * time.Second)
	// Several closings are queued when the leader's first entry commits.
	for deadline := c.Now + 2*recoveryTimeout; !c.getStatus(3).Serving && c.Now < deadline; c.Advance(stepInterval) {
		c.submitByKey(3, c.buildPayment(command.Capture, "a"))
	}
	c.expectClosingsExpire(c.buildPayment(command.Capture, "a"), func() {}, 3)
}

// The wall clocks do not show the outage, so only the survivors' replies prevent the capture.
func TestRestartedLeaderWithSlowWallClocksRejectsClosingAfterTimeout(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", 8*time.Second)), command.StatusOK)
	c.restartMajority(9 * time.Second)
	c.setWallClockErrors(-9*time.Second, allNodes...)
	for deadline := c.Now + 2*recoveryTimeout; !c.getStatus(3).Serving && c.Now < deadline; c.Advance(stepInterval) {
		c.submitByKey(3, c.buildPayment(command.Capture, "a"))
	}
	c.expectClosingsExpire(c.buildPayment(command.Capture, "a"), func() {}, 3)
}

// A leader that knows nothing of the anchor continues from the last logged reading, which is old in an idle shard.
func TestIdleTimeBeforeHoldDoesNotExtendItAfterPowerLoss(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	c := startPaymentCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("earlier")), command.StatusOK)
	c.waitForIdempotencyExpiry()
	hold := c.buildHold("a", timeout)
	if c.clusterMap.RequiresFirstSend {
		hold.FirstSentMs = c.getUnixMs()
	}
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	c.start(allNodes...)
	leader := c.WaitForLeader(allNodes...)
	c.Advance(timeout + settleDelay)
	c.expectReason(c.submitByKey(leader, c.buildPayment(command.Void, "a")), command.StatusRejected, command.ReasonHoldExpired)
}

// resumeWithoutSurvivors keeps nodes 1 to 3 down for duration, restarts them while nodes 4 and 5 are unreachable, and returns the leader.
func (c *paymentCluster) resumeWithoutSurvivors(duration time.Duration) quorum.NodeID {
	c.T.Helper()
	c.crash(1, 2, 3)
	c.Advance(duration)
	c.Partition(1, 2, 3)
	c.restartProcess(1, 2, 3)
	return c.WaitForLeader(1, 2, 3)
}

func (c *paymentCluster) setWallClockErrors(clockError time.Duration, ids ...quorum.NodeID) {
	for _, id := range ids {
		c.nodes[id].clockErrorMs = clockError.Milliseconds()
	}
}

func TestNoHoldIsCapturedLateAfterUncountedOutage(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	for name, clockError := range map[string]time.Duration{"correct wall clocks": 0, "wall clocks are reset": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := startPaymentCluster(t)
			c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
			c.crash(1, 2, 3)
			c.setWallClockErrors(clockError, 1, 2, 3)
			c.Advance(timeout)
			c.Partition(1, 2, 3)
			// The second restart shows that the gap is durable, and that the shorter gap does not replace it.
			for range 2 {
				c.restartProcess(1, 2, 3)
				for end := c.Now + recoveryTimeout + 2*time.Second; c.Now < end; c.Advance(20 * time.Millisecond) {
					for _, id := range allNodes[:3] {
						c.submitByKey(id, c.buildPayment(command.Capture, "a"))
					}
				}
				if len(c.credits) > 0 {
					t.Fatal("the hold was captured after its timeout")
				}
			}
			leader := c.WaitForLeader(1, 2, 3)
			c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Capture, "a")), command.StatusUnavailable)
			c.Advance(timeout)
			c.expectReason(c.submitByKey(leader, c.buildPayment(command.Capture, "a")), command.StatusRejected, command.ReasonHoldExpired)
		})
	}
}

func (c *paymentCluster) expectCapture(leader quorum.NodeID, idempotencyKey string) {
	c.T.Helper()
	transferCount := c.getStatus(leader).Store.Payments.TransitCount
	c.submitByKey(leader, c.buildPayment(command.Capture, idempotencyKey))
	c.WaitUntil("the hold is captured", func() bool { return c.getStatus(leader).Store.Payments.TransitCount > transferCount })
}

func TestUncountedOutageRefusesNoTimelyClosing(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("long", time.Hour)), command.StatusOK)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("overdue", 20*time.Second)), command.StatusOK)
	leader := c.resumeWithoutSurvivors(20 * time.Second)
	c.ExpectStatus(c.submitByKey(leader, c.buildHold("new", 5*time.Second)), command.StatusOK)
	c.expectCapture(leader, "new")
	c.expectCapture(leader, "long")
	c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Void, "overdue")), command.StatusOK)
}

func TestFastWallClocksAfterOutageExpireNoHold(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", time.Hour)), command.StatusOK)
	c.setWallClockErrors(24*time.Hour, 1, 2, 3)
	leader := c.resumeWithoutSurvivors(time.Second)
	c.Advance(settleDelay)
	c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Capture, "a")), command.StatusUnavailable)
	// The nodes now see what they would see after an outage of a day, with two slow clocks.
	c.setWallClockErrors(0, 1, 2)
	c.Advance(2 * time.Second)
	c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Capture, "a")), command.StatusUnavailable)
	c.setWallClockErrors(0, 3)
	c.Advance(2 * time.Second)
	c.expectCapture(leader, "a")
}

func TestSlowMinorityOfWallClocksAdmitsNoLateCapture(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", 20*time.Second)), command.StatusOK)
	c.crash(allNodes...)
	c.Advance(20 * time.Second)
	c.setWallClockErrors(-15*time.Second, 1, 2)
	c.restartProcess(1, 2, 3, 4)
	leader := c.WaitForLeader(1, 2, 3, 4)
	c.Advance(settleDelay)
	c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Capture, "a")), command.StatusUnavailable)
}

func TestSlowMajorityOfRunningClocksAdmitsNoLateCapture(t *testing.T) {
	t.Parallel()
	c := startWithHold(t, 20*time.Second)
	c.crash(allNodes...)
	c.Advance(20 * time.Second)
	c.setWallClockErrors(-55*time.Second, 1, 2)
	c.restartProcess(1, 2, 3)
	leader := c.WaitForLeader(1, 2, 3)
	c.Advance(settleDelay)
	c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Capture, "a")), command.StatusUnavailable)
}

// openHoldsBeforePowerLoss opens the holds "a" and "long" on nodes 1 to 3, and restarts all nodes after the timeout of "a". It returns the leader.
func (c *paymentCluster) openHoldsBeforePowerLoss(prepareRestart func()) quorum.NodeID {
	c.T.Helper()
	leader := c.WaitForLeader(1, 2, 3)
	c.Advance(15 * time.Second)
	c.ExpectStatus(c.submitByKey(leader, c.buildHold("a", 20*time.Second)), command.StatusOK)
	c.ExpectStatus(c.submitByKey(leader, c.buildHold("long", time.Hour)), command.StatusOK)
	c.crash(allNodes...)
	c.Advance(20 * time.Second)
	prepareRestart()
	// The second restart shows that the gap is durable.
	for range 2 {
		c.restartProcess(allNodes...)
		leader = c.WaitForLeader(allNodes...)
		c.Advance(settleDelay)
	}
	return leader
}

func TestFastMinorityBeforePowerLossAdmitsNoLateCapture(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(c *paymentCluster){
		"nodes have heard all clocks":  func(*paymentCluster) {},
		"nodes have heard only theirs": func(c *paymentCluster) { c.restartProcess(1, 2, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startPaymentCluster(t)
			c.setWallClockErrors(55*time.Second, 1, 2)
			c.Advance(settleDelay)
			c.crash(4, 5)
			restart(c)
			leader := c.openHoldsBeforePowerLoss(func() {})
			c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Capture, "a")), command.StatusUnavailable)
			c.expectCapture(leader, "long")
		})
	}
}

func TestWrongMinorityBeforePowerLossMisleadsNoCaptureOrBackup(t *testing.T) {
	t.Parallel()
	for clockError, wrongNodes := range map[time.Duration][]quorum.NodeID{-2 * time.Hour: {1}, -3 * time.Hour: {1, 2}, 55 * time.Second: {1, 2}} {
		t.Run(clockError.String(), func(t *testing.T) {
			c := startPaymentCluster(t)
			c.setWallClockErrors(clockError, wrongNodes...)
			c.restartWithInheritedClocks(time.Second, 1, 2, 3)
			leader := c.openHoldsBeforePowerLoss(func() { c.setWallClockErrors(0, wrongNodes...) })
			restored := c.restoreRecordsOf(t, leader)
			backupTime := c.Now
			c.expectCapture(leader, "long")
			restored.expectRefusalUntilExpiryAt("a", restored.Now+c.measureRemainingTimeout(leader, "a", backupTime))
			restored.expectCapture(1, "long")
		})
	}
}
