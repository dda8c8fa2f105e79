package test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/devcluster"
)

const (
	snapshotAccountCount = 200
	// snapshotSum is the accounts' opening balance of 1,000 each.
	snapshotSum = "200000"
	// sequenceKeyCount keys lie in most shards.
	sequenceKeyCount = 16
)

// runJSONCommand decodes the result of a command, which follows its progress in the combined output.
func runJSONCommand[Result any](c *testCluster, arguments ...string) (result Result) {
	c.t.Helper()
	output, exitCode := c.runBinary(append(arguments, "--json", "--endpoints", strings.Join(c.Endpoints, ","))...)
	_, encoded, _ := strings.Cut(output, "{")
	// A backup or export that missed its pause is kept, and exits with 3.
	isKept := exitCode == 3 && strings.Contains(output, "has `consistency: transfers`")
	if exitCode != 0 && !isKept || json.NewDecoder(strings.NewReader("{"+encoded)).Decode(&result) != nil {
		c.t.Fatalf("wqkv %q exited with code %d: %s", arguments, exitCode, output)
	}
	return result
}

// startTransfers moves money between random accounts, and sets the keys sequence/N to 1, 2, 3 and so on in turn, as text.
func (c *testCluster) startTransfers() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	store := c.openClient()
	var workers sync.WaitGroup
	for range 32 {
		workers.Go(func() {
			for ctx.Err() == nil {
				// A fifth of the destinations do not exist, and the outcome does not matter.
				from, to := rand.IntN(snapshotAccountCount), rand.IntN(snapshotAccountCount*5/4)
				_, _ = store.Transfer(ctx, client.TransferRequest{From: fmt.Sprint("account/", from), To: fmt.Sprint("account/", to), Amount: 1 + rand.Int64N(9)})
			}
		})
	}
	workers.Go(func() {
		for step := 0; ; step++ {
			request := client.PutRequest{Key: fmt.Sprint("sequence/", step%sequenceKeyCount), Value: fmt.Append(nil, "step ", step), Overwrite: true}
			if _, err := store.Put(ctx, request); err != nil {
				return
			}
		}
	})
	return func() {
		cancel()
		workers.Wait()
	}
}

// checkExport requires the exact sum and, of a consistent snapshot, that no write in the sequence is there without its predecessors.
func (c *testCluster) checkExport(arguments ...string) backup.Consistency {
	c.t.Helper()
	path := filepath.Join(c.directory, "export.csv")
	summary := runJSONCommand[backup.ExportSummary](c, append(arguments, "export", path, "--overwrite", "--sum")...)
	if summary.Sum != snapshotSum {
		c.t.Fatalf("the totals are %+v, expected the sum %s", summary.Totals, snapshotSum)
	}
	content, err := os.ReadFile(path)
	requireNoError(c.t, err)
	count, lowest, highest := 0, 1<<62, -1
	for line := range strings.Lines(string(content)) {
		if _, text, isStep := strings.Cut(line, ",step "); isStep {
			step, err := strconv.Atoi(strings.Split(text, ",")[0])
			requireNoError(c.t, err)
			count, lowest, highest = count+1, min(lowest, step), max(highest, step)
		}
	}
	if summary.Consistency == backup.ConsistencySnapshot && count > 0 && highest-lowest != count-1 {
		c.t.Fatalf("a consistent snapshot has %d steps from %d to %d, expected consecutive ones", count, lowest, highest)
	}
	return summary.Consistency
}

// startRestoreTarget kills the running nodes of c, and starts an empty cluster with other replica and shard counts.
func (c *testCluster) startRestoreTarget(running ...devcluster.Node) *testCluster {
	config, restored := c.Config, &testCluster{t: c.t, directory: filepath.Join(c.directory, "restored")}
	config.DataDirectory, config.BasePort, config.Settings = restored.directory, config.BasePort+15, &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: 5, ForRestore: true}
	requireNoError(c.t, c.KillNodes(running...))
	restored.startNodes(config)
	return restored
}

