package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func (c *paymentCluster) buildHold(idempotencyKey string, timeout time.Duration) command.Command {
	hold := c.buildPayment(command.Transfer, idempotencyKey)
	hold.Transfer.HoldTimeoutMs = timeout.Milliseconds()
	return hold
}

// expectClosingsExpire sends a closing to ids every 20 ms for 4 s, and calls endFault after the first 100 ms.
func (c *paymentCluster) expectClosingsExpire(closing command.Command, endFault func(), ids ...quorum.NodeID) {
	c.T.Helper()
	var requests []*scripted.Request
	for round := range 200 {
		if round == 5 {
			endFault()
		}
		for _, id := range ids {
			if !c.nodes[id].crashed {
				requests = append(requests, c.submitByKey(id, closing))
			}
		}
		c.Advance(20 * time.Millisecond)
	}
	expiredCount := 0
	for _, request := range requests {
		if request.Reason == command.ReasonHoldExpired {
			expiredCount++
		}
	}
	if expiredCount == 0 || len(c.credits) > 0 {
		c.T.Fatalf("%d closings got hold_expired and %d credits were sent, expected an expired hold", expiredCount, len(c.credits))
	}
}

func TestClosingAfterTimeoutIsRejectedAroundOutage(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		duration time.Duration
		setFault func(faulty *node, isActive bool)
	}{
		"pause":       {5 * time.Second, func(faulty *node, isActive bool) { faulty.crashed = isActive }},
		"brief stall": {700 * time.Millisecond, func(faulty *node, isActive bool) { faulty.diskStalled = isActive }},
		"long stall":  {5 * time.Second, func(faulty *node, isActive bool) { faulty.diskStalled = isActive }},
	} {
		for _, kind := range []command.Kind{command.Capture, command.Void} {
			t.Run(name+"/"+kind.String(), func(t *testing.T) {
				runAtEachVersion(t, func(_ *testing.T, c *paymentCluster) {
					setFaults := func(isActive bool) {
						for _, faulty := range c.nodes[3:] {
							test.setFault(faulty, isActive)
						}
					}
					c.ExpectStatus(c.submitByKey(1, c.buildHold("a", time.Second)), command.StatusOK)
					c.Advance(settleDelay)
					setFaults(true)
					c.Advance(test.duration)
					c.expectClosingsExpire(c.buildPayment(kind, "a"), func() { setFaults(false) }, allNodes...)
				})
			})
		}
	}
}

// A driver reads the time before it takes the requests, and can be paused in between.
func TestCaptureThatArrivesDuringPauseOfIterationIsRejected(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", time.Second)), command.StatusOK)
	c.Advance(800 * time.Millisecond)
	leader := c.nodes[1]
	leader.crashed = true
	c.Advance(500 * time.Millisecond)
	capture := c.submitByKey(1, c.buildPayment(command.Capture, "a"))
	leader.engine.Flush()
	leader.crashed = false
	// The request has waited for longer than the queue's timeout by the leader's time, so a refusal is right too.
	if result := c.WaitForResult(capture); result.Reason != command.ReasonHoldExpired && result.Status != command.StatusUnavailable {
		t.Fatalf("the capture gave %+v, expected hold_expired or a refusal", result)
	}
}

func TestClosingOfDueHoldDelaysNoOtherClosing(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("due", 500*time.Millisecond)), command.StatusOK)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("open", 700*time.Millisecond)), command.StatusOK)
	c.Advance(300 * time.Millisecond)
	for _, stalled := range c.nodes[3:] {
		stalled.diskStalled = true
	}
	c.Advance(300 * time.Millisecond)
	late, timely := c.submitByKey(1, c.buildPayment(command.Void, "due")), c.submitByKey(1, c.buildPayment(command.Void, "open"))
	c.Advance(200 * time.Millisecond)
	for _, stalled := range c.nodes[3:] {
		stalled.diskStalled = false
	}
	c.expectReason(late, command.StatusRejected, command.ReasonHoldExpired)
	c.ExpectStatus(timely, command.StatusOK)
}
