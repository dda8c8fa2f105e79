package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// rebootWithClockErrors stops all nodes for outage, starts as many as there are clockErrors, and returns the leader.
func (c *cluster) rebootWithClockErrors(outage time.Duration, clockErrors ...time.Duration) quorum.NodeID {
	c.T.Helper()
	c.crash(allNodes...)
	c.Now += outage
	running := allNodes[:len(clockErrors)]
	for index, id := range running {
		c.nodes[id].clockErrorMs = clockErrors[index].Milliseconds()
	}
	c.restartProcess(running...)
	leader := c.WaitForLeader(running...)
	c.Advance(settleDelay)
	return leader
}

func TestClocksBehindAppliedRequestIDRefuseNoWriteAfterReboot(t *testing.T) {
	t.Parallel()
	for _, clockErrors := range [][]time.Duration{{0, -clockJump, -clockJump}, {-clockJump, -2 * clockJump, 0}} {
		for _, idleTime := range []time.Duration{0, 3 * retention} { // the outcome is stored, or has expired
			c := startCluster(t)
			c.Put(1, "0")
			c.Advance(idleTime)
			leader := c.rebootWithClockErrors(time.Hour, clockErrors...)
			increment := c.buildIncrement()
			for range 2 {
				c.ExpectStatus(c.Submit(leader, increment), command.StatusOK)
				c.Advance(2 * retention)
			}
			c.expectValue("1", leader)
			if result := c.WaitForResult(c.Submit(leader, c.buildIncrementAhead(time.Hour))); result.Refusal != command.RefusalClockSkew {
				t.Errorf("a request ID ahead of all clocks got %+v, expected clock_skew", result)
			}
		}
	}
}

// The outage exceeds the clocks' error, so no applied request ID shows them to be slow.
func TestSlowClocksRefuseNoRequestIDAfterLongOutage(t *testing.T) {
	t.Parallel()
	t.Run("reboot with two right clocks", func(t *testing.T) {
		c := startCluster(t)
		c.Put(c.rebootWithClockErrors(2*clockJump, -clockJump, -clockJump, 0, 0), "new")
	})
	t.Run("reboot with one right clock", func(t *testing.T) {
		c := startPaymentCluster(t)
		leader := c.rebootWithClockErrors(2*clockJump, 0, -clockJump, -clockJump)
		c.Put(leader, "new")
		c.ExpectStatus(c.submitByKey(leader, c.buildHoldAhead(0)), command.StatusOK)
		keyed := c.buildHold("keyed", time.Hour)
		keyed.FirstSentMs = c.getUnixMs()
		c.ExpectStatus(c.submitByKey(leader, keyed), command.StatusOK)
	})
	t.Run("restart with one right clock", func(t *testing.T) {
		c := startPaymentCluster(t)
		c.setWallClockErrors(-clockJump, 1, 2)
		c.restartAround(func() { c.Now += 2 * clockJump }, 1, 2, 3)
		c.expectWriteWithin(recoveryTimeout+stepDownTimeout, 1, 2, 3)
	})
}

func TestFutureRequestIDThatOneFastClockAdmitsAppliesOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Put(1, "0")
	leader := c.rebootWithClockErrors(0, clockJump, -50*time.Second, -50*time.Second)
	result := c.WaitForResult(c.Submit(leader, c.buildIncrementAhead(clockJump+command.MaxRequestIDLead+time.Minute)))
	if result.Refusal != command.RefusalClockSkew {
		t.Errorf("a request ID ahead of all clocks got %+v, expected clock_skew", result)
	}
	future := c.buildIncrementAhead(clockJump)
	for range 3 {
		c.ExpectStatus(c.Submit(leader, future), command.StatusOK)
		c.Advance(2 * retention)
	}
	c.ExpectStatus(c.Submit(leader, c.buildIncrement()), command.StatusOK)
	c.expectValue("2", leader)
}

func TestFirstSendFromTheFutureIsRefused(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.Advance(settleDelay)
	for lead, expected := range map[time.Duration]command.Status{
		command.MaxRequestIDLead - time.Minute: command.StatusOK,
		command.MaxRequestIDLead + time.Minute: command.StatusInvalid,
	} {
		hold := c.buildHold(lead.String(), time.Hour)
		hold.FirstSentMs = c.getUnixMs() + lead.Milliseconds()
		c.ExpectStatus(c.submitByKey(1, hold), expected)
	}
}

func (c *paymentCluster) buildHoldAhead(lead time.Duration) command.Command {
	hold := c.buildHold("replaced", time.Hour)
	hold.Flags &^= command.FlagIdempotencyKey
	hold.RequestID = command.BuildRequestID(c.getUnixMs()+lead.Milliseconds(), 0, c.newID())
	return hold
}

func TestFastMinorityMakesNoClosedHoldLookMissing(t *testing.T) {
	t.Parallel()
	const lead = command.MaxRequestIDLead + 2*time.Minute
	for _, clockErrors := range [][]time.Duration{{lead, lead, 0, 0}, {lead, lead, 0}} {
		t.Run(fmt.Sprint(len(clockErrors), " nodes"), func(t *testing.T) {
			c := startPaymentCluster(t)
			leader := c.rebootWithClockErrors(0, clockErrors...)
			c.ExpectStatus(c.submitByKey(leader, c.buildHoldAhead(0)), command.StatusOK)
			hold := c.buildHoldAhead(lead)
			c.ExpectStatus(c.submitByKey(leader, hold), command.StatusOK)
			c.ExpectStatus(c.submitByKey(leader, deriveClosing(command.Void, hold)), command.StatusOK)
			c.requireFirstSend()
			c.setAllClockErrors(0)
			c.restartProcess(allNodes[len(clockErrors):]...)
			c.Advance(3 * idempotencyRetention)
			c.ExpectStatus(c.submitByKey(c.WaitForLeader(allNodes...), deriveClosing(command.Void, hold)), command.StatusOK)
			c.restartAfterSkip(lead)
			c.Advance(3 * idempotencyRetention) // the seals from before the outage do not count
			c.ExpectStatus(c.submitByKey(c.WaitForLeader(allNodes...), deriveClosing(command.Void, hold)), command.StatusExpired)
		})
	}
}

func TestSlowClockRefusesNoHoldAfterRestartOrBesideAgreedClocks(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.setWallClockErrors(-clockJump, 1)
	c.restartWithInheritedClocks(time.Second, 1, 2, 3)
	c.ExpectStatus(c.submitByKey(c.WaitForLeader(1, 2, 3), c.buildHoldAhead(0)), command.StatusOK)
	leader := c.rebootWithClockErrors(time.Second, -clockJump, 0, 0, 0)
	c.ExpectStatus(c.submitByKey(leader, c.buildHoldAhead(0)), command.StatusOK)
}
