package engine

import (
	"testing"
	"time"
)

type stallTimeoutFixture struct {
	peer
	now time.Duration
}

// run feeds the timeout one round trip, with flushes of 1 ms, and returns its value.
func (f *stallTimeoutFixture) run(roundTrip, duration time.Duration) time.Duration {
	for end := f.now + duration; f.now < end; f.now += evaluateInterval {
		f.probe.timeout.update(roundTrip, time.Millisecond, 0, f.now)
	}
	return f.get()
}

func (f *stallTimeoutFixture) get() time.Duration { return f.probe.timeout.get() }

func TestStallTimeoutFollowsALongerRoundTripOnlyAfterAWindow(t *testing.T) {
	t.Parallel()
	var f stallTimeoutFixture
	for _, step := range []struct{ roundTrip, duration, expected time.Duration }{
		{time.Millisecond, 3500 * time.Millisecond, 5 * time.Millisecond},
		{20 * time.Millisecond, stallTimeoutWindow, 5 * time.Millisecond},
		{20 * time.Millisecond, stallTimeoutWindow, 62 * time.Millisecond},
		{time.Millisecond, evaluateInterval, 5 * time.Millisecond},
	} {
		if actual := f.run(step.roundTrip, step.duration); actual != step.expected {
			t.Fatalf("the timeout is %v after %v with a round trip of %v, expected %v", actual, step.duration, step.roundTrip, step.expected)
		}
	}
}
