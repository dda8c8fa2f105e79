package devcluster_test

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/cli"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// TestMain lets the test binary stand in for wqkv as a node's executable.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "server" {
		ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

func buildConfig(t *testing.T) devcluster.Config {
	t.Helper()
	basePort := clustertest.ReservePorts(t)
	return devcluster.Config{
		BinaryPath: os.Args[0], DataDirectory: t.TempDir(), NodeCount: 5, BasePort: basePort,
		Settings: &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: 4}, ServerArguments: []string{"--shutdown-timeout=200ms"},
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T, config devcluster.Config) (*devcluster.Cluster, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, err := devcluster.Start(ctx, config)
	if err == nil {
		t.Cleanup(func() { requireNoError(t, cluster.Stop()) })
	}
	return cluster, err
}

func requireStartError(t *testing.T, config devcluster.Config, expected string) {
	t.Helper()
	if _, err := startCluster(t, config); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("Start returned %v, expected an error containing %q", err, expected)
	}
}

func addToBalance(t *testing.T, cluster *devcluster.Cluster, expectedBalance int64) {
	t.Helper()
	store, err := client.New(t.Context(), client.Config{Endpoints: cluster.ListEndpoints(), Timeout: time.Minute})
	requireNoError(t, err)
	defer store.Close()
	result, err := store.Add(t.Context(), client.AddRequest{Key: "account/1", Delta: 10, Create: true})
	if err != nil || result.Balance != expectedBalance {
		t.Fatalf("Add returned %+v, %v, expected balance %d", result, err, expectedBalance)
	}
}

func TestClusterSurvivesKillAndReopensWithItsData(t *testing.T) {
	config := buildConfig(t)
	exitedNodes := make(chan string, 16)
	config.OnNodeExit = func(id string, _ *os.ProcessState) { exitedNodes <- id }
	cluster, err := startCluster(t, config)
	requireNoError(t, err)
	requireStartError(t, config, "locked by another running cluster")
	addToBalance(t, cluster, 10)

	requireNoError(t, cluster.SignalNode("n2", syscall.SIGKILL))
	if id := <-exitedNodes; id != "n2" {
		t.Errorf("node %s exited, expected n2", id)
	}
	addToBalance(t, cluster, 20)
	requireNoError(t, cluster.RestartNode("n2"))

	clusterFile := filepath.Join(config.DataDirectory, devcluster.ClusterFileName)
	encoded, err := os.ReadFile(clusterFile)
	requireNoError(t, err)
	var description devcluster.Description
	requireNoError(t, json.Unmarshal(encoded, &description))
	if len(description.Nodes) != 5 || !reflect.DeepEqual(description, cluster.Describe()) {
		t.Errorf("cluster.json contains %+v, expected %+v", description, cluster.Describe())
	}

	requireNoError(t, cluster.SignalNode("n3", syscall.SIGSTOP))
	requireNoError(t, cluster.Stop())
	if _, err := os.Stat(clusterFile); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("cluster.json remains after Stop: %v", err)
	}

	resized := config
	resized.NodeCount = 6
	requireStartError(t, resized, "created with --nodes 5")
	// The ports are free again only if Stop ended every process.
	cluster, err = startCluster(t, devcluster.Config{BinaryPath: config.BinaryPath, DataDirectory: config.DataDirectory, ServerArguments: config.ServerArguments})
	requireNoError(t, err)
	addToBalance(t, cluster, 30)
	requireNoError(t, cluster.Stop())

	config.Settings.ShardCount = 8
	requireStartError(t, config, "cannot change")

	other := buildConfig(t)
	requireNoError(t, os.Rename(filepath.Join(config.DataDirectory, "n1"), filepath.Join(other.DataDirectory, "n1")))
	requireStartError(t, other, description.ClusterName)
}

func TestFailedStartLeavesTheDirectoryUsable(t *testing.T) {
	config := buildConfig(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	occupied := config
	occupied.BasePort = listener.Addr().(*net.TCPAddr).Port
	requireStartError(t, occupied, listener.Addr().String()+" is already in use")

	invalid := config
	invalid.Settings = nil
	requireStartError(t, invalid, "6 replicas need at least 6")
	invalid.ServerArguments = []string{"--unknown-flag"}
	requireStartError(t, invalid, "unknown flag: --unknown-flag")

	cluster, err := startCluster(t, config)
	requireNoError(t, err)
	addToBalance(t, cluster, 10)
}
