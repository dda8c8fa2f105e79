package router

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router/routertest"
)

func TestBatchQueueServesLargeCallsInOrderAndSmallOnesAtOnce(t *testing.T) {
	queue := &batchQueue{window: newBatchWindow(), maxQueuedCalls: 100, keyLimit: MaxBatchKeys}
	queue.window.resultBytes.Store(resultOverheadBytes)
	var tickets []*batchTicket
	for _, keyCount := range []int{MaxBatchKeys, MaxBatchKeys, MaxBatchKeys, MaxBatchKeys, MaxBatchKeys, 10} {
		tickets = append(tickets, queue.takeTicket(0, keyCount))
	}
	for _, step := range []struct {
		endedIndex int
		expected   []int
	}{{2, []int{0, 5}}, {0, []int{1, 5}}, {1, []int{3, 5}}, {5, []int{3}}, {3, []int{4}}} {
		queue.resizeTicket(tickets[step.endedIndex], 0)
		var active []int
		for index, ticket := range tickets {
			if queue.isActive(ticket) {
				active = append(active, index)
			}
		}
		if !slices.Equal(active, step.expected) {
			t.Fatalf("after the end of call %d, calls %v are active; expected %v", step.endedIndex, active, step.expected)
		}
	}
}

func TestSmallerCallsPassAFullLimitWithinTheirReserve(t *testing.T) {
	const keyLimit = 2048
	queue := &batchQueue{window: newBatchWindow(), maxQueuedCalls: keyLimit, keyLimit: keyLimit}
	queue.window.resultBytes.Store(resultOverheadBytes)
	queue.takeTicket(0, MaxBatchKeys)
	for _, keyCount := range []int{256, 64, 16, 2} {
		previousCount := queue.activeKeyCount
		for range keyLimit {
			queue.takeTicket(0, keyCount)
		}
		if addedCount := queue.activeKeyCount - previousCount; addedCount != keyLimit/4 {
			t.Errorf("calls of %d keys activated %d keys; expected %d", keyCount, addedCount, keyLimit/4)
		}
	}
}

func TestExcessBatchGetIsRefusedWithoutARead(t *testing.T) {
	f := newFixture(t, Config{})
	ticket := f.router.batchQueue.takeTicket(0, maxActiveBatchKeys)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err := f.router.BatchGet(ctx, slices.Repeat([]string{testKey}, MaxBatchKeys)); !isExhausted(err) || f.replicas[0].ReadCount.Load() > 0 {
		t.Errorf("BatchGet returned %v after %d reads; expected a refusal after none", err, f.replicas[0].ReadCount.Load())
	}
	f.router.batchQueue.resizeTicket(ticket, 0)
	if _, err := f.router.BatchGet(t.Context(), []string{testKey}); err != nil || f.router.batchQueue.activeKeyCount != 0 {
		t.Errorf("BatchGet returned %v and left %d keys active", err, f.router.batchQueue.activeKeyCount)
	}
}

func TestExcessBatchGetOfEachSizeIsRefusedWithoutARead(t *testing.T) {
	for _, keyCount := range []int{1, 16, 100, 1000} {
		t.Run(fmt.Sprint(keyCount), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, Config{})
			for f.router.batchQueue.isActive(f.router.batchQueue.takeTicket(0, keyCount)) {
				continue
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if _, err := f.router.BatchGet(ctx, slices.Repeat([]string{testKey}, keyCount)); !isExhausted(err) || f.replicas[0].ReadCount.Load() > 0 {
				t.Errorf("BatchGet returned %v after %d reads; expected a refusal after none", err, f.replicas[0].ReadCount.Load())
			}
		})
	}
}

