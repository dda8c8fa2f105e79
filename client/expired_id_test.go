package client_test

import (
	"sync"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/router/routertest"
)

// expireRequestIDs makes the shard of testKey refuse the request IDs of the next duration by its horizon.
func expireRequestIDs(cluster *routertest.Cluster, duration time.Duration) {
	refuseRequestIDs(cluster, duration, outcome.BuildExpiredRefusal())
}

func refuseRequestIDs(cluster *routertest.Cluster, duration time.Duration, refusal command.Result) {
	endMs := time.Now().Add(duration).UnixMilli()
	for _, replica := range cluster.ListReplicas(testKey) {
		replica.SetScript(func(call *routertest.Call) {
			body := call.Request.Body
			if command.PeekKind(body).IsWrite() && command.PeekRequestID(body).UnixMilli() < endMs {
				call.Reply(refusal)
			} else {
				call.Reply(call.Execute())
			}
		})
	}
}

func TestOnlyGeneratedRequestIDIsReplacedWhenExpired(t *testing.T) {
	cluster, c := startCluster(t)
	addDirectly(cluster, 100)
	expireRequestIDs(cluster, 8*time.Minute)
	result, err := c.Add(t.Context(), client.AddRequest{Key: testKey, Delta: 1})
	expectError(t, err, nil)
	_, err = c.Add(t.Context(), client.AddRequest{Key: testKey, Delta: 1, RequestID: result.RequestID})
	expectError(t, err, nil)
	expectError(t, <-startUpdate(t.Context(), c, increment), nil)
	_, err = c.Add(t.Context(), client.AddRequest{Key: testKey, Delta: 1, RequestID: c.NewRequestID()})
	expectError(t, err, client.ErrFailedPrecondition)
	expectValue(t, c, "102")

	expireRequestIDs(cluster, time.Hour)
	_, err = c.Add(t.Context(), client.AddRequest{Key: testKey, Delta: 1})
	expectError(t, err, client.ErrFailedPrecondition)
	expectError(t, <-startUpdate(t.Context(), c, increment), client.ErrFailedPrecondition)
}

func TestRequestIDOfHoldIsNotReplaced(t *testing.T) {
	cluster, c := startCluster(t)
	addDirectly(cluster, 100)
	expireRequestIDs(cluster, 8*time.Minute)
	_, err := c.Hold(t.Context(), client.TransferRequest{From: testKey, To: "shop", Amount: 1, HoldTimeout: time.Hour})
	expectError(t, err, client.ErrFailedPrecondition)
	expectValue(t, c, "100")
}

func TestRequestIDIsNotReplacedWhileNodeClocksAreAhead(t *testing.T) {
	cluster, c := startCluster(t)
	addDirectly(cluster, 100)
	refuseRequestIDs(cluster, 8*time.Minute, command.Result{Status: command.StatusExpired, Message: "request_id is 1080000 ms old, and request_retention is 10m0s"})
	_, err := c.Add(t.Context(), client.AddRequest{Key: testKey, Delta: 1})
	expectError(t, err, client.ErrFailedPrecondition)
	expectError(t, <-startUpdate(t.Context(), c, increment), client.ErrFailedPrecondition)
	expectValue(t, c, "100")
}

func TestRequestIDOfUncertainWriteIsNotReplaced(t *testing.T) {
	cluster, c := startCluster(t)
	addDirectly(cluster, 100)
	var mutex sync.Mutex
	isApplied := map[command.RequestID]bool{}
	for _, replica := range cluster.ListReplicas(testKey) {
		replica.SetScript(func(call *routertest.Call) {
			mutex.Lock()
			defer mutex.Unlock()
			if !command.PeekKind(call.Request.Body).IsWrite() {
				call.Reply(call.Execute())
				return
			}
			id := command.PeekRequestID(call.Request.Body)
			if isApplied[id] {
				call.Reply(outcome.BuildExpiredRefusal())
				return
			}
			result := call.Execute()
			if result.Status == command.StatusOK {
				isApplied[id] = true
				result = command.Result{Status: command.StatusUnknown}
			}
			call.Reply(result)
		})
	}
	_, err := c.Add(t.Context(), client.AddRequest{Key: testKey, Delta: 1})
	expectError(t, err, client.ErrUnknown)
	expectValue(t, c, "101")
}
