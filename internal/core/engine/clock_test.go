package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

const clockJump = 8 * time.Hour

func (c *cluster) setAllClockErrors(clockError time.Duration) {
	for _, id := range allNodes {
		c.nodes[id].clockErrorMs = clockError.Milliseconds()
	}
}

func (c *cluster) buildIncrementAhead(lead time.Duration) command.Command {
	increment := c.buildIncrement()
	increment.RequestID = command.BuildRequestID(c.getUnixMs()+lead.Milliseconds(), 0, c.newID())
	return increment
}

func TestBriefJumpOfAllClocksLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for _, jump := range []time.Duration{clockJump, -clockJump} {
		c := startCluster(t)
		c.Advance(2 * retention)
		c.Put(1, "0")
		first := c.buildIncrement()
		c.ExpectStatus(c.Submit(1, first), command.StatusOK)
		c.setAllClockErrors(jump)
		c.Advance(3 * time.Second)
		// A client on the same wrong time must not leave a request ID from the future.
		if result := c.WaitForResult(c.Submit(1, c.buildIncrementAhead(jump))); result.Status == command.StatusOK {
			t.Fatalf("a request ID that is off by %v was accepted", jump)
		}
		c.setAllClockErrors(0)
		c.Advance(settleDelay)
		c.ExpectStatus(c.Submit(1, c.buildIncrement()), command.StatusOK)
		c.ExpectStatus(c.Submit(1, first), command.StatusOK)
		c.expectValue("2", 1)

		_, view, err := c.nodes[1].engine.OpenView(dataShard)
		if err != nil {
			t.Fatal(err)
		}
		if leadMs := view.GetRequestHorizonMs() - c.getUnixMs(); leadMs > 2000 {
			t.Fatalf("a restore would wait %d ms", leadMs)
		}
		view.Release()
	}
}

func TestBootWithAllClocksAheadExpiresNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Put(1, "0")
	first := c.buildIncrement()
	c.ExpectStatus(c.Submit(1, first), command.StatusOK)
	c.setAllClockErrors(clockJump)
	c.start(allNodes...)
	c.Advance(3 * time.Second)
	c.setAllClockErrors(0)
	c.Advance(settleDelay)
	leader := c.WaitForLeader(allNodes...)
	c.ExpectStatus(c.Submit(leader, first), command.StatusOK)
	c.ExpectStatus(c.Submit(leader, c.buildIncrement()), command.StatusOK)
	c.expectValue("2", leader)
}

func TestLongJumpOfAllNodeClocksRefusesNoWriteAfterItEnds(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.setAllClockErrors(clockJump)
	c.Advance(2 * retention)
	if count := c.getStatus(1).Store.OutcomeCount; count > 0 {
		t.Fatalf("%d outcomes remain, expected the jump to have been believed", count)
	}
	c.setAllClockErrors(0)
	c.Advance(settleDelay)
	c.Put(1, "new")
}

func TestLastingCorrectionOfAllClocksIsBelieved(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Put(1, "0")
	c.setAllClockErrors(clockJump)
	c.Advance(11 * time.Second)
	c.ExpectStatus(c.Submit(1, c.buildIncrementAhead(clockJump)), command.StatusOK)
}

// A write waits for a quorum for some time, so it can be admitted during an outage and applied after it.
func TestRequestIDFromTheFutureIsRefusedWithoutAgreedTime(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"with an earlier agreement": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.Put(1, "0")
			c.CutLinks(allNodes, allNodes)
			if isRestarted {
				c.start(allNodes...)
			}
			c.Advance(3 * time.Second)
			var requests []*scripted.Request
			for _, id := range allNodes {
				requests = append(requests, c.Submit(id, c.buildIncrementAhead(365*24*time.Hour)))
			}
			c.Heal()
			for _, request := range requests {
				if result := c.WaitForResult(request); result.Refusal != command.RefusalClockSkew {
					t.Errorf("the status is %v with refusal %v, expected clock_skew", result.Status, result.Refusal)
				}
			}
			c.expectValue("0", c.WaitForLeader(allNodes...))
		})
	}
}
