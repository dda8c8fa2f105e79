package cli

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/router/routertest"
	"bunting.example/wqkv/internal/tools/backup"
)

// The nodes are scripted, since real ones cannot have a clock that is ahead of this process's.
func TestRestoredRowsPassAFenceAheadOfThisMachine(t *testing.T) {
	const offset = 5 * time.Minute
	oldCluster, directory := startTestCluster(t, 5), filepath.Join(t.TempDir(), "backup")
	runCommand(t, exitSuccess, "add", "account/1", "100", "--create")
	runCommand(t, exitSuccess, "backup", directory)
	failOnError(t, oldCluster.Stop())

	nodes := routertest.NewCluster(t, 6, 1)
	nodes.SetProtocolVersion(protocol.Latest)
	var fenceMs, rowMs atomic.Int64
	for _, node := range nodes.ListNodes() {
		node.ClockOffsetMs.Store(offset.Milliseconds())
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
			case request.GetRestore().Step == command.RestoreChainedRecords:
				batch, _ := command.DecodeRestoreBatch(request.GetRestore().Records)
				result.Value = batch.ComputeCursor().AppendTo(nil)
			}
			call.Reply(result)
		})
	}
	t.Setenv("WQKV_ENDPOINTS", strings.Join(nodes.ListEndpoints(), ","))
	// A measured offset is too low by up to a round trip.
	earliestMs := time.Now().Add(offset - time.Minute).UnixMilli()
	runCommand(t, exitSuccess, "restore", directory, "--accept-shorter-retention") // the scripted map has no history
	if fenceMs.Load() < earliestMs || rowMs.Load() < fenceMs.Load() {
		t.Errorf("the fence is at %d and the row's request ID at %d, expected %d <= fence <= row", fenceMs.Load(), rowMs.Load(), earliestMs)
	}
}

// clockRedirector sends GetNodeInfo to a scripted node, and every other request to its target.
type clockRedirector struct{ host string }

func (r clockRedirector) Do(request *http.Request) (*http.Response, error) {
	if request.URL.Path == wqkvv1connect.AdminGetNodeInfoProcedure {
		request.URL.Host = r.host
	}
	return http.DefaultClient.Do(request)
}

func TestBackupIsDatedByTheClocksOfTheNodes(t *testing.T) {
	const offset = -time.Hour
	nodes := routertest.NewCluster(t, 6, 1)
	nodes.ListNodes()[0].ClockOffsetMs.Store(offset.Milliseconds())
	source := &backup.Source{Cluster: connectBulkCluster(t, startTestCluster(t, 5))}
	source.BuildClient = func(target identity.Target) (connect.HTTPClient, string) {
		return clockRedirector{nodes.GetMap().Nodes[0].Address}, "http://" + target.Address
	}
	earliest := time.Now().Add(offset - time.Minute)
	manifest, err := backup.Create(t.Context(), source, t.TempDir(), ignoreProgress)
	failOnError(t, err)
	latest := time.Now().Add(offset + time.Minute)
	if manifest.StartedAt.Before(earliest) || manifest.FinishedAt.Before(manifest.StartedAt) || manifest.FinishedAt.After(latest) {
		t.Errorf("the backup is dated from %v to %v, expected times from %v to %v", manifest.StartedAt, manifest.FinishedAt, earliest, latest)
	}
}

func TestBackupSpansClocksThatMayBeRight(t *testing.T) {
	const offset = -time.Hour
	nodes := routertest.NewCluster(t, 6, 1)
	nodes.ListNodes()[0].ClockOffsetMs.Store(offset.Milliseconds())
	source := &backup.Source{Cluster: connectBulkCluster(t, startTestCluster(t, 5))}
	slowAddress := source.Router.GetMap().Nodes[0].Address
	source.BuildClient = func(target identity.Target) (connect.HTTPClient, string) {
		if target.Address == slowAddress {
			return clockRedirector{nodes.GetMap().Nodes[0].Address}, "http://" + target.Address
		}
		return clockRedirector{}, "http://" + target.Address // without a host, GetNodeInfo fails
	}
	startedAt := time.Now()
	manifest, err := backup.Create(t.Context(), source, t.TempDir(), ignoreProgress)
	failOnError(t, err)
	if manifest.StartedAt.After(time.Now().Add(offset+time.Minute)) || manifest.FinishedAt.Before(startedAt) {
		t.Errorf("the backup is dated from %v to %v, expected a start by the slow clock and an end after %v", manifest.StartedAt, manifest.FinishedAt, startedAt)
	}
}
