package cli

import (
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/bulk"
	"bunting.example/wqkv/internal/tools/devcluster"
)

func expectValue(t *testing.T, key, expected string) {
	t.Helper()
	if value := runCommand(t, exitSuccess, "get", key, "--raw").stdout; value != expected {
		t.Errorf("key %s has the value %q, expected %q", key, value, expected)
	}
}

// moveByRestore replaces cluster by a restore of its backup, with another shard count.
func moveByRestore(t *testing.T, cluster *devcluster.Cluster) *devcluster.Cluster {
	directory := filepath.Join(t.TempDir(), "backup")
	runCommand(t, exitSuccess, "backup", directory)
	failOnError(t, cluster.Stop())
	restored := startRestoreTarget(t)
	runCommand(t, exitSuccess, "restore", directory)
	return restored
}

func TestRepeatedImportUndoesNoLaterWrite(t *testing.T) {
	cluster := startTestCluster(t, 5)
	runCommand(t, exitSuccess, "add", "account/1", "5", "--create")
	path := writeImportFile(t, "account,balance\naccount/1,1000\naccount/2,70\naccount/3,9\n")
	overwrite, recreate := buildImportArguments(t, path, "--overwrite"), buildImportArguments(t, path, "--recreate-deleted")
	sorted := buildImportArguments(t, writeImportFile(t, "value;key\n9;account/3\n70;account/2\n1000;account/1\n"), "--overwrite")
	runCommand(t, exitSuccess, overwrite...)
	runCommand(t, exitSuccess, overwrite...)
	runCommand(t, exitSuccess, "delete", "account/2", "--overwrite")
	runCommand(t, exitSuccess, recreate...)
	runCommand(t, exitSuccess, "delete", "account/2", "--overwrite")
	runCommand(t, exitSuccess, "add", "account/1", "-400")

	checkRepeats := func() {
		for _, arguments := range [][]string{overwrite, sorted, recreate, append(recreate, "--overwrite")} {
			if result := runJSONCommand[importResult](t, exitRejected, arguments...); result.WrittenCount != 0 || result.ConflictCount != 1 || result.DeletedCount != 1 {
				t.Errorf("%q returned %+v, expected one conflict, one deleted key and no write", arguments, result)
			}
		}
		expectValue(t, "account/1", "600")
		runCommand(t, exitRejected, "get", "account/2")
	}
	checkRepeats()
	moveByRestore(t, cluster)
	checkRepeats()

	runCommand(t, exitSuccess, append(recreate, "--overwrite", "--new-run")...)
	expectValue(t, "account/1", "1000")
	expectValue(t, "account/2", "70")
	runCommand(t, exitSuccess, buildImportArguments(t, writeImportFile(t, "account,balance\naccount/1,8\n"), "--overwrite")...)
	expectValue(t, "account/1", "8")
}

func TestImportCreatesNoKeyThatMayHaveBeenDeleted(t *testing.T) {
	buildImport := func(key string, flags ...string) []string {
		return buildImportArguments(t, writeImportFile(t, "account,balance\n"+key+",1000\n"), flags...)
	}
	cluster := startTestCluster(t, 5)
	runCommand(t, exitSuccess, buildImport("imported/1")...)
	runCommand(t, exitSuccess, "delete", "imported/1", "--overwrite")
	cluster = moveByRestore(t, cluster)
	runCommand(t, exitSuccess, buildImport("new/1")...)

	runCommand(t, exitSuccess, "add", "spent/1", "1000", "--create")
	runCommand(t, exitSuccess, "delete", "spent/1", "--overwrite")
	checkRefusal := func() {
		for _, arguments := range [][]string{buildImport("spent/1"), buildImport("spent/1", "--overwrite")} {
			requireSubstring(t, runCommand(t, exitRejected, arguments...).stderr, "pass --create-absent\n  line 2: \"spent/1\"")
		}
		runCommand(t, exitRejected, "get", "spent/1")
	}
	checkRefusal()
	moveByRestore(t, cluster)
	checkRefusal()

	requireSubstring(t, runCommand(t, exitRejected, buildImport("imported/1", "--create-absent")...).stderr, "1 keys were deleted")
	runCommand(t, exitSuccess, buildImport("spent/1", "--create-absent")...)
	expectValue(t, "spent/1", "1000")
}

