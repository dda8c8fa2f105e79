package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// expectRefusedCapture requires that the hold is open, and that its Capture is refused for its expires_at.
func (c *paymentCluster) expectRefusedCapture(leader quorum.NodeID, idempotencyKey string) {
	c.T.Helper()
	result := c.ExpectStatus(c.submitCapture(leader, idempotencyKey), command.StatusUnavailable)
	if !strings.Contains(result.Message, "expires_at") {
		c.T.Fatalf("the Capture is unavailable with the message %q, expected it to name expires_at", result.Message)
	}
}

func TestHoldAndItsRepeatsReturnExpiresAtWhileOpen(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t, enableFrequentCheckpoints)
	hold := c.buildHold("a", time.Hour)
	minMs := c.getUnixMs() + time.Hour.Milliseconds()
	expiresAtMs := c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK).ExpiresAtMs
	if maxMs := c.getUnixMs() + time.Hour.Milliseconds(); expiresAtMs < minMs || expiresAtMs > maxMs {
		t.Fatalf("expires_at is %d, expected %d to %d", expiresAtMs, minMs, maxMs)
	}
	for index := range 100 {
		c.ExpectStatus(c.submitByKey(1, c.buildKeyedIncrement(fmt.Sprint(index))), command.StatusOK)
	}
	c.start(allNodes...)
	leader := c.WaitForLeader(allNodes...)
	if repeat := c.ExpectStatus(c.submitByKey(leader, hold), command.StatusOK); repeat.ExpiresAtMs != expiresAtMs {
		t.Fatalf("the repeat has expires_at %d, expected %d", repeat.ExpiresAtMs, expiresAtMs)
	}
	c.expectEqualReplicas()
	c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Void, "a")), command.StatusOK)
	if repeat := c.ExpectStatus(c.submitByKey(leader, hold), command.StatusOK); repeat.ExpiresAtMs != 0 {
		t.Fatalf("the repeat of the closed hold has expires_at %d, expected none", repeat.ExpiresAtMs)
	}
}

func TestExpiresAtFollowsRightClocks(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(c *paymentCluster){
		"leader's clock is fast": func(c *paymentCluster) { c.setWallClockErrors(time.Hour, 1, 2) },
		"leader's clock is slow": func(c *paymentCluster) { c.setWallClockErrors(-time.Hour, 1, 2) },
		"two of three running clocks are fast": func(c *paymentCluster) {
			c.crash(4, 5)
			c.Advance(3 * time.Second)
			c.setWallClockErrors(time.Hour, 1, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startPaymentCluster(t)
			prepare(c)
			c.Advance(time.Second)
			expectedMs := c.getUnixMs() + time.Minute.Milliseconds()
			if errorMs := c.ExpectStatus(c.submitByKey(1, c.buildHold("a", time.Minute)), command.StatusOK).ExpiresAtMs - expectedMs; max(errorMs, -errorMs) > 20 {
				t.Fatalf("expires_at is off by %d ms, expected at most 20", errorMs)
			}
			c.expectCapture(1, "a")
		})
	}
}

func TestNetworkDelayDoesNotAdvanceExpiresAt(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	var hold *scripted.Request
	var minMs int64
	sendTime := c.Now + 6*time.Second
	c.runWithNetworkDelay(200*time.Millisecond, 8*time.Second, func() {
		if hold == nil && c.Now >= sendTime {
			minMs = c.getUnixMs() + time.Hour.Milliseconds()
			hold = c.submitByKey(1, c.buildHold("a", time.Hour))
		}
	})
	if result := c.ExpectStatus(hold, command.StatusOK); result.ExpiresAtMs < minMs {
		t.Fatalf("expires_at is %d ms before the end of the timeout, expected at least that end", minMs-result.ExpiresAtMs)
	}
}

