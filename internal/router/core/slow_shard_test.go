package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// Each write has outlived its permit when the leader steps down, and a round trip takes 800 ms.
func TestSlowShardRefusesNoResend(t *testing.T) {
	const writeCount = 12_000
	for name, buildWrite := range map[string]func() *command.Command{"Add": buildAdd, "Transfer": buildTransfer} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			leader, counts := f.links[0], map[command.Status]int{}
			for _, link := range f.links[1:] {
				link.answer = answerWith(command.Result{Status: command.StatusRedirect, Leader: leader.conn.session.id})
			}
			leader.latency, leader.answer = 800*time.Millisecond, answerWith(command.Result{})
			runWithTraffic := func(duration time.Duration) {
				for end := f.now + duration; f.now < end; f.runFor(10 * time.Millisecond) {
					f.submitRequest(buildAdd(), Options{Timeout: 5 * time.Second})
				}
			}
			runWithTraffic(2 * time.Second)
			leader.answer = answerWith(command.Result{Status: command.StatusUnknown, Refusal: command.RefusalLeaderChanged})
			for range writeCount {
				f.core.Submit(testShard, buildWrite(), Options{Timeout: 5 * time.Second}, f.now, func(result *command.Result) { counts[result.Status]++ })
			}
			f.runFor(stepDuration)
			leader.answer = answerWith(command.Result{})
			if runWithTraffic(5 * time.Second); counts[command.StatusOK] != writeCount {
				t.Errorf("the counts are %v; expected %d completions", counts, writeCount)
			}
		})
	}
}

func TestLateWriteDoesNotWaitForTransfersInTransit(t *testing.T) {
	f := newFixture(t)
	leader := f.links[0]
	f.redirectFollowers()
	leader.answer = leaveUnanswered
	// dropAttempts resends the oldest operation last.
	result := f.submitRequest(buildAdd(), Options{Timeout: 10 * time.Second})
	for range 2 * maxLatePermits {
		f.submitRequest(buildTransfer(), Options{Timeout: 10 * time.Second})
	}
	f.runFor(stepDuration)
	leader.answer = leaveTransfersUnanswered
	f.offerLoad(1, 2*permitLifetime)
	f.core.partitions[testShard].dropAttempts(leader.conn, f.now)
	f.runFor(2 * maxRedirectBackoff)
	f.expectResult(result, command.StatusOK, command.RefusalNone)
}

// A node's queue takes 4,000 writes, and its refusals would close the window.
func TestOldWritesAreNotResentInOneBurst(t *testing.T) {
	const writeCount = 10_000
	f := newFixture(t)
	leader := f.links[0]
	f.redirectFollowers()
	leader.answer = leaveUnanswered
	f.offerLoad(writeCount, stepDuration)
	leader.answer = answerWith(command.Result{})
	f.offerLoad(1, 2*permitLifetime)
	f.runFor(2 * time.Millisecond)
	initialCount := leader.requestCount
	f.core.partitions[testShard].dropAttempts(leader.conn, f.now)
	if f.runFor(10 * time.Millisecond); leader.requestCount-initialCount > 2000 {
		t.Errorf("%d writes were resent within 10 ms, expected at most 2000", leader.requestCount-initialCount)
	}
	if f.runFor(permitLifetime); leader.requestCount-initialCount != writeCount {
		t.Errorf("%d writes were resent, expected %d", leader.requestCount-initialCount, writeCount)
	}
}

func (f *fixture) redirectFollowers() {
	for _, link := range f.links[1:] {
		link.answer = answerWith(command.Result{Status: command.StatusRedirect, Leader: f.links[0].conn.session.id})
	}
}
