package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/backup"
)

func TestUnmatchedBackupIsKeptAndNeedsAFlag(t *testing.T) {
	const accountCount, maxAttemptCount = 64, 50
	store := openBackupTestClient(t, startTestCluster(t, 5))
	content := "key,value\n"
	for index := range accountCount {
		content += fmt.Sprintf("account/%d,1000000\n", index)
	}
	runCommand(t, exitSuccess, buildImportArguments(t, writeImportFile(t, content))...)
	ctx, stopTransfers := context.WithCancel(t.Context())
	var payers sync.WaitGroup
	defer payers.Wait()
	defer stopTransfers()
	for payer := range accountCount {
		payers.Go(func() {
			for step := 0; ctx.Err() == nil; step++ {
				to := (payer + 1 + step%(accountCount-1)) % accountCount
				_, _ = store.Transfer(ctx, client.TransferRequest{From: fmt.Sprint("account/", payer), To: fmt.Sprint("account/", to), Amount: 1}) // only background load
			}
		})
	}

	var directory string
	var created backupResult
	for _, flag := range []string{"--salvage", "--no-snapshot"} {
		created = backupResult{}
		for attemptCount := 0; created.Unmatched == nil; attemptCount++ {
			if attemptCount == maxAttemptCount {
				t.Fatalf("%d backups with %s had no unmatched link", attemptCount, flag)
			}
			directory = filepath.Join(t.TempDir(), "backup")
			created = runJSONCommand[backupResult](t, exitSuccess, "backup", directory, flag)
		}
		// Every amount is 1, and no credit is refused, so the counts explain the sum.
		expectedSum := accountCount*1000000 + created.Unmatched.CreditOnlyCount - created.Unmatched.DebitOnlyCount
		if created.KeyCount != accountCount || created.Sum != fmt.Sprint(expectedSum) {
			t.Errorf("%s copied %d keys with the sum %s and %v, expected %d keys and %d", flag, created.KeyCount, created.Sum, created.Unmatched, accountCount, expectedSum)
		}
	}
	stopTransfers()

	startRestoreTarget(t)
	for _, arguments := range [][]string{{"restore", directory}, {"restore", directory, "--dry-run"}} {
		if message := runCommand(t, exitFailure, arguments...).stderr; !strings.Contains(message, "--accept-unmatched") {
			t.Errorf("%v failed with %q, expected the name of the flag", arguments, message)
		}
	}
	requireSubstring(t, runCommand(t, exitSuccess, "restore", directory, "--accept-unmatched").stderr, "does not conserve money")
	if restored := runJSONCommand[backup.ExportSummary](t, exitSuccess, "export", "--sum"); restored.RowCount != accountCount || restored.Sum != created.Sum {
		t.Errorf("the restored cluster has %d keys with the sum %s, expected %d and %s", restored.RowCount, restored.Sum, accountCount, created.Sum)
	}
}
