package backup

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bunting.example/wqkv/internal/core/placement"
)

func newTestWindow(minReadCount int) *shardWindow {
	return (&Source{salvage: &Salvage{clusterMap: &placement.Map{}}}).newShardWindow(minReadCount)
}

func TestShardWindowOverlapsOnlySmallReads(t *testing.T) {
	const shardCount = 1000
	for _, test := range []struct{ minReadCount, sizeBytes, expectedReadCount int }{
		{1, 0, 32}, {1, 128 << 10, 8}, {1, 8 << 20, 1}, {4, 100, 32}, {4, 8 << 20, 4},
	} {
		synctest.Test(t, func(t *testing.T) {
			var runningCount atomic.Int64
			var runningCounts [shardCount]int
			requireNoError(t, newTestWindow(test.minReadCount).runReads(t.Context(), shardCount, func(_ context.Context, index int) (int, error) {
				runningCounts[index] = int(runningCount.Add(1))
				defer runningCount.Add(-1)
				time.Sleep(time.Second)
				return test.sizeBytes, nil
			}))
			if minCount, maxCount := slices.Min(runningCounts[:]), slices.Max(runningCounts[:]); minCount == 0 || maxCount != test.expectedReadCount {
				t.Errorf("%+v: the reads started with %d to %d in flight, expected 1 to expectedReadCount", test, minCount, maxCount)
			}
		})
	}
}

func TestShardWindowShrinksAfterOneLargeShard(t *testing.T) {
	window := newTestWindow(1)
	for range 100 {
		window.recordShardSize(0)
	}
	window.recordShardSize(8 << 20)
	window.recordShardSize(0)
	if limit := window.getReadLimit(); limit != 1 {
		t.Errorf("the limit is %d, expected 1", limit)
	}
}

func TestFailedReadEndsTheReadsThatWaitForIt(t *testing.T) {
	const shardCount, failedIndex = 1000, 100
	synctest.Test(t, func(t *testing.T) {
		order, expectedErr := newShardOrder(shardCount), errors.New("read failed")
		finishedCount := 0
		err := newTestWindow(1).runReads(t.Context(), shardCount, func(ctx context.Context, index int) (int, error) {
			if index == failedIndex {
				time.Sleep(time.Second)
				return 0, expectedErr
			}
			if err := order.waitForPredecessors(ctx, index); err != nil {
				return 0, err
			}
			finishedCount++
			order.finishShard(index)
			return 0, nil
		})
		if !errors.Is(err, expectedErr) || finishedCount != failedIndex {
			t.Errorf("%d reads finished before the error %v, expected %d before %v", finishedCount, err, failedIndex, expectedErr)
		}
	})
}
