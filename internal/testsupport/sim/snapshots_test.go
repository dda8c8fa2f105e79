package sim

import "testing"

// TestSnapshotsAddUp takes snapshots often, among many transfers between three shards.
func TestSnapshotsAddUp(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(40) {
		c := newCluster(seed, nil)
		s := drawScenario(c.random)
		s.dataShardCount, s.keyCount, s.paymentInterval, s.snapshotInterval = 3, 6, 10*millisecond, 60*millisecond
		s.settings.IdempotencyRetention = idempotencyRetention
		if err := c.catchViolation(func() {
			c.start(s)
			c.runFaultPhase()
		}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for name, count := range c.counts {
			counts[name] += count
		}
	}
	for _, name := range []string{"consistent snapshot", "snapshot that only conserves money", "snapshot with an amount in transit"} {
		if counts[name] == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}
