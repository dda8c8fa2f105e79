package test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
)

func TestImportRecreatesNoKeyThatWasDeletedBeforeVersion6(t *testing.T) {
	c := startReleasedCluster(t, 5, 5)
	path, backupDirectory := filepath.Join(c.directory, "accounts.csv"), filepath.Join(c.directory, "backup")
	requireNoError(t, os.WriteFile(path, []byte("account,balance\nspent/1,1000\n"), 0o600))
	importArguments := []string{"import", path, "--expect-rows=1", "--expect-sum=1000"}
	expectRefusal := func(target *testCluster, executable string, expectedExitCode int, expected string, flags ...string) {
		t.Helper()
		endpoints := "--endpoints=" + strings.Join(target.Endpoints, ",")
		output, exitCode := target.runExecutable(executable, slices.Concat(importArguments, flags, []string{endpoints})...)
		if exitCode != expectedExitCode || !strings.Contains(output, expected) {
			t.Errorf("the import with %q exited with %d, expected %d and %q: %s", flags, exitCode, expectedExitCode, expected, output)
		}
		if output, exitCode := target.runBinary("get", "spent/1", endpoints); exitCode != 3 {
			t.Fatalf("after the import with %q, get exited with %d, expected a missing key: %s", flags, exitCode, output)
		}
	}
	requireNoError(t, c.runCommand("add", "spent/1", "1000", "--create"))
	requireNoError(t, c.runCommand("delete", "spent/1", "--overwrite"))
	expectRefusal(c.testCluster, binaryPath, 3, "pass --create-absent")
	expectRefusal(c.testCluster, binaryPath, 6, "pass --new-run", "--create-absent")
	expectRefusal(c.testCluster, binaryPath, 6, "pass --new-run", "--overwrite", "--create-absent")
	expectRefusal(c.testCluster, binaryPath, 6, "has no accounts", "--asset", "USD", "--create-absent", "--new-run")
	requireNoError(t, c.runCommand("backup", backupDirectory))

	newPath := filepath.Join(c.directory, "new.csv")
	requireNoError(t, os.WriteFile(newPath, []byte("account,balance\nnew/1,5\n"), 0o600))
	requireNoError(t, c.runCommand("import", newPath, "--expect-rows=1", "--expect-sum=5", "--overwrite", "--create-absent", "--new-run"))

	c.restartWith(binaryPath, c.Nodes...)
	c.waitForProtocolVersion(protocol.Latest, c.Nodes...)
	expectRefusal(c.testCluster, binaryPath, 3, "pass --create-absent")
	expectRefusal(c.testCluster, c.releasedPath, 3, "pass --create-absent")
	requireNoError(t, c.CompareDigests(t.Context()))

	restored := c.startRestoreTarget(c.Nodes...)
	requireNoError(t, restored.runCommand("restore", backupDirectory))
	expectRefusal(restored, binaryPath, 3, "pass --create-absent")
	requireNoError(t, restored.runCommand(append(importArguments, "--create-absent")...))
}
