package router

import (
	"context"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"bunting.example/wqkv/internal/router/routertest"
)

func TestOnlyAnIdleAndMostlyAnsweredRoundIsStalled(t *testing.T) {
	for name, test := range map[string]struct {
		keyCount      int
		pendingCounts []int
		expected      bool
	}{
		"blocked key":    {1000, []int{1, 1, 1}, true},
		"small call":     {2, []int{2, 2, 2}, true},
		"slow progress":  {1000, []int{3, 3, 2, 2, 1, 1}, false},
		"behind a queue": {1000, []int{900, 900, 900, 900}, false},
	} {
		var detector stallDetector
		isStalled := false
		for _, pendingCount := range test.pendingCounts {
			isStalled = isStalled || detector.detectStall(pendingCount, test.keyCount, test.keyCount)
		}
		if isStalled != test.expected {
			t.Errorf("%s: isStalled is %v, expected %v", name, isStalled, test.expected)
		}
	}
}

func TestExemptionsOfStalledCallsAreBounded(t *testing.T) {
	queue := &batchQueue{window: newBatchWindow(), maxQueuedCalls: 100, keyLimit: MaxBatchKeys}
	queue.window.resultBytes.Store(resultOverheadBytes)
	var stalls []*batchStall
	for index := range 20 {
		if ticket := queue.takeTicket(0, MaxBatchKeys); queue.isActive(ticket) {
			stalls = append(stalls, queue.beginStall(ticket, []string{fmt.Sprint("k/", index)}, MaxBatchKeys))
		} else {
			queue.resizeTicket(ticket, 0)
		}
	}
	if len(stalls) != stalledLimitFactor+1 {
		t.Fatalf("%d calls became active, expected %d", len(stalls), stalledLimitFactor+1)
	}
	queue.resizeTicket(stalls[0].ticket, 0) // an outage ends a ticket during its stall
	for _, stall := range stalls {
		queue.endStall(stall)
		queue.resizeTicket(stall.ticket, 0)
	}
	if queue.activeKeyCount != 0 || queue.stalledKeyCount != 0 || len(queue.blockedKeys) != 0 {
		t.Errorf("%d active, %d stalled and %d blocked keys remain", queue.activeKeyCount, queue.stalledKeyCount, len(queue.blockedKeys))
	}
}

func TestPendingKeyIsReadFirstOnlyIfManyKeysAreStalled(t *testing.T) {
	const keyLimit = 2048
	queue := &batchQueue{window: newBatchWindow(), maxQueuedCalls: 100, keyLimit: keyLimit}
	queue.window.resultBytes.Store(resultOverheadBytes)
	keys := []string{"a", "b"}
	largeTicket := queue.takeTicket(0, keyLimit/2)
	queue.beginStall(queue.takeTicket(0, len(keys)), keys, len(keys)) // as does every small call on a slow network
	if index := queue.findBlockedKey(keys); index != -1 {
		t.Errorf("findBlockedKey returned %d with %d stalled keys, expected -1", index, queue.stalledKeyCount)
	}
	queue.beginStall(largeTicket, keys[:1], keyLimit/2)
	if index := queue.findBlockedKey(keys); index != 0 {
		t.Errorf("findBlockedKey returned %d with %d stalled keys, expected 0", index, queue.stalledKeyCount)
	}
}

// startDistantRouter returns a router that has measured latency for the replicas of testKey.
func startDistantRouter(t *testing.T, latency time.Duration) (*Router, *routertest.Cluster) {
	cluster := routertest.NewCluster(t, 7, 128)
	for _, node := range cluster.ListNodes() {
		node.SetDelay(latency)
	}
	router := New(Config{Endpoints: cluster.ListEndpoints(), Timeout: time.Minute})
	t.Cleanup(router.Close)
	router.stoppedShards.expiresAt = math.MaxInt64 // An outage would end the ticket before a stall.
	if _, err := router.BatchGet(t.Context(), []string{testKey}); err != nil {
		t.Fatal(err)
	}
	for _, node := range cluster.ListReplicas(testKey) {
		routertest.WaitUntil(t, "the replica has answered a ping", func() bool { return router.core.GetSession(node.ID).Connect(router.now()) })
	}
	return router, cluster
}

func TestReadWithinTheLatencyOfItsShardIsNotStalled(t *testing.T) {
	router, _ := startDistantRouter(t, 5*outageCheckInterval)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	call := batchCall{router: router, keys: []string{testKey}, limits: BatchLimits{ReserveBytes: func(int) bool { return true }, FirstRoundKeys: 1}}
	if err := call.runRounds(ctx); err != nil || call.stall != nil {
		t.Errorf("runRounds returned %v and stall is %+v; expected neither", err, call.stall)
	}
}

func TestMostlyAnsweredRoundIsStalledWithinTheLatencyOfItsShard(t *testing.T) {
	const latency = 5 * outageCheckInterval
	router, cluster := startDistantRouter(t, latency)
	for _, node := range cluster.ListNodes() {
		node.SetDelay(0)
	}
	setScripts(cluster.ListNodes(), func(call *routertest.Call) {
		if call.Request.Shard != cluster.FindShard(testKey) {
			call.Reply(call.Execute())
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*latency)
	defer cancel()
	call := batchCall{router: router, keys: []string{testKey, "healthy"}, limits: BatchLimits{ReserveBytes: func(int) bool { return true }, FirstRoundKeys: 2}}
	if err := call.runRounds(ctx); err == nil || call.stall == nil {
		t.Errorf("runRounds returned %v and stall is %+v; expected both", err, call.stall)
	}
}

func TestReadBeyondTheLatencyOfItsShardIsStalled(t *testing.T) {
	router, cluster := startDistantRouter(t, 0)
	setScripts(cluster.ListNodes(), func(*routertest.Call) {})
	ctx, cancel := context.WithCancel(t.Context())
	var caller sync.WaitGroup
	defer caller.Wait()
	defer cancel()
	call := batchCall{router: router, keys: []string{testKey}, limits: BatchLimits{ReserveBytes: func(int) bool { return true }, FirstRoundKeys: 1}}
	caller.Go(func() { _ = call.runRounds(ctx) })
	routertest.WaitUntil(t, "the key is marked as blocked", func() bool {
		router.batchQueue.mutex.Lock()
		defer router.batchQueue.mutex.Unlock()
		return router.batchQueue.blockedKeys[testKey] > 0
	})
}
