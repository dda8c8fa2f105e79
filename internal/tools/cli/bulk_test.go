package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/tools/backup"
	"bunting.example/wqkv/internal/tools/bulk"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/importfile"
)

const bulkRowCount = 20000

func failOnError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeImportFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input.csv")
	failOnError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// buildImportArguments returns the command line that imports the file at path, with the file's own control totals.
func buildImportArguments(t *testing.T, path string, flags ...string) []string {
	t.Helper()
	arguments := append([]string{"import", path}, flags...)
	summary := runJSONCommand[importfile.FileSummary](t, exitSuccess, append(arguments, "--dry-run")...)
	return append(arguments, "--expect-rows", fmt.Sprint(summary.RowCount), "--expect-sum", summary.Sum)
}

func generateBalancesCSV() string {
	var content strings.Builder
	content.WriteString("key,value\n")
	for index := range bulkRowCount {
		fmt.Fprintf(&content, "account/%d,%d\n", index, 9223372036854775807-int64(index))
	}
	return content.String()
}

func connectBulkCluster(t *testing.T, cluster *devcluster.Cluster) bulk.Cluster {
	t.Helper()
	connection := router.New(router.Config{Endpoints: cluster.ListEndpoints()})
	t.Cleanup(connection.Close)
	_, err := connection.LoadMap(t.Context())
	failOnError(t, err)
	return bulk.Cluster{Router: connection, RetryTimeout: time.Minute}
}

func expectPrivateFile(t *testing.T, path string) {
	t.Helper()
	info, err := os.Stat(path)
	failOnError(t, err)
	if info.Mode().Perm()&0o077 != 0 {
		t.Errorf("%s has mode %v, expected access by the owner only", path, info.Mode())
	}
}

func TestImportAndExport(t *testing.T) {
	cluster := startTestCluster(t, 6)
	content := generateBalancesCSV()
	path := writeImportFile(t, content)

	output := runCommand(t, exitUsage, "import", writeImportFile(t, content+"last,1.23E+18\n"))
	requireSubstring(t, output.stderr, fmt.Sprintf("line %d: ", bulkRowCount+2))
	if rows := runCommand(t, exitSuccess, "export", "--format=jsonl").stdout; rows != "" {
		t.Fatalf("a file with a bad row wrote %.100q", rows)
	}

	// The first run is canceled halfway. The rerun loses a node.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	source := importfile.Source{File: io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))), Options: importfile.ReadOptions{Format: importfile.FormatCSV}}
	source.Progress = func(phase string, fraction float64) {
		if phase == "importing" && fraction > 0.5 {
			cancel()
		}
	}
	_, err := source.ValidateRows(ctx)
	failOnError(t, err)
	target := connectBulkCluster(t, cluster)
	first, err := source.ImportRows(ctx, target, bulk.WriteOptions{Plan: target.BuildUniformPlan(command.ImportArguments{}), MaxInFlight: 1000})
	if !errors.Is(err, context.Canceled) || first.WrittenCount == 0 || first.WrittenCount == bulkRowCount {
		t.Fatalf("the interrupted import returned %+v and %v, expected a part of the rows", first, err)
	}
	failOnError(t, cluster.SignalNode("n2", syscall.SIGKILL))
	if rerun := runJSONCommand[importResult](t, exitSuccess, buildImportArguments(t, path)...); rerun.UnchangedCount < first.WrittenCount || rerun.WrittenCount+rerun.UnchangedCount != bulkRowCount {
		t.Fatalf("the rerun returned %+v after %+v, expected it to write the rest", rerun, first)
	}

	runCommand(t, exitSuccess, "add", "account/7", "-1")
	requireSubstring(t, runCommand(t, exitRejected, buildImportArguments(t, path)...).stderr, `line 9: "account/7"`)
	requireSubstring(t, runCommand(t, exitSuccess, "get", "account/7").stdout, "9223372036854775799")

	// No later import brings back an account that was spent and deleted, whichever file names it.
	runCommand(t, exitSuccess, "delete", "account/7", "--overwrite")
	editedPath := writeImportFile(t, "key,value\naccount/7,5\n")
	for _, arguments := range [][]string{buildImportArguments(t, path), buildImportArguments(t, editedPath, "--overwrite")} {
		requireSubstring(t, runCommand(t, exitRejected, arguments...).stderr, "1 keys were deleted")
		runCommand(t, exitRejected, "get", "account/7")
	}
	runCommand(t, exitSuccess, buildImportArguments(t, editedPath, "--recreate-deleted")...)

	// An export restores a binary value and a formula-like key, but only with --overwrite.
	runCommand(t, exitSuccess, buildImportArguments(t, writeImportFile(t, "key,value,escaped\n'=1+1,'%00%FF%0D%0A,both\n"), "--allow-text")...)
	for _, name := range []string{"out.csv", "out.jsonl"} {
		exportPath := filepath.Join(t.TempDir(), name)
		if result := runJSONCommand[backup.ExportSummary](t, exitSuccess, "export", exportPath); result.RowCount != bulkRowCount+1 {
			t.Errorf("%s has %d rows, expected %d", name, result.RowCount, bulkRowCount+1)
		}
		expectPrivateFile(t, exportPath)
		requireSubstring(t, runCommand(t, exitFailure, "export", exportPath).stderr, "--overwrite")
		runCommand(t, exitSuccess, "put", "=1+1", "changed", "--overwrite")
		if result := runJSONCommand[importResult](t, exitRejected, "import", exportPath); result.UnchangedCount != bulkRowCount || result.ConflictCount != 1 {
			t.Errorf("the import of %s returned %+v, expected one conflict", name, result)
		}
		runCommand(t, exitSuccess, "import", exportPath, "--overwrite", "--new-run")
		if value := runCommand(t, exitSuccess, "get", "=1+1", "--raw").stdout; value != "\x00\xff\r\n" {
			t.Errorf("the value from %s is %q, expected the exported bytes", name, value)
		}
	}
}

