package test

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/feedcursor"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/test/harness"
)

// exportValues returns the values of a snapshot, and its cursor.
func (c *testCluster) exportValues(arguments ...string) (values map[string]string, cursor string) {
	c.t.Helper()
	path := filepath.Join(c.directory, "export.csv")
	cursor = runJSONCommand[backup.ExportSummary](c, append(arguments, "export", path, "--overwrite")...).Cursor
	file, err := os.Open(path)
	requireNoError(c.t, err)
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	requireNoError(c.t, err)
	values = map[string]string{}
	for _, row := range rows[1:] {
		values[row[0]] = row[1]
	}
	return values, cursor
}

// applyFeed applies to values the changes between two cursors.
func (c *testCluster) applyFeed(store *client.Client, values map[string]string, first, last string) (changeCount int) {
	c.t.Helper()
	start, startErr := feedcursor.Parse(first)
	end, endErr := feedcursor.Parse(last)
	requireNoError(c.t, errors.Join(startErr, endErr))
	remainingCounts := make([]int, len(start.Shards))
	for index := range remainingCounts {
		remainingCounts[index] = int(end.Shards[index].Position - start.Shards[index].Position)
		changeCount += remainingCounts[index]
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	appliedCount := 0
	for response, err := range store.Watch(ctx, client.WatchRequest{Cursor: first}) {
		requireNoError(c.t, err)
		for _, change := range response.Changes {
			index := command.FindDataShard(command.HashKey([]byte(change.Key)), len(start.Shards)) - 1
			if remainingCounts[index] == 0 {
				continue
			}
			remainingCounts[index]--
			appliedCount++
			values[change.Key] = string(change.Value)
			if change.HasBalance {
				values[change.Key] = strconv.FormatInt(change.Balance, 10)
			}
		}
		if appliedCount == changeCount {
			break
		}
	}
	return changeCount
}

func requireEqualValues(t *testing.T, values, expected map[string]string) {
	t.Helper()
	for key, value := range expected {
		if values[key] != value {
			t.Errorf("%s is %q in the export plus the feed, expected %q", key, values[key], value)
		}
	}
	if t.Failed() || len(values) != len(expected) {
		t.Fatalf("the export plus the feed has %d keys, and differs from the later export of %d", len(values), len(expected))
	}
}

func TestExportPlusFeedEqualsALaterExportUntilARollback(t *testing.T) {
	c := startCluster(t, 7, 5, tinyArchiveArguments...)
	store := c.openClient()
	addBalance := func(key string) {
		request := client.AddRequest{Key: key, Delta: 1000, Create: true, RequestID: store.NewRequestID()}
		c.waitUntil(func(ctx context.Context) error {
			_, err := store.Add(ctx, request)
			return err
		})
	}
	for index := range snapshotAccountCount {
		addBalance(fmt.Sprint("account/", index))
	}
	stopTransfers := c.startTransfers()
	defer stopTransfers()
	values, cursor := c.exportValues("--max-pause=0s")
	for changeCount := 0; changeCount < 2000; {
		expected, nextCursor := c.exportValues()
		changeCount += c.applyFeed(store, values, cursor, nextCursor)
		requireEqualValues(t, values, expected)
		cursor = nextCursor
	}
	stopTransfers()

	requireNoError(t, c.KillNodes(c.Nodes...))
	images := make([]harness.DiskImage, len(c.Nodes))
	for index, node := range c.Nodes {
		var err error
		images[index], err = harness.ReadDiskImage(node.DataDirectory)
		requireNoError(t, err)
	}
	requireNoError(t, errors.Join(c.RestartNodes(t.Context(), c.Nodes...), c.WaitForRecovery(t.Context())))
	addBalance("undone")
	_, undoneCursor := c.exportValues()
	requireNoError(t, c.KillNodes(c.Nodes...))
	for index, node := range c.Nodes {
		requireNoError(t, images[index].RestoreAsCopy(node.DataDirectory))
	}
	requireNoError(t, c.RestartNodes(t.Context(), c.Nodes...))
	c.waitForCommand("recover", "clear-lost-state", "--all", "--accept-damage")
	requireNoError(t, c.WaitForRecovery(t.Context()))
	addBalance("undone") // its shard is at the cursor's position again
	output, exitCode := c.runBinary("watch", "--cursor", undoneCursor, "--endpoints", strings.Join(c.Endpoints, ","))
	if exitCode != 6 || !strings.Contains(output, "before a rollback") {
		t.Errorf("watch exited with code %d, expected the refusal of its cursor: %s", exitCode, output)
	}

	// The rollback has undone nothing before the earlier cursor.
	expected, lastCursor := c.exportValues()
	c.applyFeed(store, values, cursor, lastCursor)
	requireEqualValues(t, values, expected)
}
