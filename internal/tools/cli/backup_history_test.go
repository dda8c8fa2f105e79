package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/feedcursor"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

const historyAccountCount = 20

// recordingCluster has history, whose tail holds about a hundred changes. Its writes make no outcome files.
type recordingCluster struct {
	*devcluster.Cluster
	store *client.Client
	keys  []string
}

func startRecordingCluster(t *testing.T, shardCount uint32) *recordingCluster {
	c := &recordingCluster{Cluster: clustertest.Start(t, devcluster.Config{
		BinaryPath: os.Args[0], NodeCount: 5, ServerArguments: []string{"--archive-tail-size", "4KiB"},
		Settings: &wqkvv1.ClusterSettings{ShardCount: shardCount, HistoryRetention: durationpb.New(time.Hour)},
	})}
	t.Setenv("WQKV_ENDPOINTS", strings.Join(c.ListEndpoints(), ","))
	t.Setenv("WQKV_TIMEOUT", "1m")
	c.store = openBackupTestClient(t, c.Cluster)
	for index := range historyAccountCount {
		c.keys = append(c.keys, fmt.Sprint("account/", index))
		_, err := c.store.Add(t.Context(), client.AddRequest{Key: c.keys[index], Delta: 1_000_000, Create: true})
		failOnError(t, err)
	}
	return c
}

func (c *recordingCluster) transferBetweenAccounts(t *testing.T, roundCount int) {
	var group errgroup.Group
	for index := range historyAccountCount {
		group.Go(func() error {
			for round := range roundCount {
				to := c.keys[(index+1+round%(historyAccountCount-1))%historyAccountCount]
				request := client.TransferRequest{From: c.keys[index], To: to, Amount: int64(round + 1), Metadata: fmt.Sprint("round ", round)}
				if _, err := c.store.Transfer(t.Context(), request); err != nil {
					return err
				}
			}
			return nil
		})
	}
	failOnError(t, group.Wait())
}

// createBackupWithFiles returns the directory of the first backup whose catalogs list a file.
func createBackupWithFiles(t *testing.T) string {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		directory := t.TempDir()
		if runJSONCommand[archiveOutput](t, exitSuccess, "backup", directory, "--max-pause", "0s").Archive.FileCount > 0 {
			return directory
		}
	}
	t.Fatal("the history has no file")
	return ""
}

// readStatement returns all changes of key, newest first.
func readStatement(t *testing.T, store *client.Client, key string) (changes []client.Change, retainedSince time.Time) {
	t.Helper()
	for request := (client.ListChangesRequest{Key: key}); ; {
		page, err := store.ListChanges(t.Context(), request)
		failOnError(t, err)
		changes = append(changes, page.Changes...)
		if page.Cursor == "" {
			return changes, page.RetainedSince
		}
		request.Cursor = page.Cursor
	}
}

func TestRestoreKeepsEveryStatement(t *testing.T) {
	c := startRecordingCluster(t, 3)
	largeKey := strings.Repeat("k", client.MaxKeyBytes)
	largePut := client.PutRequest{
		Key: largeKey, Value: bytes.Repeat([]byte("v"), client.MaxValueBytes), Overwrite: true,
		IdempotencyKey: strings.Repeat("i", 255), Metadata: strings.Repeat("m", client.MaxMetadataBytes),
	}
	_, err := c.store.Put(t.Context(), largePut)
	failOnError(t, err)
	c.transferBetweenAccounts(t, 20)
	_, err = c.store.Delete(t.Context(), client.DeleteRequest{Key: largeKey, Overwrite: true})
	failOnError(t, err)
	full := createBackupWithFiles(t)
	next := t.TempDir()
	c.transferBetweenAccounts(t, 10)
	traffic := runJSONCommand[archiveOutput](t, exitSuccess, "backup", next, "--base", full, "--max-pause", "0s").Archive
	if traffic.ReusedBytes == 0 {
		t.Errorf("the second backup has the archive %+v, expected files of the first", traffic)
	}
	expected := map[string][]client.Change{}
	var latestSince time.Time
	for _, key := range append(c.keys, largeKey) {
		var retainedSince time.Time
		expected[key], retainedSince = readStatement(t, c.store, key)
		latestSince = slices.MaxFunc([]time.Time{latestSince, retainedSince}, time.Time.Compare)
	}
	failOnError(t, c.Stop())

	target := startRestoreTarget(t)
	for _, retention := range []string{"off", "30m"} {
		runCommand(t, exitSuccess, "settings", "set", "history_retention="+retention, "--confirm")
		requireSubstring(t, runCommand(t, exitFailure, "restore", next).stderr, "history_retention of 1h0m0s, and this one has "+retention)
	}
	runCommand(t, exitSuccess, "settings", "set", "history_retention=1h")
	runCommand(t, exitSuccess, "restore", next)
	store := openBackupTestClient(t, target)
	for key, changes := range expected {
		actual, retainedSince := readStatement(t, store, key)
		if len(changes) < 2 || !reflect.DeepEqual(actual, changes) || retainedSince.After(latestSince) {
			t.Fatalf("%.20s has %d changes since %v, expected its %d since %v", key, len(actual), retainedSince, len(changes), latestSince)
		}
	}
	_, err = store.Add(t.Context(), client.AddRequest{Key: c.keys[0], Delta: 5})
	failOnError(t, err)
	continued, _ := readStatement(t, store, c.keys[0])
	if continued[0].Balance != continued[1].Balance+5 || continued[0].Version <= continued[1].Version {
		t.Errorf("the first change after the restore is %+v, and the last before it %+v", continued[0], continued[1])
	}
	failOnError(t, target.Stop())

	// A cluster that gives up the history must not claim it later.
	target = startRestoreTarget(t)
	runCommand(t, exitSuccess, "settings", "set", "history_retention=off", "--confirm")
	restoredAt := time.Now()
	runCommand(t, exitSuccess, "restore", next, "--accept-shorter-retention")
	runCommand(t, exitSuccess, "settings", "set", "history_retention=1h")
	changes, retainedSince := readStatement(t, openBackupTestClient(t, target), c.keys[0])
	if len(changes) > 0 || retainedSince.Before(restoredAt) {
		t.Errorf("the cluster has %d changes since %v, expected none before %v", len(changes), retainedSince, restoredAt)
	}
}

