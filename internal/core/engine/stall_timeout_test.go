package engine

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/shardpolicy"
)

type stallTimeoutFixture struct {
	peer
	now time.Duration
}

// run feeds the timeout one round trip, with flushes of 1 ms, and returns its value.
func (f *stallTimeoutFixture) run(roundTrip, duration time.Duration) time.Duration {
	for end := f.now + duration; f.now < end; f.now += evaluateInterval {
		f.probe.timeout.update(&shardpolicy.Health{RoundTrip: roundTrip}, time.Millisecond, f.now)
	}
	return f.get()
}

func (f *stallTimeoutFixture) get() time.Duration { return f.probe.timeout.get() }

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
	var f, other stallTimeoutFixture
	base, peers := f.run(time.Millisecond, time.Second), []*peer{&f.peer, &other.peer}
	other.run(time.Millisecond, time.Second)
	if noteStallEnd(peers, &f.peer, 2*base); f.get() != base {
		t.Fatalf("the timeout is %v after a stall of %v, expected %v", f.get(), 2*base, base)
	}
	if noteStallEnd(peers, &f.peer, base); f.get() != base*5/4 || other.get() != base*17/16 {
		t.Fatalf("the timeouts are %v and %v after one short stall, expected %v and %v", f.get(), other.get(), base*5/4, base*17/16)
	}
	for range 100 {
		noteStallEnd(peers, &f.peer, f.get())
	}
	if f.get() != maxStallBackoff*base {
		t.Fatalf("the timeout is %v after many short stalls, expected %v", f.get(), maxStallBackoff*base)
	}
	if actual := f.run(time.Millisecond, 4*time.Minute); actual > base*101/100 {
		t.Fatalf("the timeout is %v after four minutes without a stall, expected about %v", actual, base)
	}
}