func TestImportRetriesUnderOverload(t *testing.T) {
	cluster := startTestCluster(t, 5)
	connection := connectBulkCluster(t, cluster)
	// This router answers resource_exhausted beyond 64 operations, an eighth of the window.
	limited := router.New(router.Config{GetMap: connection.Router.GetMap, MaxInFlight: 64})
	defer limited.Close()
	const rowCount = 1000
	writeRows := func(target bulk.Cluster) (bulk.WriteSummary, error) {
		return target.WriteRecords(t.Context(), bulk.WriteOptions{Plan: target.BuildUniformPlan(command.ImportArguments{}), MaxInFlight: 512}, func(write func(bulk.Record) error) (err error) {
			for index := 0; index < rowCount && err == nil; index++ {
				err = write(bulk.Record{Key: fmt.Append(nil, index), Value: []byte("1")})
			}
			return err
		})
	}
	if summary, err := writeRows(bulk.Cluster{Router: limited, RetryTimeout: time.Minute}); err != nil || summary.WrittenCount != rowCount || summary.RetryCount == 0 {
		t.Errorf("the import returned %+v and %v, expected %d rows written with retries", summary, err, rowCount)
	}

	// Without a quorum, import, export and backup fail and leave no file.
	for _, id := range []string{"n3", "n4", "n5"} {
		failOnError(t, cluster.SignalNode(id, syscall.SIGKILL))
	}
	directory := t.TempDir()
	for _, arguments := range [][]string{buildImportArguments(t, writeImportFile(t, "key,value\na,1\n")), {"export", directory + "/out.csv"}, {"backup", directory}} {
		if Run(t.Context(), append(arguments, "--timeout=500ms", "--retry-timeout=100ms"), nil, io.Discard, io.Discard) == exitSuccess {
			t.Errorf("%s succeeded without a quorum", arguments[0])
		}
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the output directory has %v with error %v, expected no file", entries, err)
	}
}

func TestImportOfADirectoryNamesRestore(t *testing.T) {
	requireSubstring(t, runCommand(t, exitUsage, "import", t.TempDir(), "--dry-run").stderr, "wqkv restore")
}
