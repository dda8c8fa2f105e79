package server

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/base/timeutil"
	"bunting.example/wqkv/internal/daemon/node"
)

// startCopiedCluster returns running nodes, and configurations with copies of their directories.
func startCopiedCluster(t *testing.T) ([]*testNode, []Config) {
	t.Helper()
	nodes := initCluster(t, startNodes(t, 5))
	var copies []Config
	for _, original := range nodes {
		original.stop()
		config := buildTestConfig(t, original.config.Name)
		requireNoError(t, os.CopyFS(config.DataDirectory, os.DirFS(original.config.DataDirectory)))
		copies = append(copies, config)
	}
	for index, original := range nodes {
		nodes[index] = startNode(t, original.config, nil)
	}
	waitForStatus(t, nodes[0], "all shards serve", (*wqkvv1.ClusterStatus).GetAllShardsServing)
	return nodes, copies
}

// openCopy opens an admitted copy without a server. It does not exit as a duplicate, so a result depends on no race.
func openCopy(t *testing.T, config Config) *node.Node {
	t.Helper()
	duplicate, err := node.Open(node.Config{
		Name: config.Name, ClusterName: config.ClusterName, DataDirectory: config.DataDirectory,
		Engine: config.Engine, MinFreeDiskBytes: 1, Logger: config.Logger, IsCopyAdmitted: true,
	})
	requireNoError(t, err)
	return duplicate
}

func TestStartedCopiesSupersedeNoRunningNode(t *testing.T) {
	nodes, copies := startCopiedCluster(t)
	duplicate := openCopy(t, copies[0])
	defer duplicate.Close()
	waitUntil(t, "the copy has dropped 50 frames", func() bool {
		traffic := duplicate.GetTraffic()
		if traffic.PeerConnections > 0 {
			t.Fatalf("the copy has %d peer connections, expected 0", traffic.PeerConnections)
		}
		return traffic.DroppedPeerFrames >= 50
	})
	requireNoError(t, duplicate.Close())

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	var runs errgroup.Group
	for _, config := range copies {
		runs.Go(func() error { return Run(ctx, config) })
	}
	if err := runs.Wait(); !errors.Is(err, node.ErrDuplicate) || ctx.Err() != nil {
		t.Fatalf("the copies returned %v, expected each to exit as a duplicate", err)
	}
	putKeys(t, nodes[0], 20)
}

func TestPeerDialRequiresDialBackResponse(t *testing.T) {
	nodes, copies := startCopiedCluster(t)
	for _, original := range nodes {
		original.stop()
	}
	var requestCount atomic.Int32
	var hasDialed atomic.Bool
	mux := http.NewServeMux()
	mux.HandleFunc("/peer/frames", func(http.ResponseWriter, *http.Request) { hasDialed.Store(true) })
	// The only peer reports another process after more than the node's duplicateCheckTimeout.
	mux.HandleFunc("/peer/probe", func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		timeutil.Sleep(request.Context(), 2500*time.Millisecond)
		_, _ = io.WriteString(writer, `{"boot_id":1}`)
	})
	listener, err := net.Listen("tcp", nodes[1].config.ListenAddress)
	requireNoError(t, err)
	peer := &httptest.Server{Listener: listener, Config: &http.Server{Handler: mux, ReadHeaderTimeout: waitTimeout}}
	peer.Start()
	defer peer.Close()
	duplicate := openCopy(t, copies[0])
	defer duplicate.Close()
	waitUntil(t, "the copy has dialed or repeated its check", func() bool { return hasDialed.Load() || requestCount.Load() > 1 })
	if hasDialed.Load() {
		t.Fatal("the copy dialed a frame connection, expected none")
	}
}

func TestCopyFromBeforeMoveSupersedesNoRunningNode(t *testing.T) {
	nodes, copies := startCopiedCluster(t)
	nodes[0].stop()
	holdAddress(t, nodes[0].address)
	moved := nodes[0].config
	moved.ListenAddress = reserveAddress(t)
	nodes[0] = startNode(t, moved, nil)
	waitForMaps(t, nodes, 2)
	duplicate := openCopy(t, copies[0])
	defer duplicate.Close()
	waitUntil(t, "the copy has dropped 50 frames", func() bool {
		traffic := duplicate.GetTraffic()
		if traffic.PeerConnections > 0 {
			t.Fatalf("the copy has %d peer connections, expected 0", traffic.PeerConnections)
		}
		return traffic.DroppedPeerFrames >= 50
	})
}
