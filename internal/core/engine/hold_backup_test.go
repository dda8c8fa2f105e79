package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// restoreRecordsOf returns a new cluster with the records that a backup reads from node id.
func (c *paymentCluster) restoreRecordsOf(t *testing.T, id quorum.NodeID) *paymentCluster {
	return c.restoreRecordsAfter(t, id, 0, c.clusterMap.ProtocolVersion)
}

// restoreRecordsAfter is restoreRecordsOf with a delay between the backup and the restore, into a cluster of version.
func (c *paymentCluster) restoreRecordsAfter(t *testing.T, id quorum.NodeID, delay time.Duration, version protocol.Version) *paymentCluster {
	source := c.nodes[id].engine
	view := source.InspectReplica(dataShard).OpenView()
	defer view.Release()
	options := source.BuildRecordOptions(view.Payments.GetClock())
	options.OmitsExpiresAt = !c.clusterMap.Supports(protocol.Version5)
	var records []byte
	for record := range view.IterateRecordsWith(options) {
		if version >= protocol.Version5 {
			record = record.DateHold(c.getUnixMs())
		}
		records = append(records, record.Encoded...)
	}
	restored := &paymentCluster{cluster: createCluster(t), from: c.from, to: c.to}
	restored.Now = c.Now + delay
	restored.clusterMap.ProtocolVersion = version
	restored.clusterMap.Shards, restored.clusterMap.IdempotencyRetention = c.clusterMap.Shards, idempotencyRetention
	restored.sendMap(allNodes...)
	restored.waitForRecovery(allNodes...)
	for _, arguments := range []command.RestoreArguments{{Step: command.RestoreBegin}, {Step: command.RestoreRecords, Records: records}, {Step: command.RestoreFinish}} {
		arguments.BackupID = 1
		step := arguments.BuildCommand()
		step.ShardCount = 2
		restored.ExpectStatus(restored.Submit(1, step), command.StatusOK)
		if arguments.Step == command.RestoreBegin { // the fence distinguishes the backup's holds from resent ones
			fence := command.FenceArguments{HorizonMs: restored.getUnixMs(), VersionFloor: uint64(restored.getUnixMs()) * 1000}
			restored.ExpectStatus(restored.Submit(1, fence.BuildCommand()), command.StatusOK)
		}
	}
	return restored
}

func TestBackupRevivesNoOverdueHold(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	restartWithSlowClocks := func(c *paymentCluster, ids ...quorum.NodeID) quorum.NodeID {
		defer c.Advance(settleDelay)
		c.crash(allNodes...)
		c.Advance(timeout)
		c.setWallClockErrors(-15*time.Second, 1, 2)
		c.restartProcess(ids...)
		return c.WaitForLeader(ids...)
	}
	for name, runOutage := range map[string]func(c *paymentCluster) quorum.NodeID{
		"shard resumes without the survivors": func(c *paymentCluster) quorum.NodeID {
			defer c.Advance(settleDelay)
			return c.resumeWithoutSurvivors(timeout)
		},
		"salvage of a survivor with a reset wall clock": func(c *paymentCluster) quorum.NodeID {
			c.crash(1, 2, 3)
			c.setWallClockErrors(-time.Hour, 4, 5)
			c.Advance(timeout)
			return 4
		},
		"salvage of a survivor with a fast wall clock": func(c *paymentCluster) quorum.NodeID {
			c.crash(1, 2, 3)
			c.setWallClockErrors(24*time.Hour, 4, 5)
			c.Advance(timeout)
			return 4
		},
		"two of four running nodes have slow wall clocks": func(c *paymentCluster) quorum.NodeID {
			return restartWithSlowClocks(c, 1, 2, 3, 4)
		},
		"fifth node joins two slow wall clocks of four": func(c *paymentCluster) quorum.NodeID {
			leader := restartWithSlowClocks(c, 1, 2, 3, 4)
			c.restartProcess(5)
			c.Advance(settleDelay)
			return leader
		},
		"two of five nodes have slow wall clocks": func(c *paymentCluster) quorum.NodeID {
			return restartWithSlowClocks(c, allNodes...)
		},
		"salvage of a restarted node": func(c *paymentCluster) quorum.NodeID {
			c.crash(allNodes...)
			c.Advance(timeout)
			c.restartProcess(4)
			return 4
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startPaymentCluster(t)
			c.ExpectStatus(c.submitByKey(1, c.buildHold("overdue", timeout)), command.StatusOK)
			c.ExpectStatus(c.submitByKey(1, c.buildHold("long", time.Hour)), command.StatusOK)
			c.Advance(time.Second)
			source := runOutage(c)
			restored := c.restoreRecordsOf(t, source)
			switch {
			case strings.HasPrefix(name, "salvage of a survivor"):
				restored.expectReason(restored.submitByKey(1, restored.buildPayment(command.Capture, "overdue")), command.StatusRejected, command.ReasonHoldExpired)
			case name == "salvage of a restarted node":
				// The crash precedes the first Advance after the hold, so the log counts none of the timeout.
				restored.expectRefusalUntilExpiryAt("overdue", restored.Now+timeout)
			default:
				restored.expectRefusalUntilExpiryAt("overdue", restored.Now+c.measureRemainingTimeout(source, "overdue", c.Now))
			}
			restored.expectCapture(1, "long")
		})
	}
}

