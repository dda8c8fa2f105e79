package engine

// Each message of an operation waits for an iteration, so under load a transfer takes about eight of them. If a node's
// iterations are long compared with its callers' timeouts, all that it starts at the onset of an overload finishes too late.
// It therefore starts less per iteration, which costs some of the gain from batching.
// Only CPU time lengthens an iteration, so a slow peer, disk or network does not lower the limit.

import "time"

const (
	// An iteration should take 1/iterationsPerTimeout of the callers' mean timeout.
	iterationsPerTimeout = 20
	// maxCountedTimeout stands for longer timeouts, and for none.
	maxCountedTimeout = 5 * time.Second
	// minLimitDivisor bounds the reduction of Options.MaxIterationWeight. Below that, the fixed cost of an iteration dominates.
	minLimitDivisor = 4
	// These are the inverse weights of one request in the mean timeout, and of one iteration in the limit.
	timeoutDecayDivisor   = 256
	iterationDecayDivisor = 2
)

// iterationLimit is the weight that one iteration may start.
type iterationLimit struct {
	weight, maxWeight int
	meanTimeout       time.Duration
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
		return
	}
	target := l.meanTimeout / iterationsPerTimeout
	estimate := l.maxWeight
	if elapsed > 0 {
		estimate = int(min(float64(startedWeight)*float64(target)/float64(elapsed), float64(l.maxWeight)))
	}
	// Rounding up lets the limit reach maxWeight again.
	l.weight = max((l.weight*(iterationDecayDivisor-1)+estimate+iterationDecayDivisor-1)/iterationDecayDivisor, minWeight)
}
