package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

// runAtEachVersion runs test on a cluster of each supported protocol version.
func runAtEachVersion(t *testing.T, test func(t *testing.T, c *paymentCluster)) {
	for version := protocol.Version4; version <= protocol.Latest; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { test(t, startPaymentClusterAt(t, version)) })
	}
}

func deriveClosing(kind command.Kind, hold command.Command) command.Command {
	return command.Command{Kind: kind, Key: hold.Key, RequestID: hold.RequestID, Flags: hold.Flags}
}

func TestRerunOfHoldWithDelayedCaptureDebitsOnce(t *testing.T) {
	t.Parallel()
	runAtEachVersion(t, func(t *testing.T, c *paymentCluster) {
		hold := c.buildHold("a", time.Hour)
		capture := deriveClosing(command.Capture, hold)
		first := c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
		expectNoNewHold := func() {
			t.Helper()
			if result := c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK); result.Version != first.Version {
				t.Fatalf("the rerun has version %d, expected %d", result.Version, first.Version)
			}
		}
		c.submitByKey(1, capture)
		c.requireFirstSend()
		c.Advance(idempotencyRetention * 5 / 4)
		expectNoNewHold()
		c.completeNextCredit()
		c.Advance(idempotencyRetention * 3 / 4)
		expectNoNewHold()
		c.ExpectStatus(c.submitByKey(1, capture), command.StatusOK)
		c.expectBalances(3, "70", "130")

		lifetime, _ := c.getKeyLifetime()
		c.Advance(lifetime - idempotencyRetention*3/4)
		if c.clusterMap.Supports(protocol.Version5) {
			c.expectFirstSendRefusal(1, hold)
			c.expectBalances(3, "70", "130")
			return
		}
		c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
		c.expectBalances(3, "40", "130")
	})
}

func TestClosingDoesNotDenyForgottenCapture(t *testing.T) {
	t.Parallel()
	for name, requestRetention := range map[string]time.Duration{"idempotency key": 0, "expired request ID": retention, "retained request ID": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runAtEachVersion(t, func(_ *testing.T, c *paymentCluster) {
				hold := c.buildHold("a", time.Hour)
				if requestRetention != 0 {
					c.clusterMap.RequestRetention, hold.Flags, hold.RequestID = requestRetention, 0, c.BuildWrite(command.Transfer).RequestID
				}
				c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
				c.submitByKey(1, deriveClosing(command.Capture, hold))
				c.completeNextCredit()
				c.waitForIdempotencyExpiry()
				c.ExpectStatus(c.submitByKey(1, deriveClosing(command.Capture, hold)), command.StatusExpired)
				c.ExpectStatus(c.submitByKey(1, deriveClosing(command.Void, hold)), command.StatusExpired)

				recent := c.buildPayment(command.Void, "recent")
				recent.FirstSentMs = c.getUnixMs()
				c.expectReason(c.submitByKey(1, recent), command.StatusRejected, command.ReasonHoldNotFound)
			})
		})
	}
}

func TestClosingSparesHoldOfKeyWithEqualHash(t *testing.T) {
	t.Parallel()
	const prefix = "xmni1r0tMtC3k5iKkg7b2OCzO8MNfeRexY9NZCU1ImnKZulC"
	runAtEachVersion(t, func(t *testing.T, c *paymentCluster) {
		c.from = []byte(prefix + "Ne3tMnjwF0vMzRUg")
		leader := c.clusterMap.Shards[c.clusterMap.FindShard(command.HashKey(c.from))].Members[0]
		put, hold := c.BuildPut("100"), c.buildHold("a", time.Hour)
		put.Key = c.from
		c.ExpectStatus(c.submitByKey(leader, put), command.StatusOK)
		c.ExpectStatus(c.submitByKey(leader, hold), command.StatusOK)
		for _, kind := range []command.Kind{command.Capture, command.Void} {
			closing := deriveClosing(kind, hold)
			closing.Key = []byte(prefix + "wHYn8NZl2Ob42gGn")
			if result := c.WaitForResult(c.submitByKey(leader, closing)); result.Status != command.StatusReused && result.Reason != command.ReasonHoldNotFound {
				t.Fatalf("the %v on the other key gave %+v, expected reused or hold_not_found", kind, result)
			}
		}
		c.ExpectStatus(c.submitByKey(leader, deriveClosing(command.Void, hold)), command.StatusOK)
	})
}
