package router

import (
	"sync"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// The counter has no lock, so the race detector also finds a callback on another goroutine.
func TestOneLoopRunsTasksAndCallbacksInTurn(t *testing.T) {
	const burstCount, burstSize = 10, 2 * minPacedOperations
	f := newFixture(t, Config{LoopCount: 1, Timeout: time.Minute})
	var unfinished sync.WaitGroup
	eventCount := 0
	for range burstCount {
		err := f.router.RunOnLoop(func() (time.Duration, bool) {
			for range burstSize {
				eventCount++
				unfinished.Add(1)
				request := buildGet()
				f.router.Submit(f.router.FindShard(request.Key), request, time.Time{}, func(result *command.Result) {
					defer unfinished.Done()
					if result.Status.IsDefinite() {
						eventCount++
					}
				})
			}
			return 0, true
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	unfinished.Wait()
	if eventCount != 2*burstCount*burstSize {
		t.Errorf("counted %d submissions and answers, expected %d", eventCount, 2*burstCount*burstSize)
	}
}

func TestIdleLoopRepeatsTaskAfterItsDelay(t *testing.T) {
	const callCount, delay = 5, 2 * time.Millisecond
	f := newFixture(t, Config{LoopCount: 1})
	remainingCount := callCount
	startedAt := time.Now()
	err := f.router.RunOnLoop(func() (time.Duration, bool) {
		remainingCount--
		return delay, remainingCount == 0
	})
	if elapsed := time.Since(startedAt); err != nil || remainingCount != 0 || elapsed < (callCount-1)*delay {
		t.Errorf("RunOnLoop returned %v after %v with %d calls left, expected none after at least %v", err, elapsed, remainingCount, (callCount-1)*delay)
	}
}

func TestClosedRouterStartsNoLoop(t *testing.T) {
	closed := New(Config{Endpoints: []string{"127.0.0.1:1"}})
	closed.Close()
	err := closed.RunOnLoop(func() (time.Duration, bool) {
		t.Error("the task ran")
		return 0, true
	})
	if err == nil {
		t.Error("RunOnLoop succeeded, expected an error")
	}
}
