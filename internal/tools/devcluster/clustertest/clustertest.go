// Package clustertest starts local clusters that end with their test.
package clustertest

import (
	"cmp"
	"context"
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/tools/devcluster"
)

// startTimeout detects a hang, not slowness.
const startTimeout = time.Minute

// ReservePorts returns the first of devcluster.ReservedPortCount ports that are reserved until the test ends.
func ReservePorts(t testing.TB) int {
	t.Helper()
	basePort, reservation, err := devcluster.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reservation.Close() })
	return basePort
}

// CreateRuntimeDirectory returns a directory on tmpfs for flush markers, which is removed when the test ends.
func CreateRuntimeDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("/dev/shm", "wqkv-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}

// Start fills the zero fields of config for a small cluster: a temporary directory, free ports, 5 nodes, 5 replicas and 4 shards.
func Start(t testing.TB, config devcluster.Config) *devcluster.Cluster {
	t.Helper()
	settings := &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: 4}
	proto.Merge(settings, config.Settings)
	config.Settings, config.DataDirectory = settings, cmp.Or(config.DataDirectory, t.TempDir())
	config.NodeCount, config.BasePort = cmp.Or(config.NodeCount, 5), cmp.Or(config.BasePort, devcluster.AnyBasePort)
	config.ServerArguments = append([]string{"--shutdown-timeout=200ms", "--runtime-dir=" + CreateRuntimeDirectory(t)}, config.ServerArguments...)
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := devcluster.Start(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Stop(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}
