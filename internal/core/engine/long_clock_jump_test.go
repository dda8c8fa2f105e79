package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func TestLongJumpOfClientAndNodeClocksRefusesNoWriteAfterItEnds(t *testing.T) {
	t.Parallel()
	for name, isAtBoot := range map[string]bool{"while running": false, "at a boot": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			before := c.BuildPut("before")
			c.ExpectStatus(c.Submit(1, before), command.StatusOK)
			if c.setAllClockErrors(clockJump); isAtBoot {
				c.start(allNodes...)
			}
			c.Advance(2 * retention)
			during := c.BuildPut("during")
			during.RequestID = c.buildIncrementAhead(clockJump).RequestID
			c.ExpectStatus(c.Submit(c.WaitForLeader(allNodes...), during), command.StatusOK)
			c.Advance(2 * retention)

			c.setAllClockErrors(0)
			c.Partition(5) // it then gets the gaps in a state copy
			c.Advance(retention + 2*settleDelay)
			leader := c.WaitForLeader(allNodes[:4]...)
			for range 100 {
				c.Put(leader, largeValue)
			}
			c.Put(leader, "0")
			after := c.buildIncrement()
			for range 2 {
				c.ExpectStatus(c.Submit(leader, after), command.StatusOK)
				c.Advance(retention / 4)
			}
			c.Heal()
			c.expectEqualReplicas()

			c.setAllClockErrors(clockJump - 4*retention)
			c.Advance(retention + 2*settleDelay)
			c.ExpectStatus(c.Submit(leader, during), command.StatusExpired)
			c.expectValue("1", leader)
		})
	}
}

// Each cancellation of an old request ID splits a gap of the past, and a shard keeps only 16 gaps.
func TestOldResolvesCloseNoGapOfJump(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.Put(1, "before")
	c.setAllClockErrors(clockJump)
	c.Advance(2 * retention)
	during := c.BuildPut("during")
	during.RequestID = c.buildIncrementAhead(clockJump).RequestID
	c.ExpectStatus(c.Submit(1, during), command.StatusOK)
	c.Advance(2 * retention)
	c.setAllClockErrors(0)
	c.Advance(retention + 2*settleDelay)
	oldMs := c.getUnixMs() - 100*clockJump.Milliseconds()
	for index := range int64(20) {
		c.WaitForResult(c.Submit(1, command.Command{Kind: command.Resolve, Key: during.Key, RequestID: command.BuildRequestID(oldMs+index*120_000, 0, 1)}))
		c.Advance(retention)
	}
	c.Put(1, "after")
}
