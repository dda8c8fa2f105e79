package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// The outage cancels the error of expires_at, so the wall clocks after it show nothing wrong.
func TestCorrectionOfFastClocksPreventsLateCaptureAfterPowerLoss(t *testing.T) {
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
			c.expectEqualReplicas()
		})
	}
}
