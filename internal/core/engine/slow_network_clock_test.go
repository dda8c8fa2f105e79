package engine_test

import (
	"slices"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/planner"
	"bunting.example/wqkv/internal/core/quorum"
)

// runWithNetworkDelay runs the cluster for duration, and calls afterStep after each step. Every frame takes
// delay, and those that are in flight at the end are lost.
func (c *cluster) runWithNetworkDelay(delay, duration time.Duration, afterStep func()) {
	c.runWithSlowSenders(allNodes, delay, duration, afterStep)
}

// runWithSlowSenders is runWithNetworkDelay for only the frames of senders.
func (c *cluster) runWithSlowSenders(senders []quorum.NodeID, delay, duration time.Duration, afterStep func()) {
	type delayedFrame struct {
		frame
		arrivalTime time.Duration
	}
	var queue []delayedFrame
	c.intercept = func(sent frame) bool {
		isDelayed := slices.Contains(senders, sent.from)
		if isDelayed {
			queue = append(queue, delayedFrame{sent, c.Now + delay})
		}
		return isDelayed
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

// The late frames make the anchor known after the restarts, with a lower bound that lacks the whole outage.
func TestLateReadingOfAnchorAdmitsNoLateCapture(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	c := startPaymentCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
	var lateFrames []frame
	c.intercept = func(sent frame) bool {
		if sent.from == 1 {
			lateFrames = append(lateFrames, sent)
		}
		return false
	}
	c.Advance(time.Second)
	c.intercept = nil
	c.crash(allNodes...)
	c.Advance(timeout)
	c.restartProcess(allNodes[1:]...)
	c.inFlight = append(c.inFlight, lateFrames...)
	leader := c.WaitForLeader(allNodes[1:]...)
	c.Advance(settleDelay)
	capture := c.submitByKey(leader, c.buildPayment(command.Capture, "a"))
	c.Advance(settleDelay)
	if len(c.credits) > 0 {
		t.Fatal("the hold was captured after its timeout")
	}
	c.ExpectStatus(capture, command.StatusUnavailable)
}

// The new leader has only late readings of the anchor, which still runs, so its lower bound on the clock lags by their delay.
func TestSlowLinkFromAnchorAdmitsNoLateCapture(t *testing.T) {
	t.Parallel()
	const timeout, delay = time.Second, 300 * time.Millisecond
	c := startPaymentCluster(t, func(options *engine.Options) { options.Mechanisms = planner.Mechanisms{} })
	c.ExpectStatus(c.submitByKey(1, c.buildHold("anchoring", time.Hour)), command.StatusOK)
	c.crash(4)
	var lateFrames []frame
	var arrivalTimes []time.Duration
	c.intercept = func(sent frame) bool {
		isLate := sent.from == 1 && sent.to == 4
		if isLate {
			lateFrames = append(lateFrames, sent)
			arrivalTimes = append(arrivalTimes, c.Now+delay)
		}
		return isLate
	}
	runFor := func(duration time.Duration) {
		for endTime := c.Now + duration; c.Now < endTime; c.Advance(stepInterval) {
			for len(lateFrames) > 0 && arrivalTimes[0] <= c.Now {
				c.inFlight = append(c.inFlight, lateFrames[0])
				lateFrames = lateFrames[1:]
				arrivalTimes = arrivalTimes[1:]
			}
		}
	}
	c.start(4)
	runFor(2 * time.Second)
	if err := c.nodes[1].engine.InspectReplica(sourceShard).HandOverTo(4); err != nil {
		t.Fatal(err)
	}
	c.submitByKey(1, command.Command{Kind: command.Get, Key: c.from}) // InspectReplica does not activate the shard.
	runFor(time.Second)
	hold := c.submitByKey(4, c.buildHold("a", timeout))
	runFor(timeout + delay/2)
	c.ExpectStatus(hold, command.StatusOK)
	capture := c.submitByKey(4, c.buildPayment(command.Capture, "a"))
	runFor(delay)
	if len(c.credits) > 0 {
		t.Fatal("the hold was captured after its timeout")
	}
	// From protocol version 5 the lagging clock stays, and expires_at refuses the Capture.
	if c.clusterMap.Supports(protocol.Version5) {
		c.ExpectStatus(capture, command.StatusUnavailable)
	} else {
		c.expectReason(capture, command.StatusRejected, command.ReasonHoldExpired)
	}
}

// No Advance follows an uncommitted one, so the clock continues from well before the start of the last hold.
func TestUncommittedHoldsBeforePowerLossLengthenNoLaterHold(t *testing.T) {
	t.Parallel()
	const timeout, uncommittedTime = time.Second, 400 * time.Millisecond
	c := startPaymentCluster(t)
	funding := c.BuildPut("1000")
	funding.Key = c.from
	funding.Condition = command.Condition{Overwrite: true}
	c.ExpectStatus(c.submitByKey(1, funding), command.StatusOK)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("anchoring", time.Hour)), command.StatusOK)
	c.Advance(settleDelay)
	c.setDisksStalled(true, allNodes[1:]...)
	c.submitByKey(1, c.buildHold("first", time.Hour))
	c.Advance(uncommittedTime)
	c.submitByKey(1, c.buildHold("last", time.Hour))
	c.Advance(10 * time.Millisecond)
	c.crash(allNodes...)
	c.Advance(10 * time.Second)
	// Only n1 has the holds, and the others cannot elect one of themselves.
	c.intercept = func(sent frame) bool { return sent.from != 1 && sent.to != 1 }
	c.start(allNodes...)
	leader := c.WaitForLeader(1)
	c.intercept = nil
	hold := c.buildHold("a", timeout)
	c.WaitUntil("the hold is open", func() bool { return c.WaitForResult(c.submitByKey(leader, hold)).Status == command.StatusOK })
	if count := c.getStatus(leader).Store.Payments.HoldCount; count != 4 {
		t.Fatalf("%d holds are open, expected 4", count)
	}
	c.Advance(timeout + 150*time.Millisecond)
	capture := c.submitByKey(leader, c.buildPayment(command.Capture, "a"))
	c.Advance(settleDelay)
	if len(c.credits) > 0 {
		t.Fatal("the hold was captured after its timeout")
	}
	c.expectReason(capture, command.StatusRejected, command.ReasonHoldExpired)
}