func TestLeaderCrashOnSlowNetworkRefusesNoTimelyCapture(t *testing.T) {
	t.Parallel()
	const timeout = 25 * time.Second
	c := startPaymentCluster(t)
	deadline := c.Now + timeout
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
	c.runWithNetworkDelay(600*time.Millisecond, 8*time.Second, func() {})
	c.crash(1, 2)
	c.Advance(deadline - 50*time.Millisecond - c.Now)
	c.expectCapture(c.WaitForLeader(3, 4, 5), "a")
}

func TestJumpOfAllClocksPastExpiresAtRefusesCaptureAndExpiresNothing(t *testing.T) {
	t.Parallel()
	c := startWithHold(t, time.Hour)
	c.setWallClockErrors(2*time.Hour, allNodes...)
	c.Advance(5 * time.Second)
	c.expectRefusedCapture(1, "a")
	c.setWallClockErrors(0, allNodes...)
	c.Advance(settleDelay)
	c.expectCapture(1, "a")
}

func TestTwoRightClocksPreventLateCaptureAfterPowerLoss(t *testing.T) {
	t.Parallel()
	const timeout = 30 * time.Second
	c := startWithHold(t, timeout)
	c.crash(allNodes...)
	c.Advance(timeout)
	c.setWallClockErrors(-55*time.Second, 1, 2, 3)
	c.start(allNodes...)
	leader := c.WaitForLeader(allNodes...)
	c.Advance(settleDelay)
	c.expectRefusedCapture(leader, "a")
	c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Void, "a")), command.StatusOK)
}

func TestCallersClockCountsOnlyAfterOutage(t *testing.T) {
	t.Parallel()
	const timeout = 30 * time.Second
	c := startWithHold(t, timeout)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("early", timeout)), command.StatusOK)
	early := c.buildPayment(command.Capture, "early")
	early.Capture.SentAtMs = c.getUnixMs() + time.Hour.Milliseconds()
	c.submitByKey(1, early)
	c.completeNextCredit()
	early.Capture.SentAtMs++ // a repeat has another time
	c.ExpectStatus(c.submitByKey(1, early), command.StatusOK)

	c.crash(allNodes...)
	c.Advance(timeout)
	c.setWallClockErrors(-timeout, allNodes...)
	c.start(allNodes...)
	late := c.buildPayment(command.Capture, "a")
	late.Capture.SentAtMs = c.getUnixMs()
	leader := c.WaitForLeader(allNodes...)
	c.Advance(settleDelay)
	c.ExpectStatus(c.submitByKey(leader, late), command.StatusUnavailable)
	c.expectCapture(leader, "a") // no other clock shows the outage
}

func TestOneFastClockRefusesNoCaptureAfterPowerLoss(t *testing.T) {
	t.Parallel()
	c := startWithHold(t, time.Hour)
	c.setWallClockErrors(2*time.Hour, 1)
	c.start(allNodes...)
	leader := c.WaitForLeader(allNodes...)
	c.Advance(settleDelay)
	c.expectCapture(leader, "a")
}

func TestClocksAtBackupChangeNoRestoredHold(t *testing.T) {
	t.Parallel()
	for _, wrongCount := range []int{2, 3, 5} {
		for _, clockError := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
			t.Run(fmt.Sprint(wrongCount, " clocks are off by ", clockError), func(t *testing.T) {
				c := startWithHold(t, time.Hour)
				c.ExpectStatus(c.submitByKey(1, c.buildHold("overdue", 20*time.Second)), command.StatusOK)
				c.crash(allNodes...)
				c.Advance(20 * time.Second)
				c.setWallClockErrors(clockError, allNodes[:wrongCount]...)
				c.start(allNodes...)
				restored := c.restoreRecordsOf(t, c.WaitForLeader(allNodes...))
				restored.expectRefusedCapture(1, "overdue")
				restored.expectCapture(1, "a")
			})
		}
	}
}

func TestHoldThatWasDueAtBackupIsNotCapturedBesideSlowClocks(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	c := startWithHold(t, timeout)
	c.crash(1, 2, 3)
	c.Advance(timeout)
	restored := c.restoreRecordsAfter(t, 4, -timeout, protocol.Latest)
	restored.expectReason(restored.submitCapture(1, "a"), command.StatusRejected, command.ReasonHoldExpired)
}

