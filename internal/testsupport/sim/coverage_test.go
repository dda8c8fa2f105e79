package sim

import (
	"io"
	"runtime"
	"slices"
	"testing"
)

const (
	// maxBatchCount ends the search for a state that the seeds no longer reach.
	maxBatchCount = 16
	// maxFailureCount is above 1 because the share of failed seeds shows how surely a test finds a mutant.
	maxFailureCount = 4
)

// coverage describes the seeds of a test, and the states that they must reach.
type coverage struct {
	// runSeed runs the seed at index in the test's sequence. It is called concurrently.
	runSeed func(index uint64) (Result, error)
	// batchSize seeds always run, and minReachedCount seeds must reach each expected state.
	batchSize, minReachedCount uint64
	expected                   []string
}

// require fails t if a seed fails. A change of any schedule acts like new seeds, so a fixed number of them would
// reach a rare state only by chance. Further batches therefore run, under the same oracles, until every state has its count.
func (c coverage) require(t *testing.T) {
	t.Helper()
	reachedCounts := map[string]uint64{}
	isMissing := func(name string) bool { return reachedCounts[name] < c.minReachedCount }
	var runCount uint64
	for runCount == 0 || runCount < maxBatchCount*c.batchSize && slices.ContainsFunc(c.expected, isMissing) {
		runSeed := func(index uint64, _ io.Writer) (Result, error) { return c.runSeed(index) }
		summary := runSeedRange(runSeed, runCount, c.batchSize, min(runtime.GOMAXPROCS(0), 4), maxFailureCount)
		if len(summary.Failures) > 0 {
			t.Fatalf("%d of %d seeds failed, such as %v", len(summary.Failures), int(runCount)+summary.RunCount, summary.Failures[0])
		}
		runCount += c.batchSize
		for name, total := range summary.Totals {
			reachedCounts[name] += uint64(total.SeedCount)
		}
		// Several seeds of each batch should reach such a state, so its absence is no chance. Some mutants fail only here.
		if c.minReachedCount > 1 && slices.ContainsFunc(c.expected, func(name string) bool { return reachedCounts[name] == 0 }) {
			break
		}
	}
	for _, name := range c.expected {
		t.Logf("%d of %d seeds reached %q", reachedCounts[name], runCount, name)
		if isMissing(name) {
			t.Errorf("%d of %d seeds reached %q, expected %d", reachedCounts[name], runCount, name, c.minReachedCount)
		}
	}
}

// requireReachedStates runs at least seedCount seeds, which start at firstSeed and are interval apart. One must reach each expected state.
func requireReachedStates(t *testing.T, run func(uint64, io.Writer) (Result, error), firstSeed, interval, seedCount uint64, expected ...string) {
	t.Helper()
	runSeed := func(index uint64) (Result, error) { return run(firstSeed+index*interval, nil) }
	coverage{runSeed: runSeed, batchSize: seedCount, minReachedCount: 1, expected: expected}.require(t)
}
