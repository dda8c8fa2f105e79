package client

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func buildWaitingCall(startedAt time.Time, timeout time.Duration) *updateCall {
	return &updateCall{startedAt: startedAt, deadline: startedAt.Add(timeout), done: make(chan struct{})}
}

func TestOnlyALastingBacklogShortensTheWaitOfUpdates(t *testing.T) {
	const timeout, turnInterval = 10 * time.Second, 700 * time.Millisecond
	for name, test := range map[string]struct {
		callCounts   []int
		oldestAge    time.Duration
		isOverloaded bool
	}{
		"burst":                  {[]int{10, 50000, 40000, 30000, 20000}, 2 * time.Second, false},
		"closed loop":            {[]int{1000, 1020, 1040, 1000}, 2 * time.Second, false},
		"growth":                 {[]int{1000, 2000, 3000}, 2 * time.Second, true},
		"growth, then refusals":  {[]int{1000, 2000, 3000, 1000, 500}, time.Second, true},
		"growth, then no excess": {[]int{1000, 2000, 3000, 0, 1000}, time.Second, false},
		"at the deadline":        {[]int{1000, 1000, 1000}, timeout - maxCommitMargin, true},
	} {
		var backlog updateBacklog
		now := time.Unix(1, 0)
		for _, callCount := range test.callCounts {
			now = now.Add(turnInterval)
			backlog.recordTurn(callCount, buildWaitingCall(now.Add(-test.oldestAge), timeout), now)
		}
		for age, expected := range map[time.Duration]bool{minDrainTime: false, 9 * time.Second: test.isOverloaded, timeout - maxCommitMargin: true} {
			if isRefused := backlog.mustRefuse(buildWaitingCall(now.Add(-age), timeout), now); isRefused != expected {
				t.Errorf("%s: the refusal of a call of age %v is %t, expected %t", name, age, isRefused, expected)
			}
		}
	}
}

// backlogModel runs an updateBacklog in virtual time, for a key that serves servedPerTurn calls in each modelTurnInterval.
type backlogModel struct {
	timeout       time.Duration
	servedPerTurn int
	// getArrivalCount returns the number of new callers of a turn.
	getArrivalCount func(elapsed time.Duration) int
	// isClosedLoop makes every caller repeat its call as soon as it has ended.
	isClosedLoop bool
}

const modelTurnInterval = 50 * time.Millisecond

// runTurns returns the time of the last refusal, or 0, and the longest wait of a served call.
func (m backlogModel) runTurns(duration time.Duration) (lastRefusalTime, maxWait time.Duration) {
	var backlog updateBacklog
	var calls []*updateCall
	for elapsed := modelTurnInterval; elapsed <= duration; elapsed += modelTurnInterval {
		now := time.Unix(1, 0).Add(elapsed)
		addCalls := func(count int) {
			calls = append(calls, slices.Repeat([]*updateCall{buildWaitingCall(now, m.timeout)}, count)...)
		}
		addCalls(m.getArrivalCount(elapsed))
		callerCount := len(calls)
		calls = slices.DeleteFunc(calls, func(call *updateCall) bool { return backlog.mustRefuse(call, now) })
		if len(calls) < callerCount {
			lastRefusalTime = elapsed
		}
		if m.isClosedLoop {
			addCalls(callerCount - len(calls))
		}
		if len(calls) == 0 {
			continue
		}
		oldest, servedCount := calls[0], min(m.servedPerTurn, len(calls))
		maxWait = max(maxWait, now.Sub(oldest.startedAt))
		calls = calls[servedCount:]
		backlog.recordTurn(len(calls), oldest, now)
		if m.isClosedLoop {
			addCalls(servedCount)
		}
	}
	return lastRefusalTime, maxWait
}

func TestPoolOfUpdateCallersThatStartsGraduallyIsServed(t *testing.T) {
	const rampDuration = 3 * time.Second
	for name, test := range map[string]struct {
		timeout                     time.Duration
		addedPerTurn, servedPerTurn int
		maxRefusalTime              time.Duration
	}{
		"long timeout":  {30 * time.Second, 25, 45, 0},
		"short timeout": {5 * time.Second, 25, 45, rampDuration + 2*time.Second},
		"long wait":     {30 * time.Second, 200, 45, rampDuration + 2*time.Second},
		"small pool":    {5 * time.Second, 1, 1, rampDuration + 5*time.Second},
	} {
		model := backlogModel{timeout: test.timeout, servedPerTurn: test.servedPerTurn, isClosedLoop: true}
		model.getArrivalCount = func(elapsed time.Duration) int {
			if elapsed > rampDuration {
				return 0
			}
			return test.addedPerTurn
		}
		lastRefusalTime, _ := model.runTurns(20 * time.Second)
		if lastRefusalTime > test.maxRefusalTime {
			t.Errorf("%s: a call was refused at %v, expected none after %v", name, lastRefusalTime, test.maxRefusalTime)
		}
	}
}

func TestOpenLoopOfUpdatesStaysAnOverload(t *testing.T) {
	const servedPerTurn = 10
	for _, timeout := range []time.Duration{500 * time.Millisecond, 2 * time.Second, 10 * time.Second, time.Minute} {
		for _, arrivalCount := range []int{12, 25, 100} {
			model := backlogModel{timeout: timeout, servedPerTurn: servedPerTurn, getArrivalCount: func(time.Duration) int { return arrivalCount }}
			_, initialWait := model.runTurns(3 * time.Second)
			_, maxWait := model.runTurns(20 * time.Second)
			// Until the overload is detected, the wait can exceed the drain time.
			expected := max(time.Second, timeout/10, initialWait)
			if maxWait > expected {
				t.Errorf("timeout %v, %d calls per turn: a call waited for %v, expected at most %v", timeout, arrivalCount, maxWait, expected)
			}
		}
	}
}

func TestUpdateInAnUnresolvedWriteIsNotRefused(t *testing.T) {
	call := buildWaitingCall(time.Unix(1, 0), time.Second)
	call.pendingID = RequestID{1}
	call.refuse()
	if call.hasEnded() {
		t.Fatalf("a call whose write may apply ended with %v", call.err)
	}
	call.pendingID = RequestID{}
	call.refuse()
	if !errors.Is(call.err, ErrResourceExhausted) {
		t.Errorf("the error is %v, expected ErrResourceExhausted", call.err)
	}
}
