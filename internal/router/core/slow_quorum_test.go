package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// K435: a few timeouts closed the window, and it stayed closed while answers took over half of the timeout.
func TestSlowQuorumWithinTheTimeoutIsNoLastingOverload(t *testing.T) {
	const timeout, interval = 250 * time.Millisecond, 2 * time.Millisecond
	f := newNodeFixture(t)
	f.offerAdds(interval, time.Second, timeout)
	f.extraLatency = 300 * time.Millisecond
	f.offerAdds(interval, 200*time.Millisecond, timeout)
	f.extraLatency = 180 * time.Millisecond
	f.offerAdds(interval, 7*time.Second, timeout)
	totals := f.offerAdds(interval, 2*time.Second, timeout)
	f.runFor(timeout)
	f.expectOnlySuccesses(totals, 1000)
}

// setFlushLatency gives the leader unlimited capacity. A write joins the next flush, whose answers arrive together.
func (f *nodeFixture) setFlushLatency(flushLatency time.Duration) {
	f.serviceTime = 0
	f.leader.drawLatency = func(request *command.SessionRequest, _ *command.Result) time.Duration {
		if request.Flags&command.SessionPing != 0 || command.PeekKind(request.Body).IsRead() {
			return time.Millisecond
		}
		return 2*flushLatency - f.now%flushLatency
	}
}

// K445: only the writes wait for slow disks, and they were a minority of the results.
func TestFastReadsDoNotHideASlowQuorum(t *testing.T) {
	const timeout, interval, readsPerWrite = 250 * time.Millisecond, 2 * time.Millisecond, 4
	f := newNodeFixture(t)
	offerLoad := func(latency, duration time.Duration) *loadTotals {
		f.setFlushLatency(latency)
		totals := newLoadTotals()
		for range duration / interval {
			f.submitToNextShard(buildAdd(), Options{Timeout: timeout, CanRelay: true}, totals)
			for range readsPerWrite {
				f.submitToNextShard(buildRequest(command.Get), Options{Timeout: timeout}, totals)
			}
			f.runFor(interval)
		}
		return totals
	}
	offerLoad(time.Millisecond, time.Second)
	offerLoad(200*time.Millisecond, 400*time.Millisecond)
	offerLoad(100*time.Millisecond, 7*time.Second)
	totals := offerLoad(100*time.Millisecond, 2*time.Second)
	f.runFor(timeout)
	f.expectOnlySuccesses(totals, 1000*(1+readsPerWrite))
}

// K450: the writes take 100 to 200 ms, so all, some or none of those with the short timeout are answered after their deadline.
func TestSlowDisksCauseNoRefusalWithAnyMixOfTimeouts(t *testing.T) {
	const interval, longTimeout, duration = 2 * time.Millisecond, 5 * time.Second, 3 * time.Second
	for _, shortTimeout := range []time.Duration{90 * time.Millisecond, 150 * time.Millisecond, 190 * time.Millisecond, 300 * time.Millisecond} {
		f := newNodeFixture(t)
		f.offerAdds(interval, time.Second, shortTimeout)
		short, long := newLoadTotals(), newLoadTotals()
		for index := range duration / interval {
			f.setFlushLatency(100 * time.Millisecond)
			if index < 100 {
				f.setFlushLatency(200 * time.Millisecond)
			}
			f.submitToNextShard(buildAdd(), Options{Caller: 1, Timeout: shortTimeout, CanRelay: true}, short)
			f.submitToNextShard(buildAdd(), Options{Caller: 2, Timeout: longTimeout, CanRelay: true}, long)
			f.runFor(interval)
		}
		f.runFor(longTimeout)
		f.expectOnlySuccesses(long, int(duration/interval))
		if short.counts[command.StatusExhausted] > 0 || long.slowestCompletion > 402*time.Millisecond {
			t.Errorf("timeout %v: the counts are %v, and a write with the long timeout took %v; expected no refusal, and at most two flushes", shortTimeout, short.counts, long.slowestCompletion)
		}
	}
}
