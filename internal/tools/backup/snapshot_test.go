package backup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/router/routertest"
	"bunting.example/wqkv/internal/tools/bulk"
)

func TestAnsweredAttemptsDoNotUseTheRetryTimeout(t *testing.T) {
	// The spacing after four attempts is at least retryTimeout.
	const retryTimeout = 3 * time.Second
	const pause = retryTimeout/4/(command.SnapshotPauseSpacing+1) + time.Millisecond
	nodes := routertest.NewCluster(t, 6, 1)
	var leaseIDs sync.Map // one per attempt, whereas the router can repeat a call
	for _, node := range nodes.ListNodes() {
		node.SetScript(func(call *routertest.Call) {
			var request command.Command
			if err := request.Decode(call.Request.Body); err != nil {
				t.Error(err)
			}
			answer := command.SnapshotAnswer{Index: 2, SavepointIndex: 3}
			if step, _ := command.DecodeSnapshotRequest(request.Value); step.Step == command.SnapshotSavepoint {
				leaseIDs.LoadOrStore(step.LeaseID, nil)
				attemptCount := 0
				for range leaseIDs.Range {
					attemptCount++
				}
				if attemptCount <= 4 { // a write between the rounds
					answer.ChangeIndex = 2
				} else if attemptCount == 5 { // a change of leader
					answer.SavepointIndex = 0
				}
			}
			call.Reply(command.Result{Status: command.StatusOK, Value: answer.AppendTo(nil)})
		})
	}
	connection := router.New(router.Config{Endpoints: nodes.ListEndpoints(), Timeout: time.Minute})
	defer connection.Close()
	if _, err := connection.LoadMap(t.Context()); err != nil {
		t.Fatal(err)
	}
	source := &Source{Cluster: bulk.Cluster{Router: connection, RetryTimeout: retryTimeout}, MaxPause: pause}
	if taken, err := source.takeSnapshot(t.Context()); err != nil || taken.consistency != ConsistencySnapshot {
		t.Errorf("takeSnapshot returned %+v, error %v; expected a snapshot after one failed attempt", taken, err)
	}
}

// startScriptedSource returns a source for a cluster of 6 nodes, which calls handle for each step.
func startScriptedSource(t *testing.T, shardCount, maxInFlight int, handle func(*routertest.Call, command.SnapshotRequest)) *Source {
	nodes := routertest.NewCluster(t, 6, shardCount)
	for _, node := range nodes.ListNodes() {
		node.SetScript(func(call *routertest.Call) {
			var request command.Command
			if err := request.Decode(call.Request.Body); err != nil {
				t.Error(err)
			}
			handle(call, request.GetSnapshot())
		})
	}
	connection := router.New(router.Config{Endpoints: nodes.ListEndpoints(), Timeout: time.Minute, MaxInFlight: maxInFlight})
	t.Cleanup(func() { connection.Close() })
	if _, err := connection.LoadMap(t.Context()); err != nil {
		t.Fatal(err)
	}
	return &Source{Cluster: bulk.Cluster{Router: connection, RetryTimeout: time.Minute}}
}

func replyWithSavepoint(call *routertest.Call) {
	call.Reply(command.Result{Status: command.StatusOK, Value: command.SnapshotAnswer{Index: 2, SavepointIndex: 3}.AppendTo(nil)})
}

func TestRefusedStepIsRepeatedWithinItsRound(t *testing.T) {
	var refusalCount, releaseCount atomic.Int64
	source := startScriptedSource(t, 8, router.DefaultMaxInFlight, func(call *routertest.Call, request command.SnapshotRequest) {
		if request.Step == command.SnapshotRelease {
			releaseCount.Add(1)
		}
		if request.Step == command.SnapshotSavepoint && call.Request.Shard == 3 && refusalCount.Add(1) <= 2 {
			call.Reply(command.Result{Status: command.StatusExhausted, Message: "the node is overloaded"})
			return
		}
		replyWithSavepoint(call)
	})
	attempt := source.newSnapshot()
	attempt.retryTimeout = time.Minute
	if _, err := attempt.createSavepoints(t.Context(), 0); err != nil || attempt.consistency != ConsistencySnapshot || releaseCount.Load() != 0 {
		t.Errorf("the attempt has the error %v, the consistency %q and %d releases; expected a snapshot", err, attempt.consistency, releaseCount.Load())
	}
}

