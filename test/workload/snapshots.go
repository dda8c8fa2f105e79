package workload

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/identity"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/bulk"
	"bunting.example/wqkv/test/history"
)

const maxSnapshotSkew = 20 * time.Millisecond

// skewedConn delays each write, so that the shards of a snapshot save their states a few commits apart.
type skewedConn struct{ net.Conn }

func (c skewedConn) Write(data []byte) (int, error) {
	time.Sleep(rand.N(maxSnapshotSkew))
	return c.Conn.Write(data)
}

// runSnapshots exports the wallets as `wqkv export --sum` does. Three snapshots in four have no pause, so that credits cross them.
func (s *session) runSnapshots(ctx context.Context) {
	httpClient, scheme := NewHTTPClient(s.config.TLS, false), selectScheme(s.config.TLS)
	skewedDialer := transport.Dialer{TLS: s.config.TLS, Wrap: func(conn net.Conn) net.Conn { return skewedConn{conn} }}
	connection := router.New(router.Config{Endpoints: s.config.Endpoints, Dialer: skewedDialer, Timeout: s.config.Timeout})
	defer connection.Close()
	defer httpClient.CloseIdleConnections()
	for count := 0; timeutil.Sleep(ctx, s.config.SnapshotInterval); count++ {
		clusterMap, err := connection.LoadMap(ctx)
		if err != nil {
			continue
		}
		s.recordSnapshot(ctx, &backup.Source{
			Cluster: bulk.Cluster{Router: connection, RetryTimeout: s.config.Timeout}, MaxPause: selectPause(count, clusterMap),
			BuildClient: func(target identity.Target) (connect.HTTPClient, string) {
				return identity.HTTPClient{Target: target, Client: httpClient}, scheme + target.Address
			},
		})
	}
}

func selectPause(snapshotCount int, clusterMap *placement.Map) time.Duration {
	if snapshotCount%4 == 3 {
		return clusterMap.ChooseSnapshotPause() + 2*maxSnapshotSkew
	}
	return 0
}

func selectScheme(config *tls.Config) string {
	if config == nil {
		return "http://"
	}
	return "https://"
}

// recordSnapshot records the sum, and a read of each wallet in the active window. A snapshot that fails records nothing.
func (s *session) recordSnapshot(ctx context.Context, source *backup.Source) {
	prefix, windowStart, balances := s.keyPrefix+walletInfix, s.getWindowStart(), map[string][]byte{}
	snapshot := s.beginOperation(history.Request{Kind: history.Snapshot, Key: prefix})
	summary, err := source.VisitRows(ctx, prefix, func(string, float64) {}, func(key, value []byte) error {
		balances[string(key)] = value
		return nil
	})
	if summary.Totals == nil {
		return
	}
	snapshot.Interface, snapshot.Outcome, snapshot.Return = "export-"+string(summary.Consistency), history.Answered, s.getElapsed()
	// An error with totals means that the shards contradict each other.
	if err == nil {
		snapshot.Response.Value, err = strconv.ParseInt(summary.Sum, 10, 64)
	}
	if snapshot.Response.OK = err == nil; err != nil {
		snapshot.Failures = []history.Failure{{Interface: snapshot.Interface, Message: err.Error()}}
	}
	s.recordOperation(snapshot)
	for number := windowStart; number < windowStart+activeKeyCount; number++ {
		read := snapshot
		read.Request = history.Request{Kind: history.Get, Key: fmt.Sprint(prefix, number)}
		value, found := balances[read.Request.Key]
		if read.Response, err = buildResponse(found, value, 0); err != nil {
			s.recordError(err)
		}
		s.recordOperation(read)
	}
}
