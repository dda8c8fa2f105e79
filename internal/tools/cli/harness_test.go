package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// TestMain lets the test binary stand in for wqkv, as a node's executable for example.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		os.Exit(Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

type commandOutput struct{ stdout, stderr string }

// runCommand runs wqkv with arguments and requires expectedExitCode.
func runCommand(t *testing.T, expectedExitCode int, arguments ...string) commandOutput {
	t.Helper()
	// As in main, ctx has no deadline: one would take precedence over --timeout.
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(2*time.Minute, cancel).Stop()
	var stdout, stderr bytes.Buffer
	if exitCode := Run(ctx, arguments, strings.NewReader("from stdin\xff"), &stdout, &stderr); exitCode != expectedExitCode {
		t.Fatalf("wqkv %q exited with %d, expected %d\nstdout: %s\nstderr: %s", arguments, exitCode, expectedExitCode, &stdout, &stderr)
	}
	return commandOutput{stdout.String(), stderr.String()}
}

func runJSONCommand[T any](t *testing.T, expectedExitCode int, arguments ...string) (result T) {
	t.Helper()
	output := runCommand(t, expectedExitCode, append([]string{"--json"}, arguments...)...)
	if err := json.Unmarshal([]byte(output.stdout), &result); err != nil {
		t.Fatalf("wqkv %q printed %q: %v", arguments, output.stdout, err)
	}
	return result
}

func requireSubstring(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected) {
		t.Errorf("output is %q, expected it to contain %q", text, expected)
	}
}

// startTestCluster starts nodeCount processes with 5 replicas, and makes them the default endpoints.
func startTestCluster(t *testing.T, nodeCount int) *devcluster.Cluster {
	t.Helper()
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: os.Args[0], NodeCount: nodeCount})
	t.Setenv("WQKV_ENDPOINTS", strings.Join(cluster.ListEndpoints(), ","))
	t.Setenv("WQKV_TIMEOUT", "1m")
	return cluster
}
