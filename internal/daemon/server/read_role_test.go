package server

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/bulk"
)

func TestReadRoleNeitherTakesTurnsNorDisablesSnapshots(t *testing.T) {
	directory, ctx := t.TempDir(), t.Context()
	_, adminTLS := issueCredential(t, directory, "admin", security.RoleAdmin)
	_, readerTLS := issueCredential(t, directory, "reader", security.RoleRead)
	nodes := startTLSCluster(t, directory, adminTLS)
	mustCall(t, nodes[0].kv.Put, buildOverwrite("k", "v"))
	reader := router.New(router.Config{Endpoints: []string{nodes[0].url}, Dialer: transport.Dialer{TLS: readerTLS}})
	defer reader.Close()

	for _, step := range []command.TurnStep{command.TurnTry, command.TurnWait, command.TurnEnd} {
		if result, _ := reader.Do(ctx, &command.Command{Kind: command.Turn, Key: []byte("k"), Turn: command.TurnArguments{Step: step}}); result.Status != command.StatusDenied {
			t.Errorf("turn step %d has the status %s, expected permission_denied", step, result.Status)
		}
	}

	sendStep := func(request command.SnapshotRequest) command.Status {
		result, _ := reader.DoOnShard(ctx, 1, new(request.BuildCommand()))
		return result.Status
	}
	if status := sendStep(command.SnapshotRequest{Step: command.SnapshotSavepoint, Number: uint64(time.Now().Add(time.Hour).Unix())}); status != command.StatusDenied {
		t.Errorf("a number above the Unix time has the status %s, expected permission_denied", status)
	}
	// One shard gets nearly the highest number that the role may send.
	for number := uint64(command.MaxSnapshotNumberStep); number < uint64(time.Now().Unix())-1000; number += command.MaxSnapshotNumberStep {
		for _, step := range []command.SnapshotStep{command.SnapshotSavepoint, command.SnapshotRelease} {
			if status := sendStep(command.SnapshotRequest{Step: step, LeaseID: 1, Number: number}); status != command.StatusOK {
				t.Fatalf("step %d of snapshot %d has the status %s", step, number, status)
			}
		}
	}

	httpClient := connectNode(t, nodes[0].config, readerTLS).httpClient
	source := &backup.Source{
		Cluster: bulk.Cluster{Router: reader, RetryTimeout: 5 * time.Second},
		BuildClient: func(target identity.Target) (connect.HTTPClient, string) {
			return identity.HTTPClient{Target: target, Client: httpClient}, "https://" + target.Address
		},
	}
	summary, err := source.VisitRows(ctx, "", func(string, float64) {}, func(_, _ []byte) error { return nil })
	if err != nil || summary.RowCount != 1 || summary.Consistency == backup.ConsistencyNone {
		t.Errorf("the export returned %+v, error %v; expected one row from a snapshot", summary, err)
	}
}
