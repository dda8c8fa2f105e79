package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func TestBacklogOfDueHoldsIsReleasedInBoundedSteps(t *testing.T) {
	const holdCount, maxReleasesPerStep = 2000, 128
	c := startPaymentCluster(t)
	for index := range holdCount {
		hold := c.buildPayment(command.Transfer, fmt.Sprint(index))
		hold.HoldTimeoutMs, hold.MinBalance = 1000, -30*holdCount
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
