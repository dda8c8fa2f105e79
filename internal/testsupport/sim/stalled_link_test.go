package sim

import (
	"testing"
	"time"
)

// Only a transfer that is logged while its link's suspension is unapplied reaches this state, which about one random seed in 1,000 does.
func TestLoggedTransferIsRefusedOnStalledLink(t *testing.T) {
	const expectedState = "transfer refused on a stalled link"
	seedCount := 0
	for seed := range uint64(30) {
		c := newCluster(seed, nil)
		s := drawScenario(c.random)
		s.dataShardCount, s.keyCount, s.paymentInterval, s.snapshotInterval = 3, 6, 10*millisecond, 500*millisecond
		s.faultDuration, s.settings.IdempotencyRetention = 3*time.Second, idempotencyRetention
		if err := c.catchViolation(func() {
			c.start(s)
			c.areCreditsRefused = true
			c.runFaultPhase()
			c.areCreditsRefused = false
			c.runQuorumPhase()
			c.runConvergencePhase()
			c.checkLinearizability()
		}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		seedCount += min(c.counts[expectedState], 1)
	}
	if t.Logf("%d seeds reached %q", seedCount, expectedState); seedCount == 0 {
		t.Error("expected at least 1")
	}
}
