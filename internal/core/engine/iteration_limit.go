package engine

// Each message of an operation waits for an iteration, so under load a transfer takes about eight of them. A node whose
// iterations are long compared with its callers' timeouts would finish every request too late. It then starts less per iteration,
// which costs some of the gain from batching, and refuses the requests that still cannot finish.
// Only CPU time lengthens an iteration, so a slow peer, disk or network does not lower the limit.

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// An iteration should take 1/iterationsPerTimeout of the callers' mean timeout.
	iterationsPerTimeout = 20
	// maxCountedTimeout stands for longer timeouts, and for none.
	maxCountedTimeout = 5 * time.Second
	// minLimitDivisor bounds the reduction of Options.MaxIterationWeight.
	minLimitDivisor = 16
	// These are the inverse weights of one request in the mean timeout, and of one iteration in the limit and the duration.
	timeoutDecayDivisor   = 256
	iterationDecayDivisor = 4
	// A read takes at least roundIterations, as does each commit of a write.
	roundIterations = 2
)

// iterationLimit is the weight that one iteration may start.
type iterationLimit struct {
	weight, maxWeight int
	meanTimeout       time.Duration
	// duration is the smoothed duration of the iterations under load. It decays without load.
	duration time.Duration
}

func buildIterationLimit(maxWeight int) iterationLimit {
	return iterationLimit{weight: maxWeight, maxWeight: maxWeight, meanTimeout: maxCountedTimeout}
}

// noteRequest takes the deadline of a client's request, or 0.
func (l *iterationLimit) noteRequest(deadline, now time.Duration) {
	timeout := maxCountedTimeout
	if deadline != 0 {
		timeout = min(max(deadline-now, 0), timeout)
	}
	l.meanTimeout += (timeout - l.meanTimeout) / timeoutDecayDivisor
}

// noteIteration takes the weight that an iteration has started, and the time until the next began.
func (l *iterationLimit) noteIteration(startedWeight int, elapsed time.Duration) {
	minWeight := max(l.maxWeight/minLimitDivisor, 1)
	if startedWeight < minWeight { // elapsed may be idle time
		l.duration -= l.duration / iterationDecayDivisor
		return
	}
	target := l.meanTimeout / iterationsPerTimeout
	// A single pause of the process says little about the next iteration.
	l.duration += (min(elapsed, 2*l.duration+target) - l.duration) / iterationDecayDivisor
	estimate := int(min(float64(startedWeight)*float64(target)/float64(max(elapsed, 1)), float64(2*l.weight)))
	if elapsed <= target {
		estimate = max(estimate, l.weight+iterationDecayDivisor)
	}
	l.weight = min(max(l.weight+(estimate-l.weight)/iterationDecayDivisor, minWeight), l.maxWeight)
}

// getMinLatency returns the least time that a request of kind takes once it has started.
func (l *iterationLimit) getMinLatency(kind command.Kind) time.Duration {
	if kind == command.Transfer || kind == command.Capture {
		return (2*roundIterations + 2) * l.duration // the credit and its answer take one each
	}
	return roundIterations * l.duration
}
