package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

const resentHoldTimeout = time.Minute

// startRestoredCluster returns a cluster whose restore has just finished, with a balance in each key.
func startRestoredCluster(t *testing.T) *paymentCluster {
	return startClusterFromBackup(t, time.Millisecond)
}

// startClusterFromBackup is startRestoredCluster for a backup of backupAge. With 0, the restore records no time of the backup.
func startClusterFromBackup(t *testing.T, backupAge time.Duration) *paymentCluster {
	return restoreClusterAtVersion(t, protocol.Latest, backupAge)
}

func restoreClusterAtVersion(t *testing.T, version protocol.Version, backupAge time.Duration) *paymentCluster {
	c := &paymentCluster{cluster: createCluster(t), from: []byte("from"), to: []byte("to")}
	c.clusterMap.ProtocolVersion = version
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	horizons := command.RestoreArguments{Step: command.RestoreIdentityHorizons, BackupID: 1, Records: new(outcome.Horizons).AppendTo(nil)}
	fence := command.FenceArguments{HorizonMs: c.getUnixMs()}
	steps := []command.Command{buildRestoreStep(command.RestoreBegin), horizons.BuildCommand(), fence.BuildCommand()}
	if backupAge != 0 {
		backupTime := command.RestoreArguments{Step: command.RestoreBackupTime, BackupID: 1, HorizonMs: c.getUnixMs() - backupAge.Milliseconds()}
		steps = append(steps, backupTime.BuildCommand())
	}
	for _, step := range append(steps, buildRestoreStep(command.RestoreFinish)) {
		c.ExpectStatus(c.Submit(1, step), command.StatusOK)
	}
	for _, key := range [][]byte{c.from, c.to} {
		put := c.BuildPut("100")
		put.Key = key
		c.ExpectStatus(c.submitByKey(1, put), command.StatusOK)
	}
	return c
}

// openHoldSentAt opens a hold with legCount legs, and returns its expires_at.
func (c *paymentCluster) openHoldSentAt(idempotencyKey string, firstSentMs int64, legCount int) int64 {
	c.T.Helper()
	hold := c.buildHold(idempotencyKey, resentHoldTimeout)
	hold.FirstSentMs = firstSentMs
	legs := []command.Leg{{From: c.from, To: c.to, Amount: 10}, {From: c.from, To: []byte("fee"), Amount: 1}}
	if err := hold.SetLegs(legs[:legCount]); err != nil {
		c.T.Fatal(err)
	}
	return c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK).ExpiresAtMs
}

func TestHoldThatRestoreLostGetsNoSecondTimeout(t *testing.T) {
	t.Parallel()
	for legCount := 1; legCount <= 2; legCount++ {
		t.Run(fmt.Sprint(legCount, " legs"), func(t *testing.T) {
			c := startRestoredCluster(t)
			restoredAtMs := c.getUnixMs()
			if legCount > 1 {
				c.convertToAccount(1, c.from)
			}
			c.Advance(10 * time.Second)
			for _, test := range []struct {
				idempotencyKey string
				firstSentMs    int64
			}{{"overdue", restoredAtMs - 90_000}, {"timely", restoredAtMs - 10_000}, {"fast caller", restoredAtMs + 5000}} {
				expectedMs := test.firstSentMs + resentHoldTimeout.Milliseconds()
				expiresAtMs := c.openHoldSentAt(test.idempotencyKey, test.firstSentMs, legCount)
				if expiresAtMs != expectedMs {
					t.Errorf("expires_at of the hold %q is %d, expected %d", test.idempotencyKey, expiresAtMs, expectedMs)
				}
			}
			capture := c.buildPayment(command.Capture, "overdue")
			capture.Capture.Amount = 0
			message := c.ExpectStatus(c.submitByKey(1, capture), command.StatusUnavailable).Message
			if !strings.Contains(message, "expires_at") {
				t.Fatalf("the Capture is unavailable with the message %q, expected it to name expires_at", message)
			}
			c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Void, "overdue")), command.StatusOK)
			if legCount == 1 {
				capture = c.buildPayment(command.Capture, "timely")
				capture.Capture.Amount = 0
				c.submitByKey(1, capture)
				c.WaitUntil("the hold is captured", func() bool { return c.getStatus(1).Store.Payments.TransitCount == 1 })
			}
			c.expectEqualReplicas()
		})
	}
}

