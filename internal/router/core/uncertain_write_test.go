package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// A leader steps down under overload, and its successor marks every answer.
func TestUncertainWritesFinishUnderOverload(t *testing.T) {
	const transferCount = 2000
	f, counts := newFixture(t), map[command.Status]int{}
	f.redirectFollowers()
	leader := f.links[0]
	leader.answer = leaveTransfersUnanswered
	for range transferCount {
		f.core.Submit(testShard, buildTransfer(), Options{Timeout: 5 * time.Second}, f.now, func(result *command.Result) { counts[result.Status]++ })
	}
	f.offerLoad(1, 2*permitLifetime)
	refusalsEndAt := f.now + 50*time.Millisecond
	leader.latency, leader.answer = 100*time.Millisecond, func(*command.SessionRequest) *command.Result {
		if f.now < refusalsEndAt {
			return &command.Result{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull}
		}
		return &command.Result{IsCongested: true}
	}
	f.core.partitions[testShard].dropAttempts(leader.conn, f.now)
	if f.runFor(5 * time.Second); counts[command.StatusOK] != transferCount {
		t.Errorf("the counts are %v; expected %d completions", counts, transferCount)
	}
}

func TestFullQueueIsFinalAfterHalfOfTheTimeoutUnlessTheWriteMayApply(t *testing.T) {
	for _, firstStatus := range []command.Status{command.StatusExhausted, command.StatusUnknown} {
		f := newFixture(t)
		f.redirectFollowers()
		f.links[0].answer = answerWith(command.Result{Status: firstStatus, Refusal: command.RefusalQueueFull})
		result := f.submitRequest(buildTransfer(), Options{Timeout: 2 * time.Second})
		f.runFor(stepDuration)
		f.links[0].answer = answerWith(command.Result{Status: command.StatusExhausted, Refusal: command.RefusalQueueFull, Message: "full"})
		f.runFor(2 * time.Second)
		f.expectResult(result, firstStatus, command.RefusalQueueFull)
	}
}
