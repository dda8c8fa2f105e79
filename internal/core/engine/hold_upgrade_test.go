package engine_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

func (c *paymentCluster) raiseProtocolVersion() {
	upgraded := *c.clusterMap
	upgraded.Version, upgraded.ProtocolVersion = upgraded.Version+1, protocol.Latest
	c.clusterMap = &upgraded
	c.sendMap(allNodes...)
}

func TestHoldFromBeforeUpgradeIsNotCapturedLate(t *testing.T) {
	const timeout = 40 * time.Second
	for _, version := range []protocol.Version{protocol.Version2, protocol.Version3} {
		for _, isRaisedAtRestart := range []bool{false, true} {
			t.Run(fmt.Sprintf("version %d, raised at the restart: %v", version, isRaisedAtRestart), func(t *testing.T) {
				c := startPaymentClusterAt(t, version)
				c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
				c.ExpectStatus(c.submitByKey(1, c.buildHold("long", time.Hour)), command.StatusOK)
				c.Advance(time.Second)
				c.crash(allNodes...)
				c.Advance(timeout)
				c.restartProcess(allNodes...)
				if isRaisedAtRestart {
					c.raiseProtocolVersion()
				}
				for end := c.Now + recoveryTimeout + settleDelay; c.Now < end; c.Advance(20 * time.Millisecond) {
					for _, id := range allNodes {
						c.submitByKey(id, c.buildPayment(command.Capture, "a"))
					}
				}
				// Its timeout is shorter than the gap, which it does not span.
				c.ExpectStatus(c.submitByKey(c.WaitForLeader(allNodes...), c.buildHold("new", timeout/2)), command.StatusOK)
				c.Advance(settleDelay)
				c.raiseProtocolVersion()
				c.Advance(3 * time.Second)
				leader := c.WaitForLeader(allNodes...)
				c.ExpectStatus(c.submitByKey(leader, c.buildPayment(command.Capture, "a")), command.StatusUnavailable)
				restored := c.restoreRecordsOf(t, leader)
				backupTime := c.Now
				c.expectCapture(leader, "new")
				c.expectCapture(leader, "long")
				restored.expectMarginUntilExpiryAt("a", restored.Now+c.measureRemainingTimeout(leader, "a", backupTime))
			})
		}
	}
}
