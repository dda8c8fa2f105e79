package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/engine"
)

func TestBacklogOfDueHoldsIsReleasedInBoundedSteps(t *testing.T) {
	t.Parallel()
	const holdCount, maxReleasesPerStep = 2000, 128
	c := startPaymentCluster(t)
	for index := range holdCount {
		hold := c.buildPayment(command.Transfer, fmt.Sprint(index))
		hold.Transfer.HoldTimeoutMs, hold.Transfer.MinBalance = 1000, -30*holdCount
		c.submitByKey(1, hold)
	}
	countHolds := func() int64 { return c.getStatus(1).Store.Payments.HoldCount }
	c.WaitUntil("all holds are open", func() bool { return countHolds() == holdCount })
	c.WaitUntil("the first hold is released", func() bool { return countHolds() < holdCount })
	// The backlog delays only the return of the amounts.
	for index := range 10 {
		c.expectReason(c.submitByKey(1, c.buildPayment(command.Capture, fmt.Sprint(index*holdCount/10))), command.StatusRejected, command.ReasonHoldExpired)
	}
	for start, previousCount := c.Now, countHolds(); previousCount > 0; previousCount = countHolds() {
		if c.Advance(stepInterval); previousCount-countHolds() > maxReleasesPerStep || c.Now-start > time.Second {
			t.Fatalf("the holds went from %d to %d after %v, expected at most %d per step and none after 1 s", previousCount, countHolds(), c.Now-start, maxReleasesPerStep)
		}
	}
	c.expectBalances(3, "100", "100")
}

// A driver reads the time before it takes the requests, and can be paused in between.
func TestHoldThatArrivesDuringPauseOfIterationDoesNotExpireEarly(t *testing.T) {
	t.Parallel()
	const timeout, pause = time.Second, 300 * time.Millisecond
	runAtEachVersion(t, func(t *testing.T, c *paymentCluster) {
		earlier, hold := c.buildPayment(command.Transfer, "earlier"), c.buildPayment(command.Transfer, "a")
		earlier.Transfer.HoldTimeoutMs, hold.Transfer.HoldTimeoutMs = timeout.Milliseconds(), timeout.Milliseconds()
		c.ExpectStatus(c.submitByKey(1, earlier), command.StatusOK)
		leader := c.nodes[1]
		leader.crashed = true
		c.Advance(pause) // an Advance is due by now
		leader.engine.SetTime(leader.getTime())
		c.Advance(pause)
		startTime, opened := c.Now, c.submitByKey(1, hold)
		leader.engine.Flush()
		leader.crashed = false
		c.ExpectStatus(opened, command.StatusOK)
		c.WaitUntil("both holds have expired", func() bool { return c.getStatus(1).Store.Payments.HoldCount == 0 })
		if elapsed := c.Now - startTime; elapsed < timeout {
			t.Fatalf("the hold expired after %v, expected at least %v", elapsed, timeout)
		}
	})
}

func TestKeyThatArrivesDuringPauseOfIterationDoesNotExpireEarly(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, checkKeyThatArrivesDuringPause)
}

func checkKeyThatArrivesDuringPause(t *testing.T, c *paymentCluster) {
	const pause = 300 * time.Millisecond
	c.ExpectStatus(c.submitByKey(1, c.buildHold("earlier", time.Second)), command.StatusOK)
	leader := c.nodes[1]
	leader.crashed = true
	c.Advance(pause) // an Advance is due by now
	leader.engine.SetTime(leader.getTime())
	c.Advance(pause)
	startTime, added := c.Now, c.submitByKey(1, c.buildKeyedIncrement("a"))
	leader.engine.Flush()
	leader.crashed = false
	expectedVersion := c.ExpectStatus(added, command.StatusOK).Version
	c.requireFirstSend()
	c.Advance(startTime + idempotencyRetention - 10*stepInterval - c.Now)
	if version := c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement("a")), command.StatusOK).Version; version != expectedVersion {
		t.Fatalf("a resend within the retention has version %d, expected %d", version, expectedVersion)
	}
}

func TestHoldExpiresUnderWritesInEveryIteration(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	hold := c.buildPayment(command.Transfer, "a")
	hold.Transfer.HoldTimeoutMs = 1000
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	for start := c.Now; c.getStatus(1).Store.Payments.HoldCount > 0; c.Advance(stepInterval) {
		if c.Now-start > 1200*time.Millisecond {
			t.Fatalf("the hold is open after %v, and its timeout is 1 s", c.Now-start)
		}
		put := c.BuildPut("1")
		put.Key = c.findKey("other", sourceShard)
		c.nodes[1].engine.SetTime(engine.Time{Monotonic: c.Now + stepInterval, UnixMs: c.getUnixMs()})
		c.submitByKey(1, put)
	}
}