func TestTimeUntilRestoreCountsForCaptureAndNotForExpiry(t *testing.T) {
	t.Parallel()
	const timeout, restoreDelay = time.Minute, 40 * time.Second
	for version := protocol.Version4; version <= protocol.Latest; version++ {
		t.Run(fmt.Sprint("backup of version ", version), func(t *testing.T) {
			c := startPaymentClusterAt(t, version)
			deadline := c.Now + timeout
			for _, key := range []string{"timely", "late"} {
				c.ExpectStatus(c.submitByKey(1, c.buildHold(key, timeout)), command.StatusOK)
			}
			c.Advance(time.Second)
			restored := c.restoreRecordsAfter(t, 1, restoreDelay, protocol.Latest)
			restored.Advance(deadline - 50*time.Millisecond - restored.Now)
			restored.expectCapture(1, "timely")
			restored.Advance(deadline + 50*time.Millisecond - restored.Now)
			restored.expectRefusedCapture(1, "late")
			restored.Advance(restoreDelay - 200*time.Millisecond)
			if count := restored.getStatus(1).Store.Payments.HoldCount; count != 1 {
				t.Fatalf("%d holds are open before monotonic clocks have measured the timeout, expected 1", count)
			}
			restored.Advance(time.Second)
			restored.expectReason(restored.submitCapture(1, "late"), command.StatusRejected, command.ReasonHoldExpired)
		})
	}
}

func TestHoldFromBeforeUpgradeIsNotCapturedLate(t *testing.T) {
	t.Parallel()
	const timeout = 40 * time.Second
	for _, isRaisedAtRestart := range []bool{false, true} {
		t.Run(fmt.Sprint("raised at the restart: ", isRaisedAtRestart), func(t *testing.T) {
			c := startPaymentClusterAt(t, protocol.Version4)
			longMs := c.getUnixMs() + time.Hour.Milliseconds()
			for key, timeout := range map[string]time.Duration{"a": timeout, "long": time.Hour} {
				if result := c.ExpectStatus(c.submitByKey(1, c.buildHold(key, timeout)), command.StatusOK); result.ExpiresAtMs != 0 {
					t.Fatalf("a hold of protocol version 4 has expires_at %d, expected none", result.ExpiresAtMs)
				}
			}
			c.Advance(time.Second)
			c.crash(allNodes...)
			c.Advance(timeout)
			c.restartProcess(allNodes...)
			if isRaisedAtRestart {
				c.sendLatestVersion(allNodes...)
			}
			for end := c.Now + recoveryTimeout + settleDelay; c.Now < end; c.Advance(20 * time.Millisecond) {
				for _, id := range allNodes {
					c.submitByKey(id, c.buildPayment(command.Capture, "a"))
				}
			}
			// Its timeout is shorter than the outage, which it does not span.
			c.ExpectStatus(c.submitByKey(c.WaitForLeader(allNodes...), c.buildHold("new", timeout/2)), command.StatusOK)
			c.Advance(settleDelay)
			c.sendLatestVersion(allNodes...)
			c.Advance(3 * time.Second)
			leader := c.WaitForLeader(allNodes...)
			c.expectRefusedCapture(leader, "a")
			if errorMs := c.ExpectStatus(c.submitByKey(leader, c.buildHold("long", time.Hour)), command.StatusOK).ExpiresAtMs - longMs; max(errorMs, -errorMs) > 50 {
				t.Fatalf("the expires_at of the stored hold is off by %d ms, expected at most 50", errorMs)
			}
			c.expectEqualReplicas()
			restored := c.restoreRecordsOf(t, leader)
			backupTime := c.Now
			c.expectCapture(leader, "new")
			c.expectCapture(leader, "long")
			restored.expectRefusalUntilExpiryAt("a", restored.Now+c.measureRemainingTimeout(leader, "a", backupTime))
		})
	}
}
