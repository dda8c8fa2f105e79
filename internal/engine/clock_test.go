package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/command"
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
	for _, jump := range []time.Duration{clockJump, -clockJump} {
		c := startCluster(t)
		c.advance(2 * retention)
		c.put(1, "0")
		first := c.buildIncrement()
		c.expectStatus(c.submit(1, first), command.StatusOK)
		c.setAllClockErrors(jump)
		c.advance(3 * time.Second)
		// A client on the same wrong time must not leave a request ID from the future.
		if result := c.waitForResult(c.submit(1, c.buildIncrementAhead(jump))); result.Status == command.StatusOK {
			t.Fatalf("a request ID that is off by %v was accepted", jump)
		}
		c.setAllClockErrors(0)
		c.advance(settleDelay)
		c.expectStatus(c.submit(1, c.buildIncrement()), command.StatusOK)
		c.expectStatus(c.submit(1, first), command.StatusOK)
		c.expectValue("2", 1)

		_, snapshot, err := c.nodes[1].engine.CaptureShard(dataShard)
		if err != nil {
			t.Fatal(err)
		}
		if leadMs := snapshot.GetRequestHorizonMs() - c.getUnixMs(); leadMs > 2000 {
			t.Fatalf("a restore would wait %d ms", leadMs)
		}
		snapshot.Release()
	}
}

func TestBootWithAllClocksAheadExpiresNothing(t *testing.T) {
	c := startCluster(t)
	c.put(1, "0")
	first := c.buildIncrement()
	c.expectStatus(c.submit(1, first), command.StatusOK)
	c.setAllClockErrors(clockJump)
	c.start(allNodes...)
	c.advance(3 * time.Second)
	c.setAllClockErrors(0)
	c.advance(settleDelay)
	leader := c.waitForLeader(allNodes...)
	c.expectStatus(c.submit(leader, first), command.StatusOK)
	c.expectStatus(c.submit(leader, c.buildIncrement()), command.StatusOK)
	c.expectValue("2", leader)
}

func TestLongJumpOfAllNodeClocksRefusesNoWriteAfterItEnds(t *testing.T) {
	c := startCluster(t)
	c.setAllClockErrors(clockJump)
	c.advance(2 * retention)
	if count := c.getStatus(1).Store.OutcomeCount; count > 0 {
		t.Fatalf("%d outcomes remain, expected the jump to have been believed", count)
	}
	c.setAllClockErrors(0)
	c.advance(settleDelay)
	c.put(1, "new")
}

func TestLastingCorrectionOfAllClocksIsBelieved(t *testing.T) {
	c := startCluster(t)
	c.put(1, "0")
	c.setAllClockErrors(clockJump)
	c.advance(11 * time.Second)
	c.expectStatus(c.submit(1, c.buildIncrementAhead(clockJump)), command.StatusOK)
}
