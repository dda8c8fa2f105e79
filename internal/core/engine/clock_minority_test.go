package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// runWithWrongMinority gives nodes 1 and 2 clockError, and runs test once with each count of dead nodes. Node 1 leads.
func runWithWrongMinority(t *testing.T, clockError time.Duration, test func(c *paymentCluster)) {
	for deadCount := range 3 {
		t.Run(fmt.Sprint(deadCount, " dead"), func(t *testing.T) {
			c := startPaymentCluster(t)
			c.crash(allNodes[nodeCount-deadCount:]...)
			c.nodes[1].clockErrorMs, c.nodes[2].clockErrorMs = clockError.Milliseconds(), clockError.Milliseconds()
			c.Advance(2 * retention)
			test(c)
		})
	}
}

func TestSlightlySlowMinorityCancelsNoAppliedWrite(t *testing.T) {
	t.Parallel()
	runWithWrongMinority(t, -50*time.Second, func(c *paymentCluster) {
		resolve := c.buildResolve("applied", c.getUnixMs())
		c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("applied")), command.StatusOK)
		c.waitForIdempotencyExpiry()
		c.expectReason(c.submitByKey(1, resolve), command.StatusNotFound, command.ReasonExpired)
	})
}

func TestSlightlyFastMinorityExpiresNoRequestIDEarly(t *testing.T) {
	t.Parallel()
	runWithWrongMinority(t, 50*time.Second, func(c *paymentCluster) {
		put := c.BuildPut("1")
		put.Key = c.from
		for range 2 {
			c.ExpectStatus(c.submitByKey(1, put), command.StatusOK)
			c.Advance(retention - time.Second)
		}
	})
}

func TestSlowHalfOfLiveClocksRefusesNoRequestID(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.crash(5)
	c.nodes[1].clockErrorMs, c.nodes[2].clockErrorMs = -clockJump.Milliseconds(), -clockJump.Milliseconds()
	c.restartProcess(allNodes[:4]...)
	c.expectWriteWithin(recoveryTimeout+stepDownTimeout, allNodes[:4]...)
}

func TestFastHalfOfLiveClocksAdmitsNoFutureRequestID(t *testing.T) {
	t.Parallel()
	for _, fastNodes := range [][]quorum.NodeID{{1, 2}, {3, 4}} {
		c := startCluster(t)
		c.Put(1, "0")
		c.crash(5)
		for _, id := range fastNodes {
			c.nodes[id].clockErrorMs = clockJump.Milliseconds()
		}
		c.Advance(2 * retention)
		if result := c.WaitForResult(c.Submit(1, c.buildIncrementAhead(clockJump))); result.Refusal != command.RefusalClockSkew {
			t.Errorf("with the fast nodes %v, the status is %v with refusal %v, expected clock_skew", fastNodes, result.Status, result.Refusal)
		}
		c.ExpectStatus(c.Submit(1, c.buildIncrement()), command.StatusOK)
	}
}

// After a reboot, two fast clocks of four look like two slow ones, so the request ID is admitted.
func TestFutureRequestIDAdmittedAfterRebootAppliesOnce(t *testing.T) {
	t.Parallel()
	const lead = command.MaxRequestIDLead + 2*time.Minute
	c := startCluster(t)
	c.Put(1, "0")
	c.crash(5)
	c.nodes[1].clockErrorMs, c.nodes[2].clockErrorMs = lead.Milliseconds(), lead.Milliseconds()
	c.restartProcess(allNodes[:4]...)
	leader := c.WaitForLeader(allNodes[:4]...)
	c.Advance(settleDelay)
	increment := c.buildIncrementAhead(lead)
	expectedVersion := c.ExpectStatus(c.Submit(leader, increment), command.StatusOK).Version
	c.Advance(3 * retention)
	c.setAllClockErrors(0)
	c.restartProcess(5)
	resolve := command.Command{Kind: command.Resolve, Key: increment.Key, RequestID: increment.RequestID}
	answeredCount := 0
	for end := c.Now + lead + retention; c.Now < end; c.Advance(retention) {
		leader = c.WaitForLeader(allNodes...)
		if result := c.WaitForResult(c.Submit(leader, resolve)); result.GetResolveOutcome() == "canceled" {
			t.Fatalf("at %v Resolve canceled the applied write", c.Now)
		}
		if result := c.WaitForResult(c.Submit(leader, increment)); result.Status.IsDefinite() {
			if answeredCount++; result.Status != command.StatusOK || result.Version != expectedVersion {
				t.Fatalf("at %v a resend returned %+v, expected version %d", c.Now, result, expectedVersion)
			}
		}
	}
	if answeredCount == 0 {
		t.Error("no resend returned the first outcome")
	}
}