// expectStatementsSince requires the newest of the expected changes of each key, with all from retained_since on, and some loss.
func expectStatementsSince(t *testing.T, store *client.Client, expected map[string][]client.Change) {
	t.Helper()
	keptCount, lostCount := 0, 0
	for key, changes := range expected {
		actual, retainedSince := readStatement(t, store, key)
		isClaimed := func(change client.Change) bool { return !change.Time.Before(retainedSince) }
		if len(actual) > 0 && !reflect.DeepEqual(actual, changes[:len(actual)]) || slices.ContainsFunc(changes[len(actual):], isClaimed) {
			t.Fatalf("%s has %d of its %d changes, which are not the newest, or not all since %v", key, len(actual), len(changes), retainedSince)
		}
		keptCount += len(actual)
		lostCount += len(changes) - len(actual)
	}
	if keptCount == 0 || lostCount == 0 {
		t.Errorf("%d changes were kept and %d lost, expected some of each", keptCount, lostCount)
	}
	if runJSONCommand[map[string]any](t, exitSuccess, "settings")["require_first_sent_at"] != false {
		t.Error("the loss of history has set require_first_sent_at")
	}
}

func TestLostHistoryFileIsAnErrorUntilItIsGivenUp(t *testing.T) {
	c := startRecordingCluster(t, 1)
	nodes := c.Describe().Nodes
	c.transferBetweenAccounts(t, 5)
	name := filepath.Base(listBackupFiles(t, createBackupWithFiles(t))[0])
	c.transferBetweenAccounts(t, 5)
	expected := map[string][]client.Change{}
	for _, key := range c.keys {
		expected[key], _ = readStatement(t, c.store, key)
	}
	for _, node := range nodes {
		path := filepath.Join(node.DataDirectory, "archive", "1-"+name)
		for deadline := time.Now().Add(time.Minute); !slices.Contains(listArchivePaths(t, node), path) && time.Now().Before(deadline); {
			time.Sleep(20 * time.Millisecond)
		}
	}
	for _, node := range nodes {
		flipBit(t, filepath.Join(node.DataDirectory, "archive", "1-"+name))
	}

	directory := filepath.Join(t.TempDir(), "backup")
	requireSubstring(t, runCommand(t, exitFailure, "backup", directory).stderr, "has a good copy of archive file "+name)
	requireSubstring(t, runCommand(t, exitSuccess, "backup", directory, "--salvage").stderr, "no good copy of 1 history files")
	requireSubstring(t, runCommand(t, exitFailedPrecondition, "recover", "drop-file", name).stdout, "changes of this history file and of all older ones")
	runCommand(t, exitSuccess, "recover", "drop-file", name, "--confirm")
	expectStatementsSince(t, c.store, expected)
	failOnError(t, c.Stop())

	target := startRestoreTarget(t)
	runCommand(t, exitSuccess, "settings", "set", "history_retention=1h", "--confirm")
	runCommand(t, exitSuccess, "restore", directory)
	expectStatementsSince(t, openBackupTestClient(t, target), expected)
}

func TestSnapshotCursorCountsTheChangesOfItsRows(t *testing.T) {
	c := startRecordingCluster(t, 3)
	sumPositions := func(text string) (sum uint64) {
		cursor, err := feedcursor.Parse(text)
		failOnError(t, err)
		for _, shard := range cursor.Shards {
			sum += shard.Position
		}
		return sum
	}
	first := runJSONCommand[backup.ExportSummary](t, exitSuccess, "export", filepath.Join(t.TempDir(), "rows.csv"), "--max-pause", "0s").Cursor
	c.transferBetweenAccounts(t, 3)
	directory := t.TempDir()
	second := runJSONCommand[struct{ Cursor string }](t, exitSuccess, "backup", directory, "--max-pause", "0s").Cursor
	if sumPositions(second)-sumPositions(first) != 2*3*historyAccountCount {
		t.Errorf("the cursors are %d changes apart, expected two for each transfer", sumPositions(second)-sumPositions(first))
	}
	requireSubstring(t, runCommand(t, exitSuccess, "restore", directory, "--dry-run").stdout, second)
	output := runCommand(t, exitSuccess, "export", "--max-pause", "0s")
	requireSubstring(t, output.stderr, second)
	if strings.Contains(output.stdout, second) {
		t.Error("the cursor is among the rows")
	}
}
