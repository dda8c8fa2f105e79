package core

import (
	"testing"
	"time"
)

func TestThrottleFollowsTheAnswersOfAnOverloadedNode(t *testing.T) {
	var limiter throttle
	now := time.Hour
	expectAdmitted := func(expectedCount int) {
		t.Helper()
		count := 0
		for count < 1000 && limiter.admitRequest(now) {
			count++
		}
		if count != expectedCount {
			t.Fatalf("admitted %d requests, expected %d", count, expectedCount)
		}
	}
	expectAdmitted(1000)
	limiter.noteOverload(now)
	expectAdmitted(initialTokens / requestTokens)
	limiter.noteOverload(now)
	expectAdmitted(0)
	limiter.noteAnswers(80, now)
	expectAdmitted(90)
	now += throttleDuration / 2
	expectAdmitted(0)
	now += throttleDuration / 2
	limiter.grantProbe(now)
	expectAdmitted(1)
	now += throttleDuration
	expectAdmitted(1000)
}
