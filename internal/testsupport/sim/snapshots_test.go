package sim

import (
	"testing"
	"time"
)

// TestSnapshotsAddUp takes snapshots often, among many transfers between three shards.
func TestSnapshotsAddUp(t *testing.T) {
	runDirectedSeeds(t, 40, func(c *cluster) {
		s := drawScenario(c.random)
		s.dataShardCount, s.keyCount, s.paymentInterval, s.snapshotInterval = 3, 6, 10*millisecond, 60*millisecond
		s.settings.IdempotencyRetention = idempotencyRetention
		s.faultDuration, s.faultInterval = 2*time.Second, 400*millisecond // few snapshots complete under frequent faults
		s.options.MaxPendingRequests, s.reweightInterval = 1000, 0
		c.start(s)
		c.runFaultPhase()
	}, "consistent snapshot", "snapshot that only conserves money", "snapshot with an amount in transit")
}
