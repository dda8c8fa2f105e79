package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

func TestRestoreCancelsNoIdempotencyKey(t *testing.T) {
	oldCluster := startTestCluster(t, 5)
	firstSentAt := "--first-sent-at=" + time.Now().Format(time.RFC3339)
	runCommand(t, exitSuccess, "add", "account/1", "100", "--create", "--idempotency-key=saved")
	directory := filepath.Join(t.TempDir(), "backup")
	runCommand(t, exitSuccess, "backup", directory)
	// The sender's clock is ahead, by less than the documented limit.
	lostSentAt := "--first-sent-at=" + time.Now().Add(5*time.Minute).Format(time.RFC3339)
	lostWrites := [][]string{
		{"add", "account/1", "7", "--idempotency-key=lost"},
		{"hold", "account/1", "merchant", "30", "--hold-timeout=1h", "--idempotency-key=lost hold"},
	}
	for _, arguments := range lostWrites {
		runCommand(t, exitSuccess, arguments...)
	}
	failOnError(t, oldCluster.Stop())

	// An open cluster is no valid target, even before it has canceled the saved key.
	openCluster := startTestCluster(t, 5)
	requireSubstring(t, runCommand(t, exitFailure, "restore", directory).stderr, "not created with `wqkv init --for-restore`")
	requireSubstring(t, runCommand(t, exitRejected, "resolve", "add", "account/1", "100", "--create", "--idempotency-key=saved", firstSentAt).stdout, "canceled")
	requireSubstring(t, runCommand(t, exitFailure, "restore", directory).stderr, "--for-restore")
	failOnError(t, openCluster.Stop())

	closedCluster := clustertest.Start(t, devcluster.Config{BinaryPath: os.Args[0], NodeCount: 5, Settings: &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: 3, ForRestore: true}})
	t.Setenv("WQKV_ENDPOINTS", strings.Join(closedCluster.ListEndpoints(), ","))
	initArguments := append([]string{"init", "--replicas=5", "--shards=3", "--for-restore"}, closedCluster.ListEndpoints()...)
	requireSubstring(t, runCommand(t, exitSuccess, initArguments...).stdout, "refuses clients")
	failOnError(t, closedCluster.RestartNode("n1"))
	failOnError(t, closedCluster.WaitForNodes(t.Context()))
	runCommand(t, exitUnavailable, "resolve", "add", "account/1", "100", "--create", "--idempotency-key=saved", firstSentAt)
	checkClientsRefused(t, closedCluster)
	runCommand(t, exitSuccess, "restore", directory)
	requireSubstring(t, runCommand(t, exitSuccess, initArguments...).stdout, "All shards are serving")

	requireSubstring(t, runCommand(t, exitSuccess, "resolve", "add", "account/1", "100", "--create", "--idempotency-key=saved", firstSentAt).stdout, "applied")
	for _, closing := range [][]string{{"capture", "--all"}, {"void"}} {
		closing = append(closing, "account/1", "--idempotency-key=lost hold")
		runCommand(t, exitFailedPrecondition, closing...)
		runCommand(t, exitFailedPrecondition, append(closing, lostSentAt)...)
	}
	for _, arguments := range lostWrites {
		// The shard cannot tell this write from the lost one. A Resolve gives it up, and a resend applies the other.
		resolved := append(slices.Clone(arguments), "--idempotency-key=resolved "+strings.Join(arguments, " "))
		requireSubstring(t, runCommand(t, exitFailedPrecondition, append([]string{"resolve", resolved[0], lostSentAt}, resolved[1:]...)...).stdout, "expired")
		runCommand(t, exitFailedPrecondition, resolved...)
		runCommand(t, exitSuccess, arguments...)
	}
	requireSubstring(t, runCommand(t, exitSuccess, "get", "account/1").stdout, "77")
	runCommand(t, exitSuccess, "void", "account/1", "--idempotency-key=lost hold", lostSentAt)
}