func TestSnapshotAddsUpAndRestoresPayments(t *testing.T) {
	c := startCluster(t, 7, 6)
	ctx, store := t.Context(), c.openClient()
	accountsPath, rows := filepath.Join(c.directory, "accounts.csv"), "account,balance\nclosed,0\n"
	for index := range snapshotAccountCount {
		rows += fmt.Sprintf("account/%d,1000\n", index)
	}
	requireNoError(t, os.WriteFile(accountsPath, []byte(rows), 0o600))
	importArguments := []string{"import", accountsPath, "--expect-rows", fmt.Sprint(snapshotAccountCount + 1), "--expect-sum", snapshotSum}
	requireNoError(t, c.runCommand(importArguments...))
	requireNoError(t, c.runCommand("delete", "closed", "--overwrite"))
	payment := client.TransferRequest{From: "account/1", To: "account/2", Amount: 5, IdempotencyKey: "payment"}
	paid, err := store.Transfer(ctx, payment)
	requireNoError(t, err)
	_, err = store.Hold(ctx, client.TransferRequest{From: "account/3", To: "account/4", Amount: 70, IdempotencyKey: "hold", HoldTimeout: time.Hour})
	requireNoError(t, err)

	stopTransfers := c.startTransfers()
	defer stopTransfers()
	// A second is ample on any machine, and without a pause some shard always changes.
	c.waitUntil(func(context.Context) error {
		if weak, strong := c.checkExport("--max-pause=0s"), c.checkExport("--max-pause=1s"); weak != backup.ConsistencyTransfers || strong != backup.ConsistencySnapshot {
			return fmt.Errorf("the consistency is %q without a pause and %q with one", weak, strong)
		}
		return nil
	})
	requireNoError(t, c.SetFault(ctx, &wqkvv1.SetFaultRequest{StallPercent: 30}, c.Nodes[1]))
	c.checkExport()
	requireNoError(t, c.KillNodes(c.Nodes[2]))
	c.checkExport()
	var directory string
	c.waitUntil(func(context.Context) error {
		directory = filepath.Join(c.directory, fmt.Sprint("backup-", time.Now().UnixNano()))
		if totals := runJSONCommand[backup.Totals](c, "backup", directory); totals.Sum != snapshotSum || totals.Held != "70" {
			t.Fatalf("the backup has the totals %+v, expected the sum %s with 70 held", totals, snapshotSum)
		} else if totals.InTransit == "0" {
			return fmt.Errorf("no transfer was in flight: %+v", totals)
		}
		return nil
	})
	stopTransfers()

	restored := c.startRestoreTarget(c.ListOtherNodes(c.Nodes[2])...)
	requireNoError(t, restored.runCommand("restore", directory))
	store = restored.openClient()
	if replayed, err := store.Transfer(ctx, payment); err != nil || !replayed.Applied || replayed.Balance != paid.Balance {
		t.Errorf("the repeated payment returned %+v and %v, expected its first outcome %+v", replayed, err, paid)
	}
	if captured, err := store.Capture(ctx, client.CaptureRequest{From: "account/3", IdempotencyKey: "hold", CaptureAll: true}); err != nil || !captured.Applied {
		t.Errorf("the capture of the restored hold returned %+v and %v", captured, err)
	}
	restored.waitUntil(func(context.Context) error {
		if summary := runJSONCommand[backup.ExportSummary](restored, "export", "--sum", "--prefix=account/"); summary.Sum != snapshotSum {
			t.Fatalf("the restored totals are %+v, expected the sum %s", summary.Totals, snapshotSum)
		} else if summary.Balances != snapshotSum {
			return fmt.Errorf("money is still held or in transit: %+v", summary.Totals)
		}
		return nil
	})
	if err := restored.runCommand(importArguments...); err == nil || !strings.Contains(err.Error(), "1 keys were deleted") {
		t.Errorf("an import after the restore returned %v, expected it to skip the closed account", err)
	}
}

func TestBackupBeforeTheRaiseSuitsTheReleasedCommit(t *testing.T) {
	c := startReleasedCluster(t, 5, 5)
	c.writeData(dataSet{"before", 50, 10})
	directory := filepath.Join(c.directory, "backup")
	if result := runJSONCommand[backup.ExportSummary](c.testCluster, "export", directory+".csv"); result.RowCount != 50 || result.Consistency == backup.ConsistencyNone {
		t.Errorf("the export returned %+v, expected 50 rows from a snapshot", result)
	}
	requireNoError(t, c.runCommand("backup", directory))
	if output, exitCode := c.runReleasedCommand("restore", directory, "--dry-run", "--json"); exitCode != 0 || !strings.Contains(output, `"keys":50,`) {
		t.Errorf("the released command verified the backup with exit code %d: %s", exitCode, output)
	}
}