func TestRepeatOfInterruptedImportCreatesNoDeletedKey(t *testing.T) {
	cluster := startTestCluster(t, 5)
	runCommand(t, exitSuccess, "add", "account/1", "1000", "--create")
	arguments := buildImportArguments(t, writeImportFile(t, "account,balance\naccount/1,1000\naccount/2,70\n"), "--create-absent")
	// The first run is interrupted before its first row.
	var digest bulk.RowDigest
	digest.AddRow([]byte("account/1"), []byte("1000"))
	digest.AddRow([]byte("account/2"), []byte("70"))
	_, err := connectBulkCluster(t, cluster).BeginImport(t.Context(), digest, bulk.ImportOptions{CreateAbsent: true})
	failOnError(t, err)
	runCommand(t, exitSuccess, "delete", "account/1", "--overwrite")

	checkRepeat := func() {
		if result := runJSONCommand[importResult](t, exitRejected, arguments...); result.DeletedCount != 1 || result.AbsentCount != 0 {
			t.Errorf("the repeat returned %+v, expected one deleted key and no absent one", result)
		}
		runCommand(t, exitRejected, "get", "account/1")
		expectValue(t, "account/2", "70")
	}
	checkRepeat()
	checkRepeat()

	// The finished run makes no deletion leave a tombstone.
	runCommand(t, exitSuccess, "add", "session/1", "1", "--create")
	runCommand(t, exitSuccess, "delete", "session/1", "--overwrite")
	runCommand(t, exitSuccess, buildImportArguments(t, writeImportFile(t, "account,balance\nsession/1,1\n"), "--create-absent")...)
}

func TestImportRecreatesNoKeyDeletedDuringItsRun(t *testing.T) {
	cluster := connectBulkCluster(t, startTestCluster(t, 5))
	path := writeImportFile(t, "account,balance\naccount/1,1000\naccount/2,70\n")
	runCommand(t, exitSuccess, buildImportArguments(t, path)...)
	runCommand(t, exitSuccess, "delete", "account/2", "--overwrite")
	var digest bulk.RowDigest
	digest.AddRow([]byte("account/1"), []byte("1000"))
	digest.AddRow([]byte("account/2"), []byte("70"))
	plan, err := cluster.BeginImport(t.Context(), digest, bulk.ImportOptions{RecreateDeleted: true})
	failOnError(t, err)
	runCommand(t, exitSuccess, "delete", "account/1", "--overwrite")

	// The first run reaches this row only now, and is then interrupted.
	row := command.Command{Kind: command.Import, Key: []byte("account/1"), Value: []byte("1000"), RequestID: cluster.NewRequestID()}
	shard := cluster.Router.GetMap().FindShard(command.HashKey(row.Key))
	row.Import = plan[shard-1]
	result, err := cluster.Router.DoOnShard(t.Context(), shard, &row)
	if err != nil || result.Reason != command.ReasonDeleted {
		t.Errorf("the row gave %+v, error %v; expected the key to stay deleted", result, err)
	}
	runCommand(t, exitRejected, buildImportArguments(t, path, "--recreate-deleted")...)
	runCommand(t, exitRejected, "get", "account/1")
	expectValue(t, "account/2", "70")
}

func TestOverwriteNeedsNewRunOnceRunsAreForgotten(t *testing.T) {
	cluster := connectBulkCluster(t, startTestCluster(t, 5))
	overwrite := buildImportArguments(t, writeImportFile(t, "account,balance\naccount/1,1000\n"), "--overwrite")
	runCommand(t, exitSuccess, overwrite...)
	runCommand(t, exitSuccess, "add", "account/1", "-400")
	var group errgroup.Group
	group.SetLimit(256)
	for id := range command.ImportRunID(command.MaxImportRuns) {
		group.Go(func() error {
			return cluster.RetryCall(t.Context(), func() error {
				begin := command.BeginImportArguments{RunID: id}.BuildCommand()
				_, err := cluster.Router.DoOnShard(t.Context(), cluster.Router.FindShard([]byte("account/1")), &begin)
				return err
			})
		})
	}
	failOnError(t, group.Wait())
	requireSubstring(t, runCommand(t, exitFailedPrecondition, overwrite...).stderr, "--new-run")
	expectValue(t, "account/1", "600")
	runCommand(t, exitSuccess, append(overwrite, "--new-run")...)
	expectValue(t, "account/1", "1000")
}
