package loadgen

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// loopingStore opens clients of one memoryStore, and counts the tasks of each.
type loopingStore struct {
	*memoryStore
	opened    []*loopingStore
	taskCount int
}

func (s *loopingStore) openLoopStore(ctx context.Context) (loopStore, error) {
	added := &loopingStore{memoryStore: s.memoryStore}
	s.opened = append(s.opened, added)
	return added, ctx.Err()
}

func (s *loopingStore) RunOnLoop(task func() (time.Duration, bool)) error {
	for {
		s.taskCount++
		delay, isDone := task()
		if isDone {
			return nil
		}
		time.Sleep(delay)
	}
}

func TestHighRateIsDividedAmongLoops(t *testing.T) {
	const clientCount = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(clientCount * coresPerClient))
	config, store := newTestConfig(), &loopingStore{memoryStore: newMemoryStore(t)}
	config.Rate, config.WarmUp, config.Duration = clientCount*ratePerClient, 0, 20*time.Millisecond
	report := runBenchmark(t, config, store)
	requireVerified(t, report)
	expectedCount := int64(config.Rate * config.Duration.Seconds())
	if count := report.Read.Succeeded + report.Write.Succeeded; count != expectedCount || len(store.opened) != clientCount {
		t.Errorf("%d clients ran %d operations, expected %d and %d", len(store.opened), count, clientCount, expectedCount)
	}
	for index, opened := range store.opened {
		if opened.taskCount == 0 {
			t.Errorf("client %d ran no task", index)
		}
	}
}

// countingStore counts the requests of one client of a memoryStore.
type countingStore struct {
	*memoryStore
	requestCount atomic.Int64
}

func (s *countingStore) Submit(request *command.Command, deadline time.Time, done func(*command.Result)) {
	s.requestCount.Add(1)
	s.memoryStore.Submit(request, deadline, done)
}

func TestExtraClientsShareTheLoad(t *testing.T) {
	config, store := newTestConfig(), newMemoryStore(t)
	first, second := &countingStore{memoryStore: store}, &countingStore{memoryStore: store}
	config.ExtraStores = []Store{first, second}
	config.Rate, config.WarmUp, config.Duration = 30_000, 0, 100*time.Millisecond
	requireVerified(t, runBenchmark(t, config, store))
	// A third of 3,000 operations has a standard deviation of 26.
	if count := min(first.requestCount.Load(), second.requestCount.Load()); count < 750 {
		t.Errorf("a client sent %d requests, expected about 1,000 or more", count)
	}
}
