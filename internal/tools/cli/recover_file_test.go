package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

func listArchivePaths(t *testing.T, node devcluster.Node) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "archive", "1-"+strings.Repeat("?", 64)))
	failOnError(t, err)
	return paths
}

func TestFileIsDroppedOnlyWithoutAnyGoodCopy(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{
		BinaryPath: os.Args[0], NodeCount: 5, ServerArguments: []string{"--archive-tail-size", "4KiB"},
		Settings: &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: 1},
	})
	t.Setenv("WQKV_ENDPOINTS", strings.Join(cluster.ListEndpoints(), ","))
	t.Setenv("WQKV_TIMEOUT", "1m")
	nodes := cluster.Describe().Nodes
	buildDeposit := func(index int, sentAt time.Time) []string {
		return []string{"add", "account/1", "1", "--create", "--idempotency-key", fmt.Sprint(index), "--first-sent-at", sentAt.Format(time.RFC3339)}
	}
	// The writes stop at the first file, so no merge replaces it.
	firstSentAt := time.Now()
	depositCount := 0
	for ; len(listArchivePaths(t, nodes[0])) == 0; depositCount++ {
		runCommand(t, exitSuccess, buildDeposit(depositCount, firstSentAt)...)
		time.Sleep(10 * time.Millisecond)
	}
	fileName := filepath.Base(listArchivePaths(t, nodes[0])[0])
	name := strings.TrimPrefix(fileName, "1-")
	getPath := func(node devcluster.Node) string { return filepath.Join(node.DataDirectory, "archive", fileName) }
	deadline := time.Now().Add(time.Minute)
	for _, node := range nodes {
		for len(listArchivePaths(t, node)) == 0 && time.Now().Before(deadline) {
			time.Sleep(10 * time.Millisecond)
		}
	}
	for runJSONCommand[map[string]any](t, exitSuccess, "status")["archive"].(map[string]any)["file_count"] == 0.0 && time.Now().Before(deadline) {
		time.Sleep(pollInterval)
	}
	expectRefusal := func(name, expectedText string) {
		t.Helper()
		requireSubstring(t, runCommand(t, exitFailedPrecondition, "recover", "drop-file", name, "--confirm").stderr, expectedText)
	}
	runCommand(t, exitUsage, "recover", "drop-file", name[1:], "--confirm")
	expectRefusal(strings.Repeat("0", len(name)), "its name is wrong")
	expectRefusal(name, "has a good copy")

	failOnError(t, cluster.SignalNode(nodes[4].ID, syscall.SIGKILL))
	for _, node := range nodes[:4] {
		failOnError(t, os.Truncate(getPath(node), 100))
	}
	expectRefusal(name, nodes[4].ID+" may have a good copy")

	failOnError(t, os.Remove(getPath(nodes[4])))
	failOnError(t, cluster.RestartNode(nodes[4].ID))
	failOnError(t, cluster.WaitForNodes(t.Context()))
	description := runCommand(t, exitFailedPrecondition, "recover", "drop-file", name).stdout
	requireSubstring(t, description, "outcomes of shard 1 count as forgotten")
	if runJSONCommand[map[string]any](t, exitSuccess, "settings")["require_first_sent_at"] != false {
		t.Error("a drop without --confirm has set require_first_sent_at")
	}

	requireSubstring(t, runCommand(t, exitSuccess, "recover", "drop-file", name, "--confirm").stdout, "The file is dropped")
	if runJSONCommand[map[string]any](t, exitSuccess, "settings")["require_first_sent_at"] != true {
		t.Error("the drop has not set require_first_sent_at")
	}
	runCommand(t, exitFailedPrecondition, buildDeposit(0, firstSentAt)...)
	runCommand(t, exitUsage, "add", "account/1", "1", "--idempotency-key", "0")
	// The forgotten period ends with the file's time, which is rounded up.
	runCommand(t, exitSuccess, buildDeposit(depositCount, time.Now().Add(2*time.Minute))...)
	if balance := runCommand(t, exitSuccess, "get", "account/1", "--raw").stdout; strings.TrimSpace(balance) != fmt.Sprint(depositCount+1) {
		t.Errorf("the balance is %q, expected %d", balance, depositCount+1)
	}
}
