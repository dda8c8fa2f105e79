package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// restartWithInheritedClocks stops all nodes for duration, and restarts those of ids on machines that have not rebooted.
func (c *paymentCluster) restartWithInheritedClocks(duration time.Duration, ids ...quorum.NodeID) {
	c.T.Helper()
	c.restartAround(func() { c.Advance(duration) }, ids...)
}

func (c *paymentCluster) restartAround(runOutage func(), ids ...quorum.NodeID) {
	c.T.Helper()
	saved, savedAt := map[quorum.NodeID][]byte{}, c.Now
	for _, id := range ids {
		saved[id] = c.nodes[id].engine.EncodeClocks()
	}
	c.crash(allNodes...)
	runOutage()
	duration := c.Now - savedAt
	c.restartProcess(ids...)
	for _, id := range ids {
		c.nodes[id].engine.InheritClocks(saved[id], duration, c.Now)
	}
}

func TestOutageOfAllProcessesCountsWithoutWallClocks(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	for _, clockError := range []time.Duration{-8 * time.Second, 0, time.Hour} {
		t.Run(fmt.Sprint(clockError), func(t *testing.T) {
			c := startPaymentCluster(t)
			deadline := c.Now + timeout
			c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
			c.Advance(time.Second)
			// The anchor, node 1, stays down, and the first restarted processes stop before they hear any other.
			c.restartWithInheritedClocks(4*time.Second, 3, 4, 5)
			c.setWallClockErrors(clockError, allNodes...)
			c.restartWithInheritedClocks(4*time.Second, 3, 4, 5)
			leader := c.WaitForLeader(3, 4, 5)
			c.Advance(settleDelay)
			restored := c.restoreRecordsOf(t, leader)
			restored.expectExpiryAt(1, restored.Now+deadline-c.Now-10*time.Millisecond)
			c.expectExpiryAt(leader, deadline)
		})
	}
}

// A suspension of the anchor's machine leaves its clock behind an inherited bound.
func TestHeardClockOverridesInheritedBound(t *testing.T) {
	t.Parallel()
	c := startWithHold(t, time.Minute)
	saved := c.nodes[2].engine.EncodeClocks()
	c.restartProcess(2)
	c.nodes[2].engine.InheritClocks(saved, time.Hour, c.Now)
	c.Advance(recoveryTimeout + settleDelay)
	c.restoreRecordsOf(t, 2).expectCapture(1, "a")
}

// Without a quorum no later Advance invalidates the inherited bound.
func TestHeardClockOverridesInheritedBoundWithoutQuorum(t *testing.T) {
	t.Parallel()
	c := startWithHold(t, time.Minute)
	saved := c.nodes[2].engine.EncodeClocks()
	c.crash(3, 4, 5)
	c.restartProcess(2)
	c.nodes[2].engine.InheritClocks(saved, time.Hour, c.Now)
	c.Advance(recoveryTimeout + settleDelay)
	c.restoreRecordsOf(t, 2).expectCapture(1, "a")
}

func TestRestartBesideSlowClocksRefusesNoRequestID(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.setWallClockErrors(-clockJump, 1, 2)
	c.restartWithInheritedClocks(time.Second, 1, 2, 3)
	c.expectWriteWithin(recoveryTimeout+stepDownTimeout, 1, 2, 3)
}

func TestRestartBesideFastClocksAdmitsNoFutureRequestID(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.setWallClockErrors(clockJump, 1, 2)
	c.restartWithInheritedClocks(time.Second, 1, 2, 3, 4)
	leader := c.WaitForLeader(1, 2, 3, 4)
	c.Advance(settleDelay)
	if result := c.WaitForResult(c.Submit(leader, c.buildIncrementAhead(clockJump))); result.Refusal != command.RefusalClockSkew {
		t.Errorf("the status is %v with refusal %v, expected clock_skew", result.Status, result.Refusal)
	}
}

func TestCorrectionOfAllClocksDuringRestartRefusesNoRequestID(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.setAllClockErrors(-clockJump)
	c.Advance(2 * retention)
	c.setAllClockErrors(0)
	c.restartWithInheritedClocks(time.Second, allNodes...)
	c.expectWriteWithin(recoveryTimeout+stepDownTimeout, allNodes...)
}

func TestKeysExpireAfterRestartWithHalfOfPeersDeadIfClocksConfirmAgreedTime(t *testing.T) {
	t.Parallel()
	for clockError, expectedCount := range map[time.Duration]int64{0: 0, -clockJump: 1, clockJump: 1} {
		c := startPaymentCluster(t)
		c.Advance(2 * retention)
		c.addDeadNodes()
		c.setAllClockErrors(clockError)
		c.restartWithInheritedClocks(time.Second, allNodes...)
		leader := c.WaitForLeader(allNodes...)
		resolve := c.buildResolve("a", c.getUnixMs()+min(clockError, 0).Milliseconds())
		c.ExpectStatus(c.submitByKey(leader, c.buildKeyedIncrement("a")), command.StatusOK)
		c.requireFirstSend()
		c.Advance(2 * idempotencyRetention)
		if count := c.getStatus(leader).Store.Payments.IdempotencyCount; count != expectedCount {
			t.Errorf("with the clock error %v, %d keys remain, expected %d", clockError, count, expectedCount)
		}
		if result := c.WaitForResult(c.submitByKey(leader, resolve)); result.GetResolveOutcome() == "canceled" {
			t.Errorf("with the clock error %v, Resolve canceled an applied write", clockError)
		}
	}
}

