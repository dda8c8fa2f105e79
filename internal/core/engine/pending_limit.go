package engine

// Starting a write costs a node far less than finishing it, so at the onset of an overload its unfinished work would jump to
// several times that of the load before. The time spent on that is no goodput yet, and the first mark follows it.
// So while CPU time is short, the unanswered requests may exceed their recent mean by only maxPendingRise of the throughput.
// A steady load is not limited, whatever its latency, and neither is a node that only waits for a peer, a disk or the network.

import (
	"math"
	"time"

	"bunting.example/wqkv/internal/core/admission"
)

const (
	maxPendingRise       = 50 * time.Millisecond
	pendingMeanDecayTime = time.Second
	// An iteration that takes minBusyIteration shows that CPU time is short. After a sleep, the next one is short again.
	minBusyIteration = 4 * time.Millisecond
	// These divide Options.MaxIterationWeight: the rise at any throughput, and the new work that every iteration may start.
	minRiseDivisor    = 2
	minNewWorkDivisor = 16
)

// pendingLimit is the weight of new work that one iteration may start.
type pendingLimit struct {
	remainingWeight int
	meanWeight      float64
	// answers counts each executed request as a write.
	answers admission.Throughput
}

// startIteration takes the weight of the unanswered requests, and the time since the previous iteration began.
func (l *pendingLimit) startIteration(pendingWeight, maxWeight int, elapsed time.Duration) {
	l.meanWeight += (float64(pendingWeight) - l.meanWeight) * float64(elapsed) / float64(elapsed+pendingMeanDecayTime)
	l.remainingWeight = math.MaxInt
	if elapsed >= minBusyIteration {
		rise := max(l.answers.GetMeasuredWeight(maxPendingRise), maxWeight/minRiseDivisor)
		l.remainingWeight = max(int(l.meanWeight)+rise-pendingWeight, maxWeight/minNewWorkDivisor, 1)
	}
}
