package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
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
	limiter.grantTrialRequest(now)
	expectAdmitted(1)
	now += throttleDuration
	expectAdmitted(1000)
}

func TestThrottlePassesCredits(t *testing.T) {
	for kind, expectedCount := range map[command.Kind]int{command.Add: initialTokens / requestTokens, command.Credit: 100} {
		f := newFixture(t)
		f.links[0].conn.noteOverload(f.now)
		for range 100 {
			request := command.Command{Kind: kind, Key: []byte("key"), RequestID: command.NewRequestID(), Amount: 1}
			f.core.Submit(testShard, &request, Options{Timeout: time.Second}, f.now, func(*command.Result) {})
		}
		if f.runFor(stepDuration); f.links[0].requestCount != expectedCount {
			t.Errorf("%d requests of kind %v were sent, expected %d", f.links[0].requestCount, kind, expectedCount)
		}
	}
}
