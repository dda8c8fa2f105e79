package cli

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

// startRestoreTarget starts a cluster of another size than startTestCluster's, and makes it the default endpoints.
func startRestoreTarget(t *testing.T) *devcluster.Cluster {
	t.Helper()
	cluster := clustertest.Start(t, devcluster.Config{BinaryPath: os.Args[0], NodeCount: 6, Settings: &wqkvv1.ClusterSettings{ReplicaCount: 6, ShardCount: 7, ForRestore: true}})
	t.Setenv("WQKV_ENDPOINTS", strings.Join(cluster.ListEndpoints(), ","))
	return cluster
}

func openBackupTestClient(t *testing.T, cluster *devcluster.Cluster) *client.Client {
	t.Helper()
	store, err := client.New(t.Context(), client.Config{Endpoints: cluster.ListEndpoints(), Timeout: time.Minute})
	failOnError(t, err)
	t.Cleanup(func() { failOnError(t, store.Close()) })
	return store
}

func TestBackupAndRestore(t *testing.T) {
	oldCluster := startTestCluster(t, 5)
	oldStore := openBackupTestClient(t, oldCluster)
	runCommand(t, exitSuccess, buildImportArguments(t, writeImportFile(t, generateBalancesCSV()))...)
	expectedRows := runCommand(t, exitSuccess, "export", "--prefix=account/").stdout
	increment := client.AddRequest{Key: "counter", Delta: 1, Create: true}
	beforeBackup, err := oldStore.Add(t.Context(), increment)
	failOnError(t, err)

	// The backup runs under writes, with one node dead and one paused.
	failOnError(t, oldCluster.SignalNode("n1", syscall.SIGKILL))
	failOnError(t, oldCluster.SignalNode("n2", syscall.SIGSTOP))
	writeContext, stopWrites := context.WithCancel(t.Context())
	defer stopWrites()
	go func() {
		for writeContext.Err() == nil {
			_, _ = oldStore.Add(writeContext, increment) // only background load
		}
	}()
	acknowledged, err := oldStore.Add(t.Context(), increment)
	failOnError(t, err)
	// This client's clock is ahead, so the backup must have the outcome.
	fastID := command.BuildRequestID(time.Now().Add(9*time.Minute).UnixMilli(), 1, 2)
	fromFastClock := client.AddRequest{Key: "counter", Delta: 1, RequestID: client.RequestID(fastID)}
	fastResult, err := oldStore.Add(t.Context(), fromFastClock)
	failOnError(t, err)
	directory := filepath.Join(t.TempDir(), "backup")
	if result := runJSONCommand[backupResult](t, exitSuccess, "backup", directory); result.KeyCount != bulkRowCount+1 {
		t.Fatalf("the backup has %d keys, expected %d", result.KeyCount, bulkRowCount+1)
	}
	stopWrites()
	afterBackup, err := oldStore.Add(t.Context(), increment)
	failOnError(t, err)
	for _, name := range []string{".", "manifest.json", "shard-00001.pb"} {
		expectPrivateFile(t, filepath.Join(directory, name))
	}
	requireSubstring(t, runCommand(t, exitFailure, "backup", directory).stderr, "never overwrites")
	requireSubstring(t, runCommand(t, exitFailure, "restore", directory).stderr, "other data")
	otherDirectory := t.TempDir()
	failOnError(t, oldCluster.SignalNode("n2", syscall.SIGCONT))
	runCommand(t, exitSuccess, "backup", otherDirectory)
	failOnError(t, oldCluster.Stop())

	newCluster := startRestoreTarget(t)
	checkCorruptBackups(t, directory, newCluster)
	interruptRestore(t, directory, newCluster)
	requireSubstring(t, runCommand(t, exitFailure, "restore", otherDirectory).stderr, "has started")
	checkClientsRefused(t, newCluster)
	runCommand(t, exitSuccess, "restore", directory)
	runCommand(t, exitSuccess, "status", "--check")

	if runCommand(t, exitSuccess, "export", "--prefix=account/").stdout != expectedRows {
		t.Error("the restored accounts differ from the original ones")
	}
	newStore := openBackupTestClient(t, newCluster)
	restoredCounter, err := newStore.Get(t.Context(), "counter")
	failOnError(t, err)
	increment.RequestID = beforeBackup.RequestID
	if _, err := newStore.Add(t.Context(), increment); !errors.Is(err, client.ErrFailedPrecondition) {
		t.Errorf("a request from before the backup returned %v, expected failed_precondition", err)
	}
	repeated, err := newStore.Add(t.Context(), fromFastClock)
	if err != nil || repeated.Balance != fastResult.Balance {
		t.Errorf("the request from a fast clock returned %+v, %v; expected its first outcome %+v", repeated, err, fastResult)
	}
	if counter, err := newStore.Get(t.Context(), "counter"); err != nil || counter.Version != restoredCounter.Version {
		t.Errorf("after the refused requests, counter has version %d with error %v, expected %d", counter.Version, err, restoredCounter.Version)
	}
	for entry, err := range newStore.ScanAll(t.Context(), "") {
		if err != nil || entry.Version <= afterBackup.Version+1e9 {
			t.Fatalf("key %q has version %d with error %v, expected far above %d", entry.Key, entry.Version, err, afterBackup.Version)
		}
		if count, _ := strconv.ParseInt(string(entry.Value), 10, 64); entry.Key == "counter" && (count < acknowledged.Balance || count >= afterBackup.Balance) {
			t.Errorf("counter is %d, expected %d to %d", count, acknowledged.Balance, afterBackup.Balance-1)
		}
	}

	// A repeat after the end does not bring back a deleted key.
	runCommand(t, exitSuccess, "delete", "counter", "--overwrite")
	requireSubstring(t, runCommand(t, exitSuccess, "restore", directory).stdout, "already_restored")
	runCommand(t, exitRejected, "get", "counter")
}

