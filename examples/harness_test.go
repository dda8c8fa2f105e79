// Package examples_test runs the examples against real nodes.
package examples_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	// The import makes a change to the server invalidate cached test results.
	_ "bunting.example/wqkv/internal/tools/cli"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// buildBinary builds the main package in directory.
func buildBinary(t *testing.T, directory string) string {
	t.Helper()
	_, err := os.ReadDir(directory) // the test cache tracks the directories that a test reads
	requireNoError(t, err)
	path := filepath.Join(t.TempDir(), "binary")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-C", directory, "-o", path, ".").CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", directory, err, output)
	}
	return path
}

func startCluster(t *testing.T, requestRetention time.Duration) *devcluster.Cluster {
	t.Helper()
	settings := &wqkvv1.ClusterSettings{RequestRetention: durationpb.New(requestRetention)}
	return clustertest.Start(t, devcluster.Config{BinaryPath: buildBinary(t, "../cmd/wqkv"), Settings: settings})
}
