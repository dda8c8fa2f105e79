package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// runWithNetworkDelay runs the cluster for duration, and calls afterStep after each step. Every frame takes
// delay, and those that are in flight at the end are lost.
func (c *cluster) runWithNetworkDelay(delay, duration time.Duration, afterStep func()) {
	type delayedFrame struct {
		frame
		arrivalTime time.Duration
	}
	var queue []delayedFrame
	c.intercept = func(sent frame) bool {
		queue = append(queue, delayedFrame{sent, c.Now + delay})
		return true
	}
	for endTime := c.Now + duration; c.Now < endTime; c.Advance(stepInterval) {
		for len(queue) > 0 && queue[0].arrivalTime <= c.Now {
			c.inFlight = append(c.inFlight, queue[0].frame)
			queue = queue[1:]
		}
		afterStep()
	}
	c.intercept = nil
}

// A reading that is delayed by over 500 ms does not confirm the earlier bound on the anchor's clock, but is a bound itself.
func TestOutageAfterSlowNetworkDelaysExpiryByOneNetworkDelay(t *testing.T) {
	t.Parallel()
	const timeout, delay = 40 * time.Second, 600 * time.Millisecond
	// The outage begins at each point between two Advances.
	for slowTime := 8 * time.Second; slowTime < 10*time.Second; slowTime += 400 * time.Millisecond {
		t.Run(slowTime.String(), func(t *testing.T) {
			c := startPaymentCluster(t)
			deadline := c.Now + timeout
			c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
			c.runWithNetworkDelay(delay, slowTime, func() {})
			c.crash(1, 2, 3)
			c.Advance(10 * time.Second)
			c.restartProcess(1, 2, 3)
			leader := c.WaitForLeader(allNodes...)
			c.Advance(deadline - c.Now)
			if count := c.getStatus(leader).Store.Payments.HoldCount; count != 1 {
				t.Fatalf("%d holds are open at the deadline, expected 1", count)
			}
			c.Advance(delay + 150*time.Millisecond)
			if count := c.getStatus(leader).Store.Payments.HoldCount; count != 0 {
				t.Fatalf("%d holds are open one network delay after the deadline, expected 0", count)
			}
		})
	}
}
