package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// newSteadyFixture has carried 50 writes/s for longer than a surge lasts.
func newSteadyFixture(t *testing.T) *nodeFixture {
	f := newNodeFixture(t)
	f.leader.answer = answerWith(command.Result{})
	f.leader.drawLatency = nil
	f.offerAdds(20*time.Millisecond, 3*time.Second, 5*time.Second)
	for _, link := range f.links {
		link.conn.sendPing(f.now) // a copy needs a recent frame from its target
	}
	f.runFor(10 * time.Millisecond)
	return f
}

func (f *nodeFixture) setLatencies(latency time.Duration) {
	for _, link := range f.links {
		link.latency = latency
	}
}

func TestSilenceOfBusyNodesCausesFewCopies(t *testing.T) {
	f := newSteadyFixture(t)
	copyCount := f.countFollowerRequests()
	f.setLatencies(80 * time.Millisecond)
	f.offerAdds(time.Millisecond, 80*time.Millisecond, 5*time.Second)
	if count := f.countFollowerRequests() - copyCount; count == 0 || count > 8 {
		t.Errorf("the followers received %d copies of 80 writes, expected 1 to 8", count)
	}
}

func TestSilentLeaderBesideFastFollowersIsCopiedWithoutBudget(t *testing.T) {
	f := newSteadyFixture(t)
	copyCount := f.countFollowerRequests()
	f.setLatencies(6 * time.Millisecond)
	f.leader.latency = time.Hour
	f.offerAdds(time.Millisecond, 20*time.Millisecond, 5*time.Second)
	f.runFor(60 * time.Millisecond)
	if count := f.countFollowerRequests() - copyCount; count < 15 {
		t.Errorf("the followers received %d copies of 20 writes, expected at least 15", count)
	}
}

func TestSurgeWaitsForASilentNodeAndIsNotRefused(t *testing.T) {
	f := newSteadyFixture(t)
	sentCount := f.leader.requestCount
	f.setLatencies(90 * time.Millisecond)
	totals := f.offerAdds(stepDuration, 80*time.Millisecond, 5*time.Second)
	if count := f.leader.requestCount - sentCount; count > 300 {
		t.Errorf("the leader received %d of 800 writes before its first result, expected at most 300", count)
	}
	f.setLatencies(time.Millisecond)
	f.runFor(time.Second)
	f.expectOnlySuccesses(totals, 800)
}

func TestSilenceClosesNoWindowAtASteadyRate(t *testing.T) {
	f := newSteadyFixture(t)
	f.setLatencies(90 * time.Millisecond)
	f.offerAdds(20*time.Millisecond, 80*time.Millisecond, 5*time.Second)
	if !f.leader.conn.session.admission.window.IsOpen() {
		t.Error("the window is closed, expected it to be open")
	}
}

func TestSurgeOnASlowNetworkClosesNoWindow(t *testing.T) {
	f := newNodeFixture(t)
	f.leader.drawLatency = nil
	f.leader.answer = answerWith(command.Result{})
	f.setLatencies(80 * time.Millisecond)
	for count := range 400 {
		f.offerAdds(time.Millisecond, time.Millisecond, time.Second)
		if f.leader.requestCount <= count {
			t.Fatalf("the leader received %d of %d writes, expected all", f.leader.requestCount, count+1)
		}
	}
}
