package sim

import (
	"testing"
	"time"
)

// Only a transfer that is logged while its link's suspension is unapplied reaches this state, which about one random seed in 1,000 does.
func TestLoggedTransferIsRefusedOnStalledLink(t *testing.T) {
	runDirectedSeeds(t, 30, func(c *cluster) {
		s := drawScenario(c.random)
		s.dataShardCount, s.keyCount, s.paymentInterval, s.snapshotInterval = 3, 6, 10*millisecond, 500*millisecond
		s.faultDuration, s.settings.IdempotencyRetention = 3*time.Second, idempotencyRetention
		// Slow flushes keep the suspension unapplied for longer.
		s.diskLatency, s.faultInterval, s.options.MaxPendingRequests = 30*millisecond, time.Second, 1000
		c.start(s)
		c.areCreditsRefused = true
		c.runFaultPhase()
		c.areCreditsRefused = false
		c.runQuorumPhase()
		c.runConvergencePhase()
		c.checkLinearizability()
	}, "transfer refused on a stalled link")
}
