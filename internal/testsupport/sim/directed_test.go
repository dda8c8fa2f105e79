package sim

import (
	"fmt"
	"testing"
)

// runDirectedSeeds calls run with the cluster of each seed below seedCount, and of further ones until a quarter of
// seedCount have reached each expected state. It requires that no seed fails.
func runDirectedSeeds(t *testing.T, seedCount uint64, run func(*cluster), expected ...string) {
	t.Helper()
	runSeed := func(seed uint64) (Result, error) {
		c := newCluster(seed, nil)
		err := c.catchViolation(func() { run(c) })
		if err != nil {
			err = fmt.Errorf("seed %d: %w", seed, err)
		}
		return Result{Counts: c.counts}, err
	}
	coverage{runSeed: runSeed, batchSize: seedCount, minReachedCount: (seedCount + 3) / 4, expected: expected}.require(t)
}