func TestHoldThatNoRestoreLostGetsWholeTimeout(t *testing.T) {
	t.Parallel()
	expectWholeTimeout := func(c *paymentCluster, idempotencyKey string, firstSentMs int64) {
		minMs := c.getUnixMs() + resentHoldTimeout.Milliseconds()
		expiresAtMs := c.openHoldSentAt(idempotencyKey, firstSentMs, 1)
		maxMs := c.getUnixMs() + resentHoldTimeout.Milliseconds()
		if expiresAtMs < minMs || expiresAtMs > maxMs {
			t.Errorf("expires_at of the hold %q is %d, expected %d to %d", idempotencyKey, expiresAtMs, minMs, maxMs)
		}
	}
	ordinary := startPaymentCluster(t)
	expectWholeTimeout(ordinary, "no restore", ordinary.getUnixMs()-1000)
	restored := startRestoredCluster(t)
	expectWholeTimeout(restored, "fast caller", restored.getUnixMs()+5000)
	restored.Advance(command.MaxRequestIDLead + 2*time.Second)
	expectWholeTimeout(restored, "after the horizon", restored.getUnixMs()-1000)
}

// captureWithExpiry submits a Capture of the whole hold, with expiresAtMs.
func (c *paymentCluster) captureWithExpiry(idempotencyKey string, expiresAtMs int64) *scripted.Request {
	capture := c.buildPayment(command.Capture, idempotencyKey)
	capture.Capture = command.CaptureArguments{ExpiresAtMs: expiresAtMs}
	return c.submitByKey(1, capture)
}

func (c *paymentCluster) expectCaptureRefused(idempotencyKey string, expiresAtMs int64, expected command.Status) {
	c.T.Helper()
	message := c.ExpectStatus(c.captureWithExpiry(idempotencyKey, expiresAtMs), expected).Message
	if !strings.Contains(message, "expires_at") {
		c.T.Fatalf("the Capture of %q is refused with the message %q, expected it to name expires_at", idempotencyKey, message)
	}
}

func (c *paymentCluster) expectCaptureDecided(idempotencyKey string, expiresAtMs int64) {
	c.T.Helper()
	transitCount := c.getStatus(1).Store.Payments.TransitCount
	c.captureWithExpiry(idempotencyKey, expiresAtMs)
	c.WaitUntil("the hold is captured", func() bool { return c.getStatus(1).Store.Payments.TransitCount == transitCount+1 })
}

func TestCaptureOfAmbiguousHoldNeedsFirstExpiry(t *testing.T) {
	t.Parallel()
	// Each is the lead of first_sent_at over the time of the resend.
	leads := map[string]time.Duration{"undated": 0, "clock still ahead": time.Minute, "dated after the restore": -2 * time.Second, "dated before the restore": -15 * time.Second}
	for name, lead := range leads {
		for legCount := 1; legCount <= 2; legCount++ {
			t.Run(fmt.Sprint(name, " with ", legCount, " legs"), func(t *testing.T) {
				c := startClusterFromBackup(t, 2*resentHoldTimeout)
				if legCount > 1 {
					c.convertToAccount(1, c.from)
				}
				c.Advance(5 * time.Second)
				var firstSentMs int64
				if lead != 0 {
					firstSentMs = c.getUnixMs() + lead.Milliseconds()
				}
				expiresAtMs := c.openHoldSentAt("lost", firstSentMs, legCount)
				c.expectCaptureRefused("lost", 0, command.StatusInvalid)
				c.expectCaptureRefused("lost", c.getUnixMs()-1, command.StatusUnavailable)
				c.expectEqualReplicas()
				if legCount == 1 {
					c.expectCaptureDecided("lost", expiresAtMs)
				} else {
					c.ExpectStatus(c.submitByKey(1, c.buildPayment(command.Void, "lost")), command.StatusOK)
				}
			})
		}
	}
}

