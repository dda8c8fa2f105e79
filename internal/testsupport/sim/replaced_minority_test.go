package sim

import (
	"testing"
	"time"
)

// runSeedFamily runs the first seedCount seeds for which isMember is true, and requires that some reach each expected state.
func runSeedFamily(t *testing.T, isMember func(uint64) bool, seedCount int, expected ...string) {
	summary := Summary{Totals: map[string]Total{}}
	for seed := uint64(firstExtendedSeed); seedCount > 0; seed++ {
		if !isMember(seed) {
			continue
		}
		seedCount--
		summary.addRun(Run(seed, nil))
		if len(summary.Failures) > 0 {
			t.Fatal(summary.Failures[0])
		}
	}
	for _, name := range expected {
		t.Logf("%d seeds reached %q", summary.Totals[name].SeedCount, name)
		if summary.Totals[name].SeedCount == 0 {
			t.Errorf("no seed reached %q", name)
		}
	}
}

func TestReplacedMinoritySeeds(t *testing.T) {
	runSeedFamily(t, isReplacedMinoritySeed, 40, "replaced minority resumes")
}

func TestMinorityReplacedUnderLowReadThreshold(t *testing.T) {
	runDirectedSeeds(t, 24, func(c *cluster) {
		replicaCount := pick(c.random, 5, 7)
		s := buildProductionScenario(replicaCount, replicaCount, 1)
		s.options.RecoveryTimeout, s.hasSeveralOldDisks = shortRecoveryTimeout, true
		s.faults = []fault{{"low R", (*cluster).lowerReadThreshold}}
		s.clientCount, s.keyCount, s.readPercent, s.requestInterval = 4, 1, 60, 30*millisecond
		s.faultDuration, s.faultInterval = 3*time.Second, 300*millisecond
		c.start(s)
		c.runFor(300 * millisecond)
		c.runFaultPhase()
		c.runConvergencePhase()
		c.checkLinearizability()
	}, "replaced minority resumes")
}