// startWithHold returns a cluster with the hold "a".
func startWithHold(t *testing.T, timeout time.Duration) *paymentCluster {
	c := startPaymentCluster(t)
	c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
	c.Advance(time.Second)
	return c
}

func TestWrongWallClocksRefuseNoBackupWithoutOutage(t *testing.T) {
	t.Parallel()
	c := startWithHold(t, time.Hour)
	c.crash(5)
	c.setWallClockErrors(2*time.Hour, 1, 2)
	c.Advance(settleDelay)
	c.restoreRecordsOf(t, 1).expectCapture(1, "a")
}

func TestWrongWallClocksShortenNoRestoredHold(t *testing.T) {
	t.Parallel()
	const timeout, outage = 30 * time.Second, 10 * time.Second
	for _, test := range []struct {
		errorBefore, errorAfter  time.Duration
		runningCount, wrongCount int
	}{{0, 5 * time.Second, 4, 2}, {0, 2 * time.Hour, 5, 3}, {0, 2 * time.Hour, 5, 5}, {0, 2 * time.Hour, 1, 1}, {-2 * time.Hour, 0, 5, 5}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startPaymentCluster(t)
			c.setWallClockErrors(test.errorBefore, allNodes[:test.wrongCount]...)
			deadline := c.Now + timeout
			c.ExpectStatus(c.submitByKey(1, c.buildHold("a", timeout)), command.StatusOK)
			c.Advance(3 * time.Second)
			c.crash(allNodes...)
			c.Advance(outage)
			c.setWallClockErrors(test.errorAfter, allNodes[:test.wrongCount]...)
			c.restartProcess(allNodes[:test.runningCount]...)
			c.Advance(recoveryTimeout + settleDelay)
			restored := c.restoreRecordsOf(t, 1)
			if restored.Advance(deadline - c.Now); restored.getStatus(1).Store.Payments.HoldCount != 1 {
				t.Fatal("the restored hold has expired before its timeout")
			}
			restored.expectNoCaptureUntilExpiry(timeout - (deadline - c.Now))
		})
	}
}

func TestSlowWallClocksBeforeOutageShortenNoRestoredHold(t *testing.T) {
	t.Parallel()
	c := startWithHold(t, time.Hour)
	c.crash(5)
	c.Advance(3 * time.Second)
	c.setWallClockErrors(-2*time.Hour, 1, 2)
	c.Advance(5 * time.Second)
	c.crash(allNodes...)
	c.setWallClockErrors(0, 1, 2)
	c.restartProcess(allNodes...)
	c.Advance(recoveryTimeout + settleDelay)
	c.restoreRecordsOf(t, 1).expectCapture(1, "a")
}

// expectNoCaptureUntilExpiry repeats the Capture of the hold "a" of a restored cluster. It requires refusals, and then the expiry within timeout.
func (c *paymentCluster) expectNoCaptureUntilExpiry(timeout time.Duration) {
	c.T.Helper()
	for deadline := c.Now + timeout; c.Now < deadline; c.Advance(100 * time.Millisecond) {
		capture := c.submitCapture(1, "a")
		if capture.Status != command.StatusUnavailable {
			c.expectReason(capture, command.StatusRejected, command.ReasonHoldExpired)
			return
		}
	}
	c.T.Fatalf("the hold has not expired within %v", timeout)
}