func TestCaptureThatIsTimelyInEveryHistoryNeedsNoExpiry(t *testing.T) {
	t.Parallel()
	c := startClusterFromBackup(t, resentHoldTimeout-10*time.Second)
	c.openHoldSentAt("early", 0, 1)
	c.openHoldSentAt("late", 0, 1)
	c.Advance(9 * time.Second)
	c.expectCaptureDecided("early", 0)
	c.Advance(time.Second)
	c.expectCaptureRefused("late", 0, command.StatusInvalid)
}

func TestCaptureOfNewDatedHoldNeedsNoExpiry(t *testing.T) {
	t.Parallel()
	c := startClusterFromBackup(t, time.Hour)
	c.openHoldSentAt("fresh", c.getUnixMs(), 1)
	c.expectCaptureDecided("fresh", 0)
	c = startClusterFromBackup(t, time.Hour)
	c.Advance(command.MaxRequestIDLead + 10*time.Second)
	c.openHoldSentAt("after the horizon", c.getUnixMs()-5000, 1)
	c.expectCaptureDecided("after the horizon", 0)
}

func TestCaptureAfterRestoreAtVersion5(t *testing.T) {
	t.Parallel()
	// Each is the lead of first_sent_at over the time of the resend.
	leads := map[string]time.Duration{"undated": 0, "clock still ahead": time.Minute, "dated after the restore": -2 * time.Second, "dated before the restore": -15 * time.Second}
	for name, lead := range leads {
		t.Run(name, func(t *testing.T) {
			c := restoreClusterAtVersion(t, protocol.Version5, 0)
			c.Advance(5 * time.Second)
			var firstSentMs int64
			if lead != 0 {
				firstSentMs = c.getUnixMs() + lead.Milliseconds()
			}
			expiresAtMs := c.openHoldSentAt("lost", firstSentMs, 1)
			c.openHoldSentAt("fresh", c.getUnixMs(), 1)
			c.Advance(5 * time.Second)
			c.expectCaptureRefused("lost", 0, command.StatusInvalid)

			c.sendLatestVersion(allNodes...)
			c.Advance(3 * time.Second)
			c.expectCaptureRefused("lost", 0, command.StatusInvalid)
			c.expectCaptureDecided("lost", expiresAtMs)
			c.expectCaptureDecided("fresh", 0)
			c.expectEqualReplicas()
		})
	}
}

func TestHoldWithLegsIsAmbiguousWithoutBackupTime(t *testing.T) {
	t.Parallel()
	c := startClusterFromBackup(t, 0)
	c.convertToAccount(1, c.from)
	c.openHoldSentAt("lost", 0, 2)
	c.expectCaptureRefused("lost", 0, command.StatusInvalid)
}

func TestCaptureDatesUndatedHoldAfterRestoreAtVersion5(t *testing.T) {
	t.Parallel()
	c := restoreClusterAtVersion(t, protocol.Version5, 0)
	c.Advance(5 * time.Second)
	openedAtMs := c.getUnixMs()
	c.openHoldSentAt("order", 0, 1)
	capture := c.buildPayment(command.Capture, "order")
	capture.Capture.Amount = 0
	capture.FirstSentMs = openedAtMs - 10_000
	c.ExpectStatus(c.submitByKey(1, capture), command.StatusInvalid)
	capture.FirstSentMs = openedAtMs
	c.submitByKey(1, capture)
	c.WaitUntil("the hold is captured", func() bool { return c.getStatus(1).Store.Payments.TransitCount == 1 })
}
