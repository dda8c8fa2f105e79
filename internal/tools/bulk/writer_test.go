package bulk

import (
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/router/routertest"
)

func TestRowWithUnknownOutcomeAppliesAtMostOnce(t *testing.T) {
	for options, isRepeatable := range map[command.ImportArguments]bool{
		{}: true, {BackupID: 1, Create: true}: true, {Overwrite: true, MaxVersion: 1}: true, {Overwrite: true}: false, {Create: true}: false,
	} {
		w, write := &writer{options: WriteOptions{Plan: ImportPlan{options}}}, &pendingWrite{shard: 1}
		if !w.noteFailure(write, command.StatusExpired) || write.mayBeApplied {
			t.Errorf("%+v: a refused row does not get a new request ID", options)
		}
		for _, status := range []command.Status{command.StatusUnknown, command.StatusUnavailable, command.StatusExhausted} {
			if !w.noteFailure(write, status) || !write.mayBeApplied {
				t.Errorf("%+v: the row does not keep its request ID after status %v", options, status)
			}
		}
		if isRepeated := w.noteFailure(write, command.StatusExpired); isRepeated != isRepeatable || isRepeated && write.mayBeApplied {
			t.Errorf("%+v: after its ID expired, the row is %+v and repeated is %v, expected %v with a new ID", options, write, isRepeated, isRepeatable)
		}
	}
}

// A restore's rows must pass its fence, which can be ahead of this machine's clock.
func TestRowsHaveRequestIDsOfTheClusterTime(t *testing.T) {
	nodes := routertest.NewCluster(t, 6, 1)
	connection := router.New(router.Config{Endpoints: nodes.ListEndpoints()})
	defer connection.Close()
	if _, err := connection.LoadMap(t.Context()); err != nil {
		t.Fatal(err)
	}
	cluster, fenceMs := Cluster{Router: connection, RetryTimeout: time.Minute, ClockOffset: 5 * time.Minute}, time.Now().Add(5*time.Minute).UnixMilli()
	var attemptCount atomic.Int32
	for _, node := range nodes.ListNodes() {
		node.SetScript(func(call *routertest.Call) {
			var request command.Command
			if err := request.Decode(call.Request.Body); err != nil || request.RequestID.UnixMilli() < fenceMs {
				t.Errorf("a row has the request ID %v with error %v, expected a time from %d on", request.RequestID, err, fenceMs)
			}
			if attemptCount.Add(1) == 1 {
				call.Reply(command.Result{Status: command.StatusExpired}) // the retry takes a new ID
			} else {
				call.Reply(command.Result{Status: command.StatusOK})
			}
		})
	}
	_, err := cluster.WriteRecords(t.Context(), WriteOptions{MaxInFlight: 8, Plan: cluster.BuildUniformPlan(command.ImportArguments{BackupID: 1, Create: true})}, func(write func(Record) error) error {
		return write(Record{Key: []byte("k"), Value: []byte("1")})
	})
	if err != nil || attemptCount.Load() < 2 {
		t.Errorf("the row ended with error %v after %d attempts, expected success after a retry", err, attemptCount.Load())
	}
}
