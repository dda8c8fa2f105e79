package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func (c *cluster) setDiskStalls(isStalled bool) {
	for _, id := range allNodes {
		c.nodes[id].diskStalled = isStalled
	}
}

// submitCaptureBehindHold logs hold, which has the key "a", while no disk flushes, and submits its Capture after delay.
func (c *paymentCluster) submitCaptureBehindHold(hold command.Command, delay time.Duration) *scripted.Request {
	c.T.Helper()
	// An open hold gives the shard's clock an anchor, so the next one waits for no commit.
	c.ExpectStatus(c.submitByKey(1, c.buildHold("anchor", time.Hour)), command.StatusOK)
	c.setDiskStalls(true)
	c.submitByKey(1, hold)
	c.Advance(delay)
	capture := c.buildPayment(command.Capture, "a")
	capture.Capture.Amount = 0
	started := c.submitByKey(1, capture)
	c.Advance(10 * time.Millisecond)
	c.setDiskStalls(false)
	return started
}

func TestCaptureBehindUncommittedHoldMeetsItsDeadlines(t *testing.T) {
	t.Parallel()
	const timeout = 100 * time.Millisecond
	for name, startCluster := range map[string]func(*testing.T) *paymentCluster{
		"plain key": func(t *testing.T) *paymentCluster { return startPaymentCluster(t) },
		"account":   startAccountCluster,
	} {
		t.Run(name+"/late", func(t *testing.T) {
			c := startCluster(t)
			capture := c.submitCaptureBehindHold(c.buildHold("a", timeout), 2*timeout)
			c.Advance(settleDelay)
			if len(c.credits) > 0 {
				t.Fatal("a Capture that was sent after the timeout applied")
			}
			c.expectReason(capture, command.StatusRejected, command.ReasonHoldExpired)
		})
	}
	t.Run("timely", func(t *testing.T) {
		c := startPaymentCluster(t)
		capture := c.submitCaptureBehindHold(c.buildHold("a", time.Hour), 2*timeout)
		c.completeNextCredit()
		c.ExpectStatus(capture, command.StatusOK)
	})
}

// The readings are behind from the first late one until the measured round trip has risen, so the onset varies.
// The leader needs two fast links for its quorum, so its own slow clock is the third one that is behind.
func TestLongSuddenDelayAdmitsNoCaptureAfterExpiresAt(t *testing.T) {
	t.Parallel()
	const delay = 900 * time.Millisecond
	for _, leaderClockError := range []time.Duration{-700 * time.Millisecond, -time.Hour} {
		for onset := delay; onset <= time.Second; onset += 20 * time.Millisecond {
			t.Run(fmt.Sprintf("leader's clock is off by %v/%v before expires_at", leaderClockError, onset), func(t *testing.T) {
				c := startPaymentCluster(t)
				c.to = c.findKey("to", sourceShard) // the Capture would wait for a probe of another shard
				expiresAtMs := c.openHoldWithEarlyExpiresAt()
				c.setWallClockErrors(leaderClockError, 1)
				c.Advance(time.Second - onset)
				var capture *scripted.Request
				c.runWithSlowSenders([]quorum.NodeID{4, 5}, delay, onset+2*delay, func() {
					if capture == nil && c.getUnixMs() >= expiresAtMs {
						capture = c.submitByKey(1, c.buildPayment(command.Capture, "a"))
					}
				})
				c.Advance(recoveryTimeout)
				if len(c.credits) > 0 {
					t.Fatal("a Capture that was sent at expires_at applied")
				}
				message := c.ExpectStatus(capture, command.StatusUnavailable).Message
				if !strings.Contains(message, "expires_at") {
					t.Fatalf("the Capture is unavailable with the message %q, expected it to name expires_at", message)
				}
			})
		}
	}
}

// The time in the backup cancels the error of expires_at, so the wall clocks after the restore show nothing wrong.
func TestCorrectionOfFastClocksPreventsLateCaptureAfterRestore(t *testing.T) {
	t.Parallel()
	const timeout = 30 * time.Second
	for _, clockError := range []time.Duration{50 * time.Second, 2 * time.Minute} {
		t.Run(fmt.Sprint("clocks were fast by ", clockError), func(t *testing.T) {
			c := startPaymentCluster(t)
			c.setWallClockErrors(clockError, allNodes...)
			c.Advance(time.Second)
			c.ExpectStatus(c.submitByKey(1, c.buildHold("late", timeout)), command.StatusOK)
			c.ExpectStatus(c.submitByKey(1, c.buildHold("timely", time.Hour)), command.StatusOK)
			c.setWallClockErrors(0, allNodes...)
			c.Advance(3 * time.Second)
			restored := c.restoreRecordsAfter(t, 1, clockError, c.clusterMap.ProtocolVersion)
			restored.expectRefusedCapture(1, "late")
			restored.expectCapture(1, "timely")
		})
	}
}