// checkCorruptBackups requires that damaged copies of directory are refused, with nothing written.
func checkCorruptBackups(t *testing.T, directory string, target *devcluster.Cluster) {
	for _, damage := range []struct {
		name     string
		modify   func([]byte) []byte // nil: remove the file
		expected string
	}{
		{"manifest.json", nil, "incomplete"},
		{"shard-00004.pb", nil, "incomplete"},
		{"shard-00004.pb", func([]byte) []byte { return nil }, "corrupt"},
		{"shard-00004.pb", func(content []byte) []byte { return content[:len(content)-1] }, "corrupt"},
		{"shard-00004.pb", buildReplacer("92233", "92232"), "SHA-256"},
		{"manifest.json", func(content []byte) []byte { return content[:len(content)/2] }, "corrupt"},
		{"manifest.json", buildReplacer(`"max_version": `, `"max_version": 1`), "checksum"},
		{"manifest.json", buildReplacer(`"format_version": 6`, `"format_version": 7`), "newer wqkv"},
	} {
		copyDirectory := t.TempDir()
		failOnError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
		path := filepath.Join(copyDirectory, damage.name)
		content, err := os.ReadFile(path)
		failOnError(t, errors.Join(err, os.Remove(path)))
		if damage.modify != nil {
			failOnError(t, os.WriteFile(path, damage.modify(content), 0o600))
		}
		requireSubstring(t, runCommand(t, exitFailure, "restore", copyDirectory).stderr, damage.expected)
	}
	results, err := connectBulkCluster(t, target).RunOnDataShards(t.Context(), func(quorum.ShardID) *command.Command {
		inspection := command.RestoreArguments{Step: command.RestoreInspect, BackupID: 1}.BuildCommand()
		return &inspection
	})
	failOnError(t, err)
	for index, result := range results {
		if result.RestorePhase != command.PhaseEmpty {
			t.Fatalf("after the corrupt backups, shard %d has the phase %d, expected it to be empty", index+1, result.RestorePhase)
		}
	}
}

// checkClientsRefused requires that no interface serves a cluster whose restore is incomplete.
func checkClientsRefused(t *testing.T, cluster *devcluster.Cluster) {
	for _, arguments := range [][]string{
		{"get", "account/1"}, {"get", "absent"}, {"scan"}, {"put", "foreign", "1", "--overwrite"}, {"add", "account/1", "1"},
		{"backup", t.TempDir(), "--salvage"}, {"export", "--retry-timeout=1ms"}, buildImportArguments(t, writeImportFile(t, "key,value\na,1\n"), "--retry-timeout=1ms"),
	} {
		requireSubstring(t, runCommand(t, exitUnavailable, append(arguments, "--timeout=2s")...).stderr, "restore of this cluster has not finished")
	}
	runCommand(t, exitUnavailable, "status", "--check")
	for _, endpoint := range cluster.ListEndpoints() {
		if code := getStatusCode(t, endpoint+"/readyz"); code != http.StatusServiceUnavailable {
			t.Errorf("%s/readyz returned %d during the restore, expected 503", endpoint, code)
		}
	}
}

func getStatusCode(t *testing.T, url string) int {
	response, err := http.Get(url)
	failOnError(t, err)
	failOnError(t, response.Body.Close())
	return response.StatusCode
}

func buildReplacer(original, replacement string) func([]byte) []byte {
	return func(content []byte) []byte { return bytes.Replace(content, []byte(original), []byte(replacement), 1) }
}

// interruptRestore cancels a restore once it has read its first shard file.
func interruptRestore(t *testing.T, directory string, cluster *devcluster.Cluster) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	verified, err := backup.Open(ctx, directory, func(phase string, fraction float64) {
		if phase == "restoring" && fraction > 0 {
			cancel()
		}
	})
	failOnError(t, err)
	summary, err := verified.Restore(ctx, connectBulkCluster(t, cluster), backup.RestoreOptions{MaxInFlight: 1000})
	if !errors.Is(err, context.Canceled) || summary.WrittenCount == 0 {
		t.Fatalf("the interrupted restore wrote %d keys with error %v, expected some and a cancellation", summary.WrittenCount, err)
	}
}
