package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
)

// restoreRecordsOf returns a new cluster with the records that a backup reads from node id.
func (c *paymentCluster) restoreRecordsOf(t *testing.T, id quorum.NodeID) *paymentCluster {
	source := c.nodes[id].engine
	view := source.InspectReplica(dataShard).OpenView()
	defer view.Release()
	var records []byte
	for record := range view.IterateRecordsAt(source.EstimateClock(view.GetClockAnchor())) {
		records = append(records, record.Encoded...)
	}
	restored := &paymentCluster{cluster: createCluster(t), from: c.from, to: c.to}
	restored.clusterMap.Shards, restored.clusterMap.IdempotencyRetention = c.clusterMap.Shards, idempotencyRetention
	restored.sendMap(allNodes...)
	restored.waitForRecovery(allNodes...)
	for _, step := range []command.Command{{RestoreStep: command.RestoreBegin}, {RestoreStep: command.RestoreRecords, Value: records}, {RestoreStep: command.RestoreFinish}} {
		step.Kind, step.BackupID, step.ShardCount = command.Restore, 1, 2
		restored.ExpectStatus(restored.Submit(1, step), command.StatusOK)
	}
	return restored
}

func TestBackupRevivesNoOverdueHold(t *testing.T) {
	const timeout = 20 * time.Second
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
			c.crash(allNodes...)
			c.Advance(timeout)
			c.setWallClockErrors(-15*time.Second, 1, 2)
			c.restartProcess(1, 2, 3, 4)
			defer c.Advance(settleDelay)
			return c.WaitForLeader(1, 2, 3, 4)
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
			restored := c.restoreRecordsOf(t, runOutage(c))
			restored.expectReason(restored.submitByKey(1, restored.buildPayment(command.Capture, "overdue")), command.StatusRejected, command.ReasonHoldExpired)
			restored.expectCapture(1, "long")
		})
	}
}
