package client

import (
	"math/rand/v2"
	"time"
)

// Of the processes that compare-and-set one key, the one with the shortest round
// trip would win every time. So a process that lost retries at once, and one that
// won pauses, while its callers accumulate into a larger batch. The figures
// behind these constants are in journal/client-routing.md.
const (
	// maxCycleRoundTrips bounds the interval between a process's commits.
	maxCycleRoundTrips = 16
	maxUpdatePause     = 100 * time.Millisecond
	// A process that always wins sees no conflict, so after one commit in
	// yieldInterval it leaves a gap for competitors that it cannot observe. The
	// choice is random because a key's pacer does not outlive its queue.
	yieldInterval   = 32
	yieldRoundTrips = 6
)

// contentionPacer computes the pause after each commit of one key.
type contentionPacer struct {
	cycleRoundTrips float64 // target interval between commits
	conflictCount   int     // since the last commit
}

func (p *contentionPacer) noteConflict() { p.conflictCount++ }

// noteCommit returns the pause after a commit that took roundTrip.
func (p *contentionPacer) noteCommit(roundTrip time.Duration) time.Duration {
	if p.conflictCount > 0 {
		p.cycleRoundTrips = min(p.cycleRoundTrips+4, maxCycleRoundTrips)
	} else {
		p.cycleRoundTrips *= 0.9
	}
	// The conflicts have already used up part of the cycle.
	pauseRoundTrips := p.cycleRoundTrips - float64(p.conflictCount+1)
	p.conflictCount = 0
	if pauseRoundTrips <= 0 {
		if rand.N(yieldInterval) != 0 {
			return 0
		}
		pauseRoundTrips = yieldRoundTrips
	}
	return min(time.Duration(pauseRoundTrips*(0.5+rand.Float64())*float64(roundTrip)), maxUpdatePause)
}
