package server

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/bulk"
)

// delayedConn makes a round trip longer than the default pause of a snapshot.
type delayedConn struct{ net.Conn }

func (c delayedConn) Write(data []byte) (int, error) {
	time.Sleep(60 * time.Millisecond)
	return c.Conn.Write(data)
}

func TestDistantExportExtendsPauseIfRolePermits(t *testing.T) {
	directory := t.TempDir()
	_, adminTLS := issueCredential(t, directory, "admin", security.RoleAdmin)
	nodes := startTLSCluster(t, directory, adminTLS)
	mustCall(t, nodes[0].kv.Put, buildOverwrite("k", "v"))
	ctx, cancel := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for ctx.Err() == nil {
			_, _ = nodes[0].kv.Put(ctx, connect.NewRequest(buildOverwrite("k", "v"))) // it only has to change a shard between the rounds
		}
	})

	for _, role := range []security.Role{security.RoleAdmin, security.RoleRead} {
		_, credential := issueCredential(t, directory, "distant-"+role.String(), role)
		dialer := transport.Dialer{TLS: credential, Wrap: func(conn net.Conn) net.Conn { return delayedConn{conn} }}
		connection := router.New(router.Config{Endpoints: []string{nodes[0].url}, Dialer: dialer})
		defer connection.Close()
		clusterMap, err := connection.LoadMap(ctx)
		if err != nil {
			t.Fatal(err)
		}
		httpClient := connectNode(t, nodes[0].config, credential).httpClient
		source := &backup.Source{
			Cluster: bulk.Cluster{Router: connection, RetryTimeout: time.Minute}, MaxPause: clusterMap.ChooseSnapshotPause(), ExtendsPause: true,
			BuildClient: func(target identity.Target) (connect.HTTPClient, string) {
				return identity.HTTPClient{Target: target, Client: httpClient}, "https://" + target.Address
			},
		}
		summary, err := source.VisitRows(ctx, "", func(string, float64) {}, func(_, _ []byte) error { return nil })
		if err != nil || summary.RowCount != 1 {
			t.Errorf("the export of the role %s returned %+v, error %v; expected one row", role, summary, err)
		} else if role == security.RoleAdmin && summary.Consistency != backup.ConsistencySnapshot {
			t.Errorf("the export of the role %s has the consistency %q, expected %q", role, summary.Consistency, backup.ConsistencySnapshot)
		}
	}
}