// restartAfterSkip is restartWithInheritedClocks for all nodes, without the steps of a long duration.
func (c *paymentCluster) restartAfterSkip(duration time.Duration) {
	c.restartAround(func() { c.Now += duration }, allNodes...)
}

// A bound loses 0.1% of its age, which is 86 s after a day.
func TestNoHoldIsCapturedLateAfterLongOutage(t *testing.T) {
	t.Parallel()
	const outage = 24 * time.Hour
	for name, runOutage := range map[string]func(c *paymentCluster){
		"all processes restart": func(c *paymentCluster) { c.restartAfterSkip(outage) },
		"all processes restart twice": func(c *paymentCluster) {
			c.restartAfterSkip(outage)
			c.restartWithInheritedClocks(time.Second, allNodes...)
		},
		"two processes survive": func(c *paymentCluster) {
			c.crash(1, 2, 3)
			c.Now += outage
			c.restartProcess(1, 2, 3)
		},
	} {
		runCase := func(_ *testing.T, c *paymentCluster) {
			c.ExpectStatus(c.submitByKey(1, c.buildHold("a", outage)), command.StatusOK)
			c.Advance(time.Second)
			c.ExpectStatus(c.submitByKey(1, c.buildHold("long", outage+time.Minute)), command.StatusOK)
			runOutage(c)
			for end := c.Now + recoveryTimeout + settleDelay; c.Now < end; c.Advance(20 * time.Millisecond) {
				for _, id := range allNodes {
					c.submitByKey(id, c.buildPayment(command.Capture, "a"))
				}
			}
			leader := c.WaitForLeader(allNodes...)
			c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Capture, "a")), command.StatusUnavailable)
			c.expectCapture(leader, "long")
		}
		t.Run(name, func(t *testing.T) { runAtEachVersion(t, runCase) })
	}
}

// The inherited bound has lost 86 s to its allowance for drift. So the shard's clock may omit time, and the caller's clock counts.
func TestCallersClockCountsAfterInheritedBoundHasDrifted(t *testing.T) {
	t.Parallel()
	const outage = 24 * time.Hour
	c := startPaymentClusterAt(t, protocol.Latest)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", outage)), command.StatusOK)
	c.Advance(time.Second)
	c.setWallClockErrors(-30*time.Second, allNodes...)
	c.restartAfterSkip(outage)
	leader := c.WaitForLeader(allNodes...)
	c.Advance(settleDelay)
	late := c.buildPayment(command.Capture, "a")
	late.Capture.SentAtMs = c.getUnixMs()
	c.ExpectStatus(c.submitByKey(leader, late), command.StatusUnavailable)
	c.expectCapture(leader, "a") // no other clock shows that the timeout has passed
}

func TestSalvageAfterLongOutageRevivesNoHold(t *testing.T) {
	t.Parallel()
	const outage = 24 * time.Hour
	for _, version := range []protocol.Version{protocol.Version4, protocol.Latest} {
		for _, clockError := range []time.Duration{0, time.Hour} {
			t.Run(fmt.Sprintf("version %d, clock error %v", version, clockError), func(t *testing.T) {
				c := startPaymentClusterAt(t, version)
				deadline := c.Now + outage
				c.ExpectStatus(c.submitByKey(1, c.buildHold("a", outage)), command.StatusOK)
				c.Advance(time.Second)
				c.ExpectStatus(c.submitByKey(1, c.buildHold("long", outage+time.Minute)), command.StatusOK)
				c.Advance(settleDelay)
				crashTime := c.Now
				c.restartAround(func() { c.Now += outage }, 4)
				c.setWallClockErrors(clockError, 4)
				c.Advance(settleDelay)
				restored := c.restoreRecordsOf(t, 4)
				// The inherited bound on the shard's clock loses 0.1% of its age.
				expectedTime := restored.Now + deadline - c.Now + (c.Now-crashTime)/1000
				restored.ExpectStatus(restored.submitByKey(1, restored.buildPayment(command.Capture, "a")), command.StatusUnavailable)
				restored.expectCapture(1, "long")
				restored.expectRefusalUntilExpiryAt("a", expectedTime)
			})
		}
	}
}

// The excess age of node 5's readings is what it sees if the anchor's machine was suspended while node 5 was down.
func TestInheritedBoundFromBeforeHoldDoesNotExpireIt(t *testing.T) {
	t.Parallel()
	for _, running := range [][]quorum.NodeID{allNodes, {3, 4, 5}} {
		for _, isCaughtUp := range []bool{false, true} {
			c := startPaymentCluster(t)
			c.ExpectStatus(c.submitByKey(1, c.buildHold("earlier", 2*time.Hour)), command.StatusOK)
			c.Advance(settleDelay)
			saved := c.nodes[5].engine.EncodeClocks()
			if !isCaughtUp {
				c.crash(5)
			}
			c.Advance(2 * time.Second)
			c.ExpectStatus(c.submitByKey(1, c.buildHold("a", time.Minute)), command.StatusOK)
			c.Advance(settleDelay)
			c.crash(allNodes...)
			c.restartProcess(running...)
			c.nodes[5].engine.InheritClocks(saved, time.Hour, c.Now)
			leader := c.WaitForLeader(running...)
			c.Advance(settleDelay)
			c.restoreRecordsOf(t, 5).expectCapture(1, "a")
			c.expectCapture(leader, "a")
		}
	}
}
