package damping

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestDamperAgreesWithFullHistory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var damper Damper
	var changeTimes []time.Duration
	for now := time.Duration(0); now < 100*Window; now += time.Duration(random.IntN(100)) * time.Second {
		penalty := 0
		for _, changedAt := range changeTimes {
			if now-changedAt < Window {
				penalty++
			}
		}
		if actual, expected := damper.ComputeBackoff(time.Second, now), time.Second<<min(penalty, MaxPenalty); actual != expected {
			t.Fatalf("at %v the backoff is %v, expected %v", now, actual, expected)
		}
		for changeCount := 1; changeCount <= MaxPenalty; changeCount++ {
			if isAdmitted := now >= damper.GetAdmissionTime(changeCount); isAdmitted != (penalty+changeCount <= MaxPenalty) {
				t.Fatalf("at %v with a penalty of %d, %d changes are admitted: %v", now, penalty, changeCount, isAdmitted)
			}
		}
		if random.IntN(2) == 0 {
			damper.AddPenalty(now)
			changeTimes = append(changeTimes, now)
		}
	}
}
