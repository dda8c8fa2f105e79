package h2server

import (
	"context"
	"testing"
	"time"
)

const modelRequestBytes = 80

// backlogModel is an open loop of requests, and a server that takes serviceTime to start one and refusalTime to refuse it.
type backlogModel struct {
	requestCount                                int
	interval, serviceTime, refusalTime, timeout time.Duration
	// shortTimeout, unless it is zero, is that of an additional request after each 1,000. The outcome omits those.
	shortTimeout time.Duration
}

type backlogOutcome struct {
	refusedCount, timedOutCount int
	// busyFraction is the part of the time that started requests have taken, and lastWait the true wait of the last request.
	busyFraction float64
	lastWait     time.Duration
}

func (m backlogModel) runRequests() (outcome backlogOutcome) {
	const capacity = maxReadAheadBytes / modelRequestBytes
	var monitor backlogMonitors
	var now time.Duration
	epoch, takenAt := time.Unix(1, 0), make([]time.Duration, m.requestCount)
	for index := range m.requestCount {
		sentAt := time.Duration(index) * m.interval
		now = max(now, sentAt)
		takenAt[index], outcome.lastWait = now, now-sentAt
		arrivedAt := sentAt
		if index >= capacity {
			arrivedAt = max(sentAt, takenAt[index-capacity])
		}
		unreadCount := min(int(now/m.interval), m.requestCount-1) - index
		input := unreadInput{arrivedAt: epoch.Add(arrivedAt), sizeBytes: min(unreadCount, capacity) * modelRequestBytes, isLimited: unreadCount >= capacity}
		if m.shortTimeout != 0 && index%1000 == 0 {
			monitor.classifyRequest(input, m.shortTimeout, epoch.Add(now))
		}
		if monitor.classifyRequest(input, m.timeout, epoch.Add(now)) == Timely {
			now += m.serviceTime
		} else {
			now += m.refusalTime
			outcome.refusedCount++
		}
		if now-sentAt > m.timeout {
			outcome.timedOutCount++
		}
	}
	outcome.busyFraction = float64(time.Duration(m.requestCount-outcome.refusedCount)*m.serviceTime) / float64(now)
	return outcome
}

func TestBurstIsServedWithinItsDeadlines(t *testing.T) {
	for _, burst := range []backlogModel{
		{requestCount: 20_000, interval: 5 * time.Microsecond, serviceTime: 25 * time.Microsecond, timeout: time.Second},
		{requestCount: 50_000, interval: time.Microsecond, serviceTime: 100 * time.Microsecond, timeout: 10 * time.Second},
	} {
		if outcome := burst.runRequests(); outcome.refusedCount > 0 {
			t.Errorf("%+v: the outcome is %+v, expected no refusal", burst, outcome)
		}
	}
}

func TestShortTimeoutsGetNoOtherRequestOfABurstRefused(t *testing.T) {
	for _, shortTimeout := range []time.Duration{-time.Millisecond, time.Millisecond, 150 * time.Millisecond, time.Second} {
		burst := backlogModel{requestCount: 40_000, interval: 5 * time.Microsecond, serviceTime: 50 * time.Microsecond, timeout: 10 * time.Second, shortTimeout: shortTimeout}
		if outcome := burst.runRequests(); outcome.refusedCount > 0 {
			t.Errorf("%+v: the outcome is %+v, expected no refusal", burst, outcome)
		}
	}
}

func TestOverloadIsRefusedInTimeAndKeepsItsGoodput(t *testing.T) {
	const serviceTime, duration = 40 * time.Microsecond, 6 * time.Second
	for _, timeout := range []time.Duration{150 * time.Millisecond, time.Second, 10 * time.Second} {
		for _, multiple := range []float64{1.3, 2.5, 10} {
			interval := time.Duration(float64(serviceTime) / multiple)
			overload := backlogModel{requestCount: int(duration / interval), interval: interval, serviceTime: serviceTime, refusalTime: serviceTime / 100, timeout: timeout}
			if outcome := overload.runRequests(); outcome.timedOutCount > 0 || outcome.busyFraction < 0.85 || outcome.lastWait > maxOverloadedWait+time.Millisecond {
				t.Errorf("%+v: the outcome is %+v, expected no timeout, 85%% of the time for service, and a wait of at most %v", overload, outcome, maxOverloadedWait)
			}
		}
	}
}

