package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// The outage cancels the error of expires_at, so the wall clocks after it show nothing wrong.
func TestCorrectionOfFastClocksPreventsLateCaptureAfterPowerLoss(t *testing.T) {
	t.Parallel()
	const timeout = 30 * time.Second
	for _, clockError := range []time.Duration{50 * time.Second, 2 * time.Minute} {
		t.Run(fmt.Sprint("clocks were fast by ", clockError), func(t *testing.T) {
			c := startPaymentCluster(t, enableFrequentCheckpoints)
			c.setWallClockErrors(clockError, allNodes...)
			c.Advance(time.Second)
			c.ExpectStatus(c.submitByKey(1, c.buildHold("late", timeout)), command.StatusOK)
			c.ExpectStatus(c.submitByKey(1, c.buildHold("timely", time.Hour)), command.StatusOK)
			c.setWallClockErrors(0, allNodes...)
			c.Advance(3 * time.Second)
			c.crash(allNodes...)
			c.Advance(clockError)
			c.start(allNodes...)
			leader := c.WaitForLeader(allNodes...)
			c.Advance(settleDelay)
			c.expectRefusedCapture(leader, "late")
			c.expectCapture(leader, "timely")
			// The open hold and the retention keep the leader logging, so the replicas are compared once both have ended.
			c.requireFirstSend()
			c.Advance(2 * idempotencyRetention)
			c.expectEqualReplicas()
		})
	}
}

// pauseAllAndResumeLeader stops all processes, but not their clocks, and then runs leader alone for less than a round's timeout.
func (c *paymentCluster) pauseAllAndResumeLeader(leader quorum.NodeID, submitted command.Command) *scripted.Request {
	c.crash(allNodes...)
	c.Advance(3 * time.Second)
	c.nodes[leader].crashed = false
	c.Advance(5 * time.Millisecond)
	request := c.submitByKey(leader, submitted)
	c.Advance(5 * time.Millisecond)
	for _, id := range allNodes {
		c.nodes[id].crashed = false
	}
	return request
}

func TestWrongClockOfResumedLeaderSetsNoExpiresAt(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.setWallClockErrors(-time.Hour, 1)
	c.Advance(time.Second)
	hold := c.pauseAllAndResumeLeader(1, c.buildHold("a", time.Minute))
	expectedMs := c.getUnixMs() + time.Minute.Milliseconds()
	errorMs := c.ExpectStatus(hold, command.StatusOK).ExpiresAtMs - expectedMs
	if max(errorMs, -errorMs) > 50 {
		t.Fatalf("expires_at is off by %d ms, expected at most 50", errorMs)
	}
}

func TestSlowClockOfResumedLeaderAdmitsNoLateCapture(t *testing.T) {
	t.Parallel()
	const timeout = 40 * time.Second
	c := startWithHold(t, timeout)
	c.crash(allNodes...)
	c.Advance(timeout)
	c.start(allNodes...)
	c.WaitForLeader(allNodes...)
	c.Advance(settleDelay)
	leader := c.WaitForLeader(allNodes...)
	c.setWallClockErrors(-timeout, leader)
	c.Advance(time.Second)
	c.ExpectStatus(c.pauseAllAndResumeLeader(leader, c.buildPayment(command.Capture, "a")), command.StatusUnavailable)
	if count := c.getStatus(leader).Store.Payments.HoldCount; count != 1 {
		t.Fatalf("%d holds are open, expected 1", count)
	}
}
