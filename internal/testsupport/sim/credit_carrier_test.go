package sim

import (
	"testing"
	"time"
)

// TestCreditsTakeTheChannel has many transfers between three shards, with snapshots, under the faults of random seeds.
func TestCreditsTakeTheChannel(t *testing.T) {
	runDirectedSeeds(t, 20, func(c *cluster) {
		s := drawScenario(c.random)
		s.dataShardCount, s.keyCount, s.paymentInterval, s.snapshotInterval = 3, 6, 5*millisecond, 60*millisecond
		s.settings.IdempotencyRetention = idempotencyRetention
		s.faultDuration, s.faultInterval = 2*time.Second, 400*millisecond
		s.options.MaxPendingRequests, s.reweightInterval = 1000, 0
		c.start(s)
		c.runFaultPhase()
		c.runConvergencePhase()
	}, "channel: credit completed", "channel: request in a peer's frame", "channel: request to the node itself",
		"channel: overdue credit passed to the router", "channel: other credit passed to the router")
}
