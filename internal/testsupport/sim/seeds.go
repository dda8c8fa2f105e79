package sim

import (
	"io"
	"sync"
	"sync/atomic"
)

// Total sums one entry of Result.Counts over many runs.
type Total struct{ EventCount, SeedCount int }

// Summary describes the runs of a range of seeds.
type Summary struct {
	RunCount int
	Totals   map[string]Total
	Failures []error
	// TraceHashes has the Result.TraceHash of each seed that was run.
	TraceHashes map[uint64]uint64
}

// RunSeeds runs seedCount seeds from firstSeed on workerCount goroutines. It starts no run after maxFailures failures.
func RunSeeds(firstSeed, seedCount uint64, workerCount, maxFailures int) Summary {
	return runSeedRange(Run, firstSeed, seedCount, workerCount, maxFailures)
}

// RunOutageSeeds is like RunSeeds for RunOutage.
func RunOutageSeeds(firstSeed, seedCount uint64, workerCount, maxFailures int) Summary {
	return runSeedRange(RunOutage, firstSeed, seedCount, workerCount, maxFailures)
}

func runSeedRange(runSeed func(uint64, io.Writer) (Result, error), firstSeed, seedCount uint64, workerCount, maxFailures int) Summary {
	summary := Summary{Totals: map[string]Total{}, TraceHashes: map[uint64]uint64{}}
	var mutex sync.Mutex
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for isStopped := false; !isStopped; {
				offset := startedCount.Add(1) - 1
				if offset >= seedCount {
					return
				}
				result, err := runSeed(firstSeed+offset, nil)
				mutex.Lock()
				summary.addRun(result, err)
				summary.TraceHashes[firstSeed+offset] = result.TraceHash
				isStopped = len(summary.Failures) >= maxFailures
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return summary
}

func (s *Summary) addRun(result Result, err error) {
	s.RunCount++
	if err != nil {
		s.Failures = append(s.Failures, err)
	}
	for name, count := range result.Counts {
		total := s.Totals[name]
		s.Totals[name] = Total{total.EventCount + count, total.SeedCount + min(count, 1)}
	}
}