func TestClosedLoopAndOnePauseRefuseNothing(t *testing.T) {
	const timeout, interval = 5 * time.Second, 10 * time.Millisecond
	for name, computeWait := range map[string]func(elapsed time.Duration) time.Duration{
		"closed loop": func(time.Duration) time.Duration { return 300 * time.Millisecond },
		"one pause":   func(elapsed time.Duration) time.Duration { return max(3*time.Second-10*elapsed, 0) },
	} {
		var monitor backlogMonitor
		for elapsed := time.Duration(0); elapsed < timeout; elapsed += interval {
			now, wait := time.Unix(10, 0).Add(elapsed), computeWait(elapsed)
			input := unreadInput{arrivedAt: now.Add(-wait), sizeBytes: int(wait.Milliseconds()) * modelRequestBytes}
			if lateness := monitor.classifyRequest(input, timeout, now); lateness != Timely {
				t.Fatalf("%s: the lateness is %d after %v, expected Timely", name, lateness, elapsed)
			}
		}
	}
}

func TestMessageWithoutATimeoutIsAlwaysTimely(t *testing.T) {
	s := &stream{connection: buildUnconnectedPeer(), id: 1}
	s.arrivals.lastReadArrivedAt = time.Unix(1, 0)
	if _, lateness := ClassifyMessage(context.WithValue(t.Context(), streamKey{}, s), 0, time.Unix(3600, 0)); lateness != Timely {
		t.Errorf("the lateness is %d, expected Timely", lateness)
	}
}

func TestOverloadEndsWithItsBacklog(t *testing.T) {
	const timeout = 3 * time.Second
	var monitor backlogMonitor
	now := time.Unix(1, 0)
	for index, step := range []struct {
		elapsed, wait time.Duration
		expected      Lateness
	}{
		{0, time.Second, Timely}, {0, 2 * time.Second, Expired}, {0, time.Second, Late}, {0, 300 * time.Millisecond, Timely}, {time.Second, time.Second, Timely},
	} {
		now = now.Add(step.elapsed)
		if lateness := monitor.classifyRequest(unreadInput{arrivedAt: now.Add(-step.wait)}, timeout, now); lateness != step.expected {
			t.Errorf("step %d, %+v: the lateness is %d", index, step, lateness)
		}
	}
}

func TestStarvedServerKeepsTryingToCatchUp(t *testing.T) {
	var attempt catchUpAttempt
	for second := range int64(8) {
		if attempt.reviseLateness(Late, unreadInput{sizeBytes: maxReadAheadBytes}, second*maxReadAheadBytes, time.Unix(second+1, 0)) != Late {
			t.Fatalf("the attempt ended after %d s, in which only %d MiB arrived", second, second*maxReadAheadBytes>>20)
		}
	}
}

func TestStreamThatRefillsItsBacklogIsServedAgain(t *testing.T) {
	var attempt catchUpAttempt
	now := time.Unix(1, 0)
	for index, step := range []struct {
		elapsed            time.Duration
		sizeBytes          int
		lateness, expected Lateness
	}{
		// An overload that refusals hold below the limit.
		{0, maxReadAheadBytes, Late, Late}, {time.Second, maxReadAheadBytes / 2, Late, Late}, {time.Minute, maxReadAheadBytes / 2, Late, Late},
		// A sender that refills the backlog.
		{0, maxReadAheadBytes, Late, Late}, {catchUpTimeout, maxReadAheadBytes, Late, Timely}, {time.Second, maxReadAheadBytes, Expired, Expired},
		{time.Second, maxReadAheadBytes, Late, Timely}, {catchUpBackoff, maxReadAheadBytes, Late, Late}, {catchUpTimeout, maxReadAheadBytes, Late, Timely},
		// An overload after its end.
		{time.Second, 0, Timely, Timely}, {time.Second, maxReadAheadBytes, Late, Late},
	} {
		now = now.Add(step.elapsed)
		if lateness := attempt.reviseLateness(step.lateness, unreadInput{sizeBytes: step.sizeBytes}, int64(index)*maxCatchUpBytes, now); lateness != step.expected {
			t.Errorf("step %d, %+v: the lateness is %d", index, step, lateness)
		}
	}
}