func TestBatchGetsOfAStoppedShardBlockNoOther(t *testing.T) {
	const callCount = 30
	f := newFixture(t, Config{})
	stoppedShard, healthyKey := f.cluster.FindShard(testKey), testKey
	for index := 0; f.cluster.FindShard(healthyKey) == stoppedShard; index++ {
		healthyKey = fmt.Sprint("k/", index)
	}
	setScripts(f.cluster.ListNodes(), func(call *routertest.Call) {
		if call.Request.Shard != stoppedShard {
			call.Reply(call.Execute())
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	for range callCount {
		calls.Go(func() {
			_, err := f.router.BatchGet(ctx, slices.Repeat([]string{testKey}, MaxBatchKeys))
			if failure, _ := errors.AsType[*Error](err); failure == nil || failure.Status != command.StatusUnavailable {
				t.Errorf("a call of the stopped shard returned %v, expected unavailable", err)
			}
		})
	}
	routertest.WaitUntil(t, "the calls have started", func() bool { return f.router.core.CountInFlight() >= callCount })
	if _, err := f.router.BatchGet(ctx, slices.Repeat([]string{healthyKey}, MaxBatchKeys)); err != nil {
		t.Errorf("the call of a healthy shard returned %v", err)
	}
}

func TestBatchGetsOfABlockedKeyBlockNoOther(t *testing.T) {
	const callCount, keyCount, healthyKey = 30, 1000, "healthy"
	f := newFixture(t, Config{})
	// As if other reads of the blocked key's shard succeeded all the time.
	f.router.stoppedShards.expiresAt = math.MaxInt64
	setScripts(f.cluster.ListNodes(), func(call *routertest.Call) {
		if call.Request.Shard != f.cluster.FindShard(testKey) {
			call.Reply(call.Execute())
		}
	})
	healthyKeys := slices.Repeat([]string{healthyKey}, keyCount)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var calls sync.WaitGroup
	for range callCount {
		calls.Go(func() {
			_, err := f.router.BatchGet(ctx, append([]string{testKey}, healthyKeys...))
			if failure, _ := errors.AsType[*Error](err); failure == nil || failure.Status != command.StatusUnavailable {
				t.Errorf("a call of the blocked key returned %v, expected unavailable", err)
			}
		})
	}
	t.Cleanup(calls.Wait)
	routertest.WaitUntil(t, "each call waits for one read", func() bool {
		queue := f.router.batchQueue
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.activeKeyCount < keyCount && f.router.core.CountInFlight() == callCount
	})
	if _, err := f.router.BatchGet(ctx, healthyKeys); err != nil {
		t.Errorf("the call of a healthy key returned %v", err)
	}
	cancel()
	calls.Wait()
	if count := f.router.batchQueue.activeKeyCount; count != 0 {
		t.Errorf("%d keys remain active", count)
	}
}

func TestShortBatchGetOfAStoppedShardKeepsTheKeyLimit(t *testing.T) {
	f := newFixture(t, Config{})
	if _, err := f.router.BatchGet(t.Context(), []string{testKey}); err != nil {
		t.Fatal(err)
	}
	setScripts(f.cluster.ListNodes(), func(*routertest.Call) {})
	f.router.stoppedShards.shards, f.router.stoppedShards.expiresAt = map[quorum.ShardID]bool{f.cluster.FindShard(testKey): true}, math.MaxInt64
	ctx, cancel := context.WithTimeout(t.Context(), outageCheckInterval/2)
	defer cancel()
	_, err := f.router.BatchGet(ctx, slices.Repeat([]string{testKey}, 200))
	if limit := f.router.batchQueue.keyLimit; err == nil || limit != maxActiveBatchKeys {
		t.Errorf("BatchGet returned %v and keyLimit is %d; expected an error and %d", err, limit, maxActiveBatchKeys)
	}
}

func TestLongBatchGetAddsNoReadForASlowShard(t *testing.T) {
	f := newFixture(t, Config{})
	if _, err := f.router.LoadMap(t.Context()); err != nil {
		t.Fatal(err)
	}
	// A shard with a long round trip seems stopped between its answers.
	f.router.stoppedShards.shards, f.router.stoppedShards.expiresAt = map[quorum.ShardID]bool{f.cluster.FindShard(testKey): true}, math.MaxInt64
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	call := batchCall{router: f.router, keys: []string{testKey}}
	if err := call.waitForTicket(ctx); err != nil || call.hasReadBlockedKey {
		t.Errorf("waitForTicket returned %v and hasReadBlockedKey is %v; expected a ticket without a read", err, call.hasReadBlockedKey)
	}
}