// The router refuses operations beyond maxInFlight, and the attempt repeats none.
func TestStepsInFlightAreBounded(t *testing.T) {
	const shardCount, stepLimit, maxInFlight = 500, 4, 32
	source := startScriptedSource(t, shardCount, maxInFlight, func(call *routertest.Call, _ command.SnapshotRequest) { replyWithSavepoint(call) })
	attempt := source.newSnapshot()
	attempt.stepLimit = stepLimit
	attempt.retryTimeout = 0
	if _, err := attempt.createSavepoints(t.Context(), 0); err != nil || len(attempt.keepers) != shardCount {
		t.Errorf("the attempt has %d savepoints and the error %v, expected %d", len(attempt.keepers), err, shardCount)
	}
}

func TestRenewalBatchesCoverEveryShard(t *testing.T) {
	t.Parallel()
	const shardCount = renewalBatchSize + 1
	renewed := make(chan quorum.ShardID, 16*shardCount)
	source := startScriptedSource(t, shardCount, router.DefaultMaxInFlight, func(call *routertest.Call, _ command.SnapshotRequest) {
		renewed <- call.Request.Shard
		replyWithSavepoint(call)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	go source.newSnapshot().renewLeases(ctx)
	shards := map[quorum.ShardID]bool{}
	for len(shards) < shardCount {
		select {
		case shard := <-renewed:
			shards[shard] = true
		case <-ctx.Done():
			t.Fatalf("%d leases are renewed, expected %d", len(shards), shardCount)
		}
	}
}

// K467: with a fixed stepLimit, a round over distant nodes took several round trips, and outlasted the longest pause.
func TestStepLimitGrowsAfterShortPause(t *testing.T) {
	const shardCount = 6*maxStepsPerNode + 1
	var mutex sync.Mutex
	var firstLeaseID uint64
	var pendingCalls []*routertest.Call
	preparedShards := map[quorum.ShardID]bool{}
	source := startScriptedSource(t, shardCount, router.DefaultMaxInFlight, func(call *routertest.Call, request command.SnapshotRequest) {
		mutex.Lock()
		defer mutex.Unlock()
		if request.Pause > 0 && firstLeaseID == 0 {
			firstLeaseID = request.LeaseID
		}
		switch {
		case request.LeaseID == firstLeaseID:
			// In the first attempt, the shard changes between the rounds.
			call.Reply(command.Result{Status: command.StatusOK, Value: command.SnapshotAnswer{Index: 2, ChangeIndex: 2, SavepointIndex: 3}.AppendTo(nil)})
		case request.Pause > 0:
			// A later Prepare round gets its replies only once all its steps are in flight.
			pendingCalls = append(pendingCalls, call)
			preparedShards[call.Request.Shard] = true
			if len(preparedShards) == shardCount {
				for _, pending := range pendingCalls {
					replyWithSavepoint(pending)
				}
				pendingCalls = nil
			}
		default:
			replyWithSavepoint(call)
		}
	})
	source.MaxPause = time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	taken, err := source.takeSnapshot(ctx)
	if err != nil {
		t.Fatalf("takeSnapshot failed with %v, expected all %d steps in flight in the second attempt", err, shardCount)
	}
	if taken.consistency != ConsistencySnapshot || taken.stepLimit != shardCount {
		t.Errorf("the consistency is %q and stepLimit is %d, expected a snapshot and %d", taken.consistency, taken.stepLimit, shardCount)
	}
}
