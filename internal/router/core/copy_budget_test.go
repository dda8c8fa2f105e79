package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func buildLargePut() *command.Command {
	return &command.Command{
		Kind: command.Put, Key: []byte("key"), Value: make([]byte, command.MaxValueBytes), RequestID: command.NewRequestID(),
		Condition: command.Condition{Overwrite: true},
	}
}

func TestOnlySlowlyAnsweredCopiesUseUpTheBudget(t *testing.T) {
	const budgetCount = 24 // the burst, 2 s of refill and the shares of 40 writes
	for latency, isLimited := range map[time.Duration]bool{time.Millisecond: false, 100 * time.Millisecond: true} {
		f := newFixture(t)
		f.redirectFollowers()
		f.links[0].answer = func(request *command.SessionRequest) *command.Result {
			if command.PeekKind(request.Body) == command.Put {
				return nil
			}
			return &command.Result{}
		}
		for _, link := range f.links {
			link.latency = latency
		}
		copyCount, redirect := 0, f.links[1].answer
		for _, link := range f.links[1:] {
			link.answer = func(request *command.SessionRequest) *command.Result {
				if command.PeekKind(request.Body) == command.Put {
					copyCount++
				}
				return redirect(request)
			}
		}
		for range 40 {
			f.submitRequest(buildLargePut(), Options{Timeout: 5 * time.Second})
			f.submitRequest(buildAdd(), Options{Timeout: 5 * time.Second})
			f.runFor(50 * time.Millisecond)
		}
		if copyCount == 0 || copyCount <= budgetCount != isLimited {
			t.Errorf("%d copies were sent at a latency of %v; the budget covers %d", copyCount, latency, budgetCount)
		}
	}
}

func TestLargeWriteFindsANewLeaderWithAnEmptyBudget(t *testing.T) {
	f := newFixture(t)
	f.links[0].answer = leaveUnanswered
	for _, link := range f.links[1:] {
		link.answer = answerWith(command.Result{})
	}
	f.core.copies.addBytes(-maxCopyBudgetBytes-command.MaxValueBytes, f.now)
	f.expectSuccessWithin(buildLargePut(), 2*time.Second)
}
