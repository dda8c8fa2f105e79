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

func TestCreditAmongSlowNodesTakesNoDetour(t *testing.T) {
	const roundTrip = 1600 * time.Millisecond
	f := newFixture(t)
	relayedCount := 0
	for _, link := range f.links {
		link.latency = roundTrip
		link.conn.readLatency.Store(roundTrip)
		link.answer = func(request *command.SessionRequest) *command.Result {
			if request.Flags&command.SessionRelay != 0 {
				relayedCount++
			}
			return &command.Result{}
		}
	}
	credit := buildRequest(command.Credit)
	credit.Credit.Delivery.Peer = testShard
	status := command.StatusUnknown
	f.core.Submit(testShard, credit, Options{Timeout: 5 * time.Second, CanRelay: true, IsOverdue: true}, f.now, func(result *command.Result) { status = result.Status })
	f.runFor(2 * roundTrip)
	if status != command.StatusOK || relayedCount != 0 {
		t.Errorf("the credit has status %v after %d relayed attempts, expected ok and 0", status, relayedCount)
	}
}
