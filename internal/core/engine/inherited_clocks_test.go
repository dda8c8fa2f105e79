package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// restartWithInheritedClocks stops all nodes for duration, and restarts those of ids on machines that have not rebooted.
func (c *paymentCluster) restartWithInheritedClocks(duration time.Duration, ids ...quorum.NodeID) {
	c.T.Helper()
	saved := map[quorum.NodeID][]byte{}
	for _, id := range ids {
		saved[id] = c.nodes[id].engine.EncodeClocks()
	}
	c.crash(allNodes...)
	c.Advance(duration)
	c.restartProcess(ids...)
	for _, id := range ids {
		c.nodes[id].engine.InheritClocks(saved[id], duration, c.Now)
	}
}

func TestOutageOfAllProcessesCountsWithoutWallClocks(t *testing.T) {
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
	c := startWithHold(t, time.Minute)
	saved := c.nodes[2].engine.EncodeClocks()
	c.restartProcess(2)
	c.nodes[2].engine.InheritClocks(saved, time.Hour, c.Now)
	c.Advance(recoveryTimeout + settleDelay)
	c.restoreRecordsOf(t, 2).expectCapture(1, "a")
}

func TestRestartBesideSlowClocksRefusesNoRequestID(t *testing.T) {
	c := startPaymentCluster(t)
	c.setWallClockErrors(-clockJump, 1, 2)
	c.restartWithInheritedClocks(time.Second, 1, 2, 3)
	c.expectWriteWithin(recoveryTimeout+stepDownTimeout, 1, 2, 3)
}

func TestRestartBesideFastClocksAdmitsNoFutureRequestID(t *testing.T) {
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
	c := startPaymentCluster(t)
	c.setAllClockErrors(-clockJump)
	c.Advance(2 * retention)
	c.setAllClockErrors(0)
	c.restartWithInheritedClocks(time.Second, allNodes...)
	c.expectWriteWithin(recoveryTimeout+stepDownTimeout, allNodes...)
}

func TestKeysExpireAfterRestartWithHalfOfPeersDeadIfClocksConfirmAgreedTime(t *testing.T) {
	for clockError, expectedCount := range map[time.Duration]int64{0: 0, -clockJump: 1, clockJump: 1} {
		c := startPaymentCluster(t)
		c.Advance(2 * retention)
		c.addDeadNodes()
		c.setAllClockErrors(clockError)
		c.restartWithInheritedClocks(time.Second, allNodes...)
		leader := c.WaitForLeader(allNodes...)
		resolve := c.buildResolve("a", c.getUnixMs()+min(clockError, 0).Milliseconds())
		c.ExpectStatus(c.submitByKey(leader, c.buildKeyedIncrement("a")), command.StatusOK)
		c.Advance(2 * idempotencyRetention)
		if count := c.getStatus(leader).Store.Payments.IdempotencyCount; count != expectedCount {
			t.Errorf("with the clock error %v, %d keys remain, expected %d", clockError, count, expectedCount)
		}
		if result := c.WaitForResult(c.submitByKey(leader, resolve)); result.GetResolveOutcome() == "canceled" {
			t.Errorf("with the clock error %v, Resolve canceled an applied write", clockError)
		}
	}
}
