package loadgen

import (
	"context"
	"runtime"
	"testing"
	"time"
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

func (s *loopingStore) RunOnLoop(task func()) error {
	s.taskCount++
	task()
	return nil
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