func TestBackupBesideSkewedClocksRevivesNoOverdueHold(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	// Two running nodes have no quorum, as in a salvage.
	for _, test := range []struct {
		runningCount int
		clockError   time.Duration
	}{{4, -55 * time.Second}, {4, -15 * time.Second}, {2, -15 * time.Second}, {2, -3 * time.Second}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startWithHold(t, timeout)
			c.ExpectStatus(c.submitByKey(1, c.buildHold("long", time.Hour)), command.StatusOK)
			c.Advance(time.Second)
			c.crash(allNodes...)
			c.Advance(timeout - 2*time.Second)
			c.setWallClockErrors(test.clockError, allNodes[:test.runningCount/2]...)
			c.restartProcess(allNodes[:test.runningCount]...)
			c.Advance(settleDelay)
			restored := c.restoreRecordsOf(t, 1)
			again := restored.restoreRecordsOf(t, 1)
			for _, checked := range []*paymentCluster{restored, again} {
				checked.expectNoCaptureUntilExpiry(timeout)
				checked.expectCapture(1, "long")
			}
		})
	}
}

func TestBackupBesideSlowHalfOfClocksRevivesNoOverdueHold(t *testing.T) {
	t.Parallel()
	const timeout = 10 * time.Second
	c := startWithHold(t, timeout)
	c.crash(allNodes...)
	c.Advance(timeout)
	c.setWallClockErrors(-55*time.Second, 1, 2)
	c.restartProcess(1, 2, 3, 4)
	leader := c.WaitForLeader(1, 2, 3, 4)
	c.Advance(settleDelay)
	restored := c.restoreRecordsOf(t, leader)
	restored.expectRefusalUntilExpiryAt("a", restored.Now+c.measureRemainingTimeout(leader, "a", c.Now))
}

func TestFastMinorityBeforePowerLossLengthensNoRestoredHold(t *testing.T) {
	t.Parallel()
	c := startPaymentCluster(t)
	c.setWallClockErrors(55*time.Second, 1, 2)
	c.crash(allNodes...)
	c.restartProcess(1, 2, 3)
	restored := c.restoreRecordsOf(t, c.openHoldsBeforePowerLoss(func() { c.setWallClockErrors(0, 1, 2) }))
	restored.expectNoCaptureUntilExpiry(21 * time.Second)
	restored.expectCapture(1, "long")
}

func TestResetWallClocksLengthenNoRestoredHold(t *testing.T) {
	t.Parallel()
	const timeout = 20 * time.Second
	c := startWithHold(t, timeout)
	c.crash(allNodes...)
	c.Advance(timeout)
	c.setWallClockErrors(-time.Hour, allNodes...)
	c.restartProcess(allNodes...)
	c.Advance(recoveryTimeout + settleDelay)
	c.restoreRecordsOf(t, 1).expectNoCaptureUntilExpiry(timeout)
}

func TestRestoredHoldEndsCapturesOnTime(t *testing.T) {
	t.Parallel()
	const timeout, skew = time.Minute, 15 * time.Second
	for name, advance := range map[string]func(c *paymentCluster, until time.Duration) quorum.NodeID{
		"no fault": func(c *paymentCluster, until time.Duration) quorum.NodeID {
			c.Advance(until - c.Now)
			return 1
		},
		"power loss": func(c *paymentCluster, until time.Duration) quorum.NodeID {
			c.Advance(settleDelay)
			c.crash(allNodes...)
			c.Advance(10 * time.Second)
			c.restartProcess(allNodes...)
			c.Advance(until - c.Now)
			return c.WaitForLeader(allNodes...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startPaymentCluster(t)
			deadline := c.Now + timeout
			for _, key := range []string{"timely", "late", "voided"} {
				c.ExpectStatus(c.submitByKey(1, c.buildHold(key, timeout)), command.StatusOK)
			}
			c.Advance(time.Second)
			c.crash(allNodes...)
			c.Advance(20 * time.Second)
			c.setWallClockErrors(-skew, 1)
			c.restartProcess(1, 2)
			c.Advance(settleDelay)
			restored := c.restoreRecordsOf(t, 1)
			leader := advance(restored, deadline-300*time.Millisecond)
			restored.expectCapture(leader, "timely")
			restored.Advance(deadline + 200*time.Millisecond - restored.Now)
			restored.ExpectStatus(restored.submitByKey(leader, restored.buildPayment(command.Capture, "late")), command.StatusUnavailable)
			restored.ExpectStatus(restored.submitByKey(leader, restored.buildPayment(command.Void, "voided")), command.StatusOK)
		})
	}
}
