package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// While all nodes are slow, none is degraded, so no ping or read lowers the read latency afterwards.
func TestWriteLowersRoundTripAfterDelayEnds(t *testing.T) {
	const delay, expectedRoundTrip = 800 * time.Millisecond, 10 * time.Millisecond
	f := newFixture(t)
	for _, link := range f.links {
		link.answer = answerWith(command.Result{})
		link.latency = delay
		link.conn.readLatency.Store(delay)
	}
	f.expectStatus(buildRequest(command.Add), 5*time.Second, command.StatusOK)
	if roundTrip := f.core.GetRoundTrip(testShard); roundTrip < delay {
		t.Fatalf("the round trip during the delay is %v, expected at least %v", roundTrip, delay)
	}
	for _, link := range f.links {
		link.latency = time.Millisecond
	}
	f.expectStatus(buildRequest(command.Add), 5*time.Second, command.StatusOK)
	if roundTrip := f.core.GetRoundTrip(testShard); roundTrip > expectedRoundTrip {
		t.Errorf("the round trip after the delay is %v, expected at most %v", roundTrip, expectedRoundTrip)
	}
}
