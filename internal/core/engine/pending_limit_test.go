package engine

import (
	"testing"
	"time"
)

func TestSteadyUnansweredRequestsLimitNoNewWork(t *testing.T) {
	const maxWeight, pendingWeight, iterationDuration = 1600, 20_000, 20 * time.Millisecond
	var limit pendingLimit
	for now := time.Duration(0); now < 4*time.Second; now += iterationDuration {
		limit.answers.AddCompletion(maxWeight, now)
		limit.startIteration(pendingWeight, maxWeight, iterationDuration)
	}
	if limit.remainingWeight < maxWeight {
		t.Errorf("an iteration may start a weight of %d, expected at least %d", limit.remainingWeight, maxWeight)
	}
}
