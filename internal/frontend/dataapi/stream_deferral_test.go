package dataapi

import (
	"strconv"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router/routertest"
)

func TestBulkJobWaitsForCongestedShard(t *testing.T) {
	const operationCount = 1000 // The router's queue takes 48 until it has measured the shard.
	f := newFixture(t, security.RoleWrite)
	f.setScripts(func(call *routertest.Call) {
		result := call.Execute()
		result.IsCongested = true
		time.AfterFunc(time.Millisecond, func() { call.Reply(result) })
	})
	request := &wqkvv1.StreamRequest{}
	for id := range uint64(operationCount) {
		request.Operations = append(request.Operations, buildAddOperation(id, "k"))
	}
	// The mark on its result closes the router's window.
	f.executeOperations(t, &wqkvv1.StreamRequest{Operations: request.Operations[:1]})
	for id, result := range f.executeOperations(t, request) {
		if !result.GetAdd().GetApplied() {
			t.Fatalf("operation %d has the result {%v}, expected applied", id, result)
		}
	}
	if balance := string(f.cluster.Apply(command.Command{Kind: command.Get, Key: []byte("k")}).Value); balance != strconv.Itoa(operationCount) {
		t.Errorf("the balance is %s, expected %d", balance, operationCount)
	}
	if count := f.service.CountPendingRequests(); count != 0 {
		t.Errorf("%d requests are pending, expected 0", count)
	}
}

func TestDeferredFlowStopsReceiverAndPacesItsStarts(t *testing.T) {
	const deferredCount = 10
	w, now := newStreamWindow(), time.UnixMilli(0)
	operation := queuedOperation{make([]byte, 50), &messageTiming{arrivedAt: now, deadline: now.Add(bulkJobTimeout)}, true}
	flow := w.getFlow(flowID{shard: 1})
	started := w.takeShare(flow, &operation, now)
	for range deferredCount {
		w.deferOperation(w.takeShare(flow, &operation, now), operation)
	}
	if w.canReceive(0, now) || w.usedBytes != started.sizeBytes {
		t.Fatalf("canReceive is %t with %d used bytes, expected false with %d", w.canReceive(0, now), w.usedBytes, started.sizeBytes)
	}
	expectDequeued := func(cause string, expectedCount int) []dequeuedOperation {
		t.Helper()
		batch := w.dequeueOperations(make([]dequeuedOperation, 0, deferredCount), now)
		if len(batch) != expectedCount {
			t.Fatalf("%d operations left the backlog after %s, expected %d", len(batch), cause, expectedCount)
		}
		return batch
	}
	w.allowRetries(now)
	expectDequeued("a check beside a started operation", 0)
	w.addResult(started)
	for _, retried := range expectDequeued("a result", startsPerResult) {
		w.deferOperation(retried.share, retried.queuedOperation)
	}
	expectDequeued("a deferral", 0)
	w.allowRetries(now)
	expectDequeued("a check without a started operation", 1)
	now = now.Add(bulkJobTimeout / 2)
	if expired := expectDequeued("half the timeout", deferredCount-1); expired[0].share.flow != nil || !w.canStart(flow) || !w.canReceive(0, now) {
		t.Errorf("an expired operation has the share %+v, canStart is %t and canReceive %t; expected none, true and true", expired[0].share, w.canStart(flow), w.canReceive(0, now))
	}
}

// The started operation is a transfer to a stopped shard, so no result ends the deferral.
func TestDeferralEndsWithoutAResult(t *testing.T) {
	w, now := newStreamWindow(), time.UnixMilli(0)
	operation := queuedOperation{make([]byte, 50), &messageTiming{arrivedAt: now, deadline: now.Add(bulkJobTimeout)}, true}
	flow := w.getFlow(flowID{shard: 1})
	w.takeShare(flow, &operation, now)
	for range 3 {
		w.deferOperation(w.takeShare(flow, &operation, now), operation)
	}
	if !w.canStart(w.getFlow(flowID{shard: 1, isSettling: true})) {
		t.Error("a Resolve waits behind the deferred writes")
	}
	for elapsed := time.Duration(0); elapsed <= maxDeferralSilence; elapsed += backlogCheckInterval {
		w.allowRetries(now.Add(elapsed))
		batch := w.dequeueOperations(make([]dequeuedOperation, 0, 3), now.Add(elapsed))
		if hasEnded := len(batch) == 3; hasEnded != (elapsed == maxDeferralSilence) {
			t.Fatalf("%d of 3 operations started after %v, expected all after %v and none before", len(batch), elapsed, maxDeferralSilence)
		}
	}
}
