package engine

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/shardpolicy"
)

type stallTimeoutFixture struct {
	stallTimeout
	now time.Duration
}

// run feeds the timeout one round trip, with flushes of 1 ms, and returns its value.
func (f *stallTimeoutFixture) run(roundTrip, duration time.Duration) time.Duration {
	for end := f.now + duration; f.now < end; f.now += evaluateInterval {
		f.update(&shardpolicy.Health{RoundTrip: roundTrip}, time.Millisecond, f.now)
	}
	return f.get()
}

func TestStallTimeoutFollowsALongerRoundTripOnlyAfterAWindow(t *testing.T) {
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

func TestOnlyShortStallsLengthenTheStallTimeout(t *testing.T) {
	var f stallTimeoutFixture
	base := f.run(time.Millisecond, time.Second)
	if f.noteStall(2 * base); f.get() != base {
		t.Fatalf("the timeout is %v after a stall of %v, expected %v", f.get(), 2*base, base)
	}
	for range 100 {
		f.noteStall(f.get())
	}
	if f.get() != maxStallBackoff*base {
		t.Fatalf("the timeout is %v after many short stalls, expected %v", f.get(), maxStallBackoff*base)
	}
	if actual := f.run(time.Millisecond, 2*time.Minute); actual > base*101/100 {
		t.Fatalf("the timeout is %v after two minutes without a stall, expected about %v", actual, base)
	}
}
