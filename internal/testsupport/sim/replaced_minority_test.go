package sim

import (
	"testing"
	"time"
)

// runSeedFamily runs at least the first seedCount seeds for which isMember is true, and requires that one reaches each expected state.
func runSeedFamily(t *testing.T, isMember func(uint64) bool, seedCount uint64, expected ...string) {
	t.Helper()
	var seeds []uint64
	for seed := uint64(firstExtendedSeed); uint64(len(seeds)) < maxBatchCount*seedCount; seed++ {
		if isMember(seed) {
			seeds = append(seeds, seed)
		}
	}
	runSeed := func(index uint64) (Result, error) { return Run(seeds[index], nil) }
	coverage{runSeed: runSeed, batchSize: seedCount, minReachedCount: 1, expected: expected}.require(t)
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
