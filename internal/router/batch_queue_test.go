package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/routertest"
)

func TestBatchQueueServesLargeCallsInOrderAndSmallOnesInTurn(t *testing.T) {
	queue := &batchQueue{window: newBatchWindow(), maxQueuedCalls: 100, keyLimit: MaxBatchKeys}
	queue.window.resultBytes.Store(resultOverheadBytes)
	var tickets []*batchTicket
	for _, keyCount := range []int{MaxBatchKeys, MaxBatchKeys, MaxBatchKeys, MaxBatchKeys, MaxBatchKeys, 10} {
		tickets = append(tickets, queue.takeTicket(0, keyCount))
	}
	for _, step := range []struct {
		endedIndex int
		expected   []int
	}{{2, []int{0}}, {0, []int{1}}, {1, []int{3, 5}}, {5, []int{3}}, {3, []int{4}}} {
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

func TestExcessBatchGetIsRefusedWithoutARead(t *testing.T) {
	f := newFixture(t, Config{})
	ticket := f.router.batchQueue.takeTicket(0, maxActiveBatchKeys)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err := f.router.BatchGet(ctx, []string{testKey}); !isExhausted(err) || f.replicas[0].ReadCount.Load() > 0 {
		t.Errorf("BatchGet returned %v after %d reads; expected a refusal after none", err, f.replicas[0].ReadCount.Load())
	}
	f.router.batchQueue.resizeTicket(ticket, 0)
	if _, err := f.router.BatchGet(t.Context(), []string{testKey}); err != nil || f.router.batchQueue.activeKeyCount != 0 {
		t.Errorf("BatchGet returned %v and left %d keys active", err, f.router.batchQueue.activeKeyCount)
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
