package sim

import (
	"fmt"
	"io"
	"runtime"
	"testing"
)

// runDirectedSeeds calls run with the cluster of each seed below seedCount. It requires that no seed fails, and that
// each expected state is reached by at least a quarter of them: a change of any schedule acts like new seeds, so a
// test that reaches its state in few of them stops testing it unnoticed.
func runDirectedSeeds(t *testing.T, seedCount uint64, run func(*cluster), expected ...string) {
	t.Helper()
	runSeed := func(seed uint64, trace io.Writer) (Result, error) {
		c := newCluster(seed, trace)
		err := c.catchViolation(func() { run(c) })
		if err != nil {
			err = fmt.Errorf("seed %d: %w", seed, err)
		}
		return Result{Counts: c.counts}, err
	}
	summary := runSeedRange(runSeed, 0, seedCount, min(runtime.GOMAXPROCS(0), 4), int(seedCount))
	if len(summary.Failures) > 0 {
		t.Fatalf("%d of %d seeds failed, such as %v", len(summary.Failures), seedCount, summary.Failures[0])
	}
	for _, name := range expected {
		reachedCount := summary.Totals[name].SeedCount
		t.Logf("%d of %d seeds reached %q", reachedCount, seedCount, name)
		if 4*uint64(reachedCount) < seedCount {
			t.Errorf("too few seeds reached %q, expected a quarter", name)
		}
	}
}
