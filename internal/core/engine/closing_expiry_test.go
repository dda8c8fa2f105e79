package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

func (c *paymentCluster) expectNoRejection(repeats []*scripted.Request) {
	c.T.Helper()
	for index, repeat := range repeats {
		if result := c.WaitForResult(repeat); result.Status == command.StatusRejected {
			c.T.Fatalf("repeat %d of a paid Capture was rejected as %v", index, result.Reason)
		}
	}
}

// repeatCaptureAcrossExpiry captures hold, and repeats the Capture at every step, so that one follows each Advance in the log.
func (c *paymentCluster) repeatCaptureAcrossExpiry(hold command.Command) {
	c.T.Helper()
	capture := deriveClosing(command.Capture, hold)
	c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
	c.submitByKey(1, capture)
	c.completeNextCredit()
	c.requireFirstSend()
	lifetime, precision := c.getKeyLifetime()
	c.Advance(lifetime - precision)
	var repeats []*scripted.Request
	for endAt := c.Now + precision; c.Now < endAt; c.Advance(stepInterval) {
		repeats = append(repeats, c.submitByKey(1, capture))
	}
	c.ExpectStatus(repeats[0], command.StatusOK)
	c.expectNoRejection(repeats)
	c.ExpectStatus(repeats[len(repeats)-1], command.StatusExpired)
	c.expectBalances(3, "70", "130")
}

func TestClosingByRequestIDDoesNotDenyCaptureAtItsExpiry(t *testing.T) {
	t.Parallel()
	for version := protocol.Version4; version <= protocol.Latest; version++ {
		for _, requestRetention := range []time.Duration{retention, time.Hour} {
			t.Run(fmt.Sprint("version ", version, " retention ", requestRetention), func(t *testing.T) {
				c := startPaymentClusterAt(t, version)
				hold := c.buildHold("a", time.Hour)
				c.clusterMap.RequestRetention, hold.Flags, hold.RequestID = requestRetention, 0, c.BuildWrite(command.Transfer).RequestID
				c.repeatCaptureAcrossExpiry(hold)
			})
		}
	}
}

func TestClosingDoesNotDenyCaptureDuringSweep(t *testing.T) {
	t.Parallel()
	const batchCount, batchSize = 100, 400
	c := startPaymentClusterAt(t, protocol.Version4) // the archive has no sweep
	// These records make the sweep take several Advances.
	for batch := range batchCount {
		var last *scripted.Request
		for index := range batchSize {
			add := c.buildPayment(command.Add, fmt.Sprint(batch, "/", index))
			add.Add.MaxBalance = command.NoMaxBalance
			last = c.submitByKey(1, add)
		}
		c.ExpectStatus(last, command.StatusOK)
	}
	c.repeatCaptureAcrossExpiry(c.buildHold("a", time.Hour))
}

// A jump of the clocks suspends the expiry, but not that by an Advance which is in the log already.
func TestClosingDoesNotDenyCaptureAcrossClockJump(t *testing.T) {
	t.Parallel()
	for jumpDelay := time.Duration(0); jumpDelay < time.Second; jumpDelay += 100 * time.Millisecond {
		t.Run(jumpDelay.String(), func(t *testing.T) {
			c := startPaymentClusterAt(t, protocol.Version4) // from version 5, Apply alone decides what is forgotten
			hold := c.buildHold("paid", time.Hour)
			c.ExpectStatus(c.submitByKey(1, hold), command.StatusOK)
			c.submitByKey(1, deriveClosing(command.Capture, hold))
			c.completeNextCredit()
			c.waitForSettlement(1)
			c.Advance(idempotencyRetention + 500*time.Millisecond)
			for _, id := range allNodes {
				c.nodes[id].flushDelay = 200 * time.Millisecond
			}
			var repeats []*scripted.Request
			for startTime := c.Now; c.Now < startTime+2*time.Second; c.Advance(10 * time.Millisecond) {
				if c.Now-startTime == jumpDelay {
					c.shiftClocks(time.Hour)
				}
				repeats = append(repeats, c.submitByKey(1, deriveClosing(command.Capture, hold)))
			}
			c.expectNoRejection(repeats)
		})
	}
}
