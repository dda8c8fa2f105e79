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

// K445: only the writes wait for slow disks, and they were a minority of the results.
func TestFastReadsDoNotHideASlowQuorum(t *testing.T) {
	const timeout, interval, readsPerWrite = 250 * time.Millisecond, 2 * time.Millisecond, 4
	f := newNodeFixture(t)
	f.serviceTime = 0
	var flushLatency time.Duration
	f.leader.drawLatency = func(request *command.SessionRequest, _ *command.Result) time.Duration {
		if request.Flags&command.SessionPing != 0 || command.PeekKind(request.Body).IsRead() {
			return time.Millisecond
		}
		return 2*flushLatency - f.now%flushLatency // a write joins the next flush, whose answers arrive together
	}
	offerLoad := func(latency, duration time.Duration) *loadTotals {
		flushLatency = latency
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
