package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func TestBurstThatFitsItsTimeoutIsNotRefused(t *testing.T) {
	for _, shardCount := range []int{4, 400} {
		f := newNodeFixture(t)
		f.shards = f.shards[:shardCount]
		// The burst is 5 s of the leader's work, and ordinary load continues behind it.
		burst := f.offerAdds(stepDuration, 500*time.Millisecond, 30*time.Second)
		later := f.offerAdds(10*time.Millisecond, 2*time.Second, 30*time.Second)
		secondBurst := f.offerAdds(stepDuration, 300*time.Millisecond, 30*time.Second)
		f.runFor(10 * time.Second)
		f.expectOnlySuccesses(burst, 5000)
		f.expectOnlySuccesses(later, 200)
		f.expectOnlySuccesses(secondBurst, 3000)
	}
}

func TestOverloadRefusesTheExcessOfItsOnset(t *testing.T) {
	for _, shardCount := range []int{4, 400} {
		f := newNodeFixture(t)
		f.shards = f.shards[:shardCount]
		totals := f.offerAdds(stepDuration, time.Second, 10*time.Second)
		// The onset has added 3 s of work to the queues.
		if count := f.core.CountInFlight(); count > 1500 {
			t.Errorf("%d shards: %d operations wait after 1 s of overload, expected at most 1.5 s of work", shardCount, count)
		}
		f.runFor(2 * time.Second)
		if totals.counts[command.StatusOK]+totals.counts[command.StatusExhausted] != 10000 {
			t.Errorf("%d shards: the counts are %v, expected only successes and refusals", shardCount, totals.counts)
		}
	}
}

func TestShortTimeoutDoesNotEndTheBurstOfALongOne(t *testing.T) {
	for _, shardCount := range []int{4, 400} {
		f := newNodeFixture(t)
		f.shards = f.shards[:shardCount]
		burst := f.offerAdds(stepDuration, 500*time.Millisecond, 30*time.Second)
		f.offerAdds(10*time.Millisecond, 100*time.Millisecond, 6*time.Second)
		secondBurst := f.offerAdds(stepDuration, 100*time.Millisecond, 30*time.Second)
		f.runFor(10 * time.Second)
		f.expectOnlySuccesses(burst, 5000)
		f.expectOnlySuccesses(secondBurst, 1000)
	}
}
