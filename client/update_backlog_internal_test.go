package client

import (
	"errors"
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
		"growth, then refusals":  {[]int{1000, 2000, 3000, 1000, 1000}, time.Second, true},
		"growth, then no excess": {[]int{1000, 2000, 3000, 0, 1000}, time.Second, false},
		"at the deadline":        {[]int{1000, 1000, 1000}, timeout - maxCommitMargin, true},
	} {
		var backlog updateBacklog
		now := time.Unix(1, 0)
		for _, callCount := range test.callCounts {
			now = now.Add(turnInterval)
			backlog.recordTurn(callCount, buildWaitingCall(now.Add(-test.oldestAge), timeout), now)
		}
		for age, expected := range map[time.Duration]bool{maxOverloadedWait: false, 9 * time.Second: test.isOverloaded, timeout - maxCommitMargin: true} {
			if isRefused := backlog.mustRefuse(buildWaitingCall(now.Add(-age), timeout), now); isRefused != expected {
				t.Errorf("%s: the refusal of a call of age %v is %t, expected %t", name, age, isRefused, expected)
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
