package backup

import (
	"sync"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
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
