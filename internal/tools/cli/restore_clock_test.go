package cli

import (
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/router/routertest"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/bulk"
)

// The nodes are scripted, since real ones cannot have a clock that is ahead of this process's.
func TestRestoredRowsPassAFenceAheadOfThisMachine(t *testing.T) {
	const offset = 5 * time.Minute
	oldCluster, directory := startTestCluster(t, 5), filepath.Join(t.TempDir(), "backup")
	runCommand(t, exitSuccess, "add", "account/1", "100", "--create")
	runCommand(t, exitSuccess, "backup", directory)
	failOnError(t, oldCluster.Stop())
	verified, err := backup.Open(t.Context(), directory, ignoreProgress)
	failOnError(t, err)

	nodes := routertest.NewCluster(t, 6, 1)
	nodes.SetProtocolVersion(protocol.Latest)
	var fenceMs, rowMs atomic.Int64
	for _, node := range nodes.ListNodes() {
		node.SetScript(func(call *routertest.Call) {
			var request command.Command
			if err := request.Decode(call.Request.Body); err != nil {
				t.Error(err)
			}
			result := command.Result{Status: command.StatusOK, RestorePhase: command.PhaseRestoring}
			switch {
			case request.Kind == command.Fence:
				fenceMs.Store(request.GetFence().HorizonMs)
			case request.Kind == command.Import:
				rowMs.Store(request.RequestID.UnixMilli())
			case request.Kind == command.Restore && request.GetRestore().Step == command.RestoreFinish:
				result.RestorePhase = command.PhaseRestored
			}
			call.Reply(result)
		})
	}
	connection := router.New(router.Config{Endpoints: nodes.ListEndpoints()})
	defer connection.Close()
	_, err = connection.LoadMap(t.Context())
	failOnError(t, err)
	earliestMs := time.Now().Add(offset).UnixMilli()
	_, err = verified.Restore(t.Context(), bulk.Cluster{Router: connection, RetryTimeout: time.Minute}, backup.RestoreOptions{ClockOffset: offset})
	failOnError(t, err)
	if fenceMs.Load() < earliestMs || rowMs.Load() < fenceMs.Load() {
		t.Errorf("the fence is at %d and the row's request ID at %d, expected %d <= fence <= row", fenceMs.Load(), rowMs.Load(), earliestMs)
	}
}
