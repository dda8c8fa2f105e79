package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// startWithEarlyExpiresAt opens a hold under slow clocks and corrects them, so that only its expires_at can refuse a Capture.
// It returns 1 s before that time.
func startWithEarlyExpiresAt(t *testing.T) (c *paymentCluster, expiresAtMs int64) {
	c = startPaymentCluster(t)
	return c, c.openHoldWithEarlyExpiresAt()
}

func (c *paymentCluster) openHoldWithEarlyExpiresAt() (expiresAtMs int64) {
	c.setWallClockErrors(-3*time.Second, allNodes...)
	c.Advance(settleDelay)
	expiresAtMs = c.ExpectStatus(c.submitByKey(1, c.buildHold("a", time.Minute)), command.StatusOK).ExpiresAtMs
	c.setWallClockErrors(0, allNodes...)
	c.Advance(time.Duration(expiresAtMs-c.getUnixMs())*time.Millisecond - time.Second)
	return expiresAtMs
}

// The readings are behind from the first late one until the measured round trip has risen, so the onset varies.
func TestSuddenNetworkDelayAdmitsNoCaptureAfterExpiresAt(t *testing.T) {
	t.Parallel()
	for onset := 80 * time.Millisecond; onset <= 160*time.Millisecond; onset += 20 * time.Millisecond {
		t.Run(onset.String()+" before expires_at", func(t *testing.T) {
			c, expiresAtMs := startWithEarlyExpiresAt(t)
			c.Advance(time.Second - onset)
			var capture *scripted.Request
			c.runWithNetworkDelay(50*time.Millisecond, time.Second, func() {
				if capture == nil && c.getUnixMs() >= expiresAtMs {
					capture = c.submitByKey(1, c.buildPayment(command.Capture, "a"))
				}
			})
			if len(c.credits) > 0 {
				t.Fatal("a Capture that was sent at expires_at applied")
			}
			c.ExpectStatus(capture, command.StatusUnavailable)
		})
	}
}

func TestFastLeaderRefusesNoTimelyCapture(t *testing.T) {
	t.Parallel()
	c, _ := startWithEarlyExpiresAt(t)
	c.setWallClockErrors(2*time.Second, 1)
	c.Advance(900 * time.Millisecond)
	c.expectCapture(1, "a")
}
