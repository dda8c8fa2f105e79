package test

import (
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// expectReleasedCommand runs a command of the previous release. It must fail with cause, or succeed if that is empty.
func (c *testCluster) expectReleasedCommand(cause string, arguments ...string) {
	c.t.Helper()
	output, exitCode := c.runExecutable(c.getReleasedBuild().binaryPath, append(arguments, "--endpoints", c.Endpoints[0])...)
	if (exitCode == 0) != (cause == "") || !strings.Contains(output, cause) {
		c.t.Fatalf("the released %q exited with %d and printed %q, expected the cause %q", arguments, exitCode, output, cause)
	}
}

func TestReleasedCommandsAreRefusedOnlyWhereTheirResultIsWrong(t *testing.T) {
	c := startCluster(t, 5, 5)
	path := filepath.Join(c.directory, "accounts.csv")
	requireNoError(t, os.WriteFile(path, []byte("key,balance\npayer,100\npayee,0\nfees,0\n"), 0o600))
	for _, flag := range []string{"--create-absent", "--recreate-deleted"} {
		c.expectReleasedCommand("could create a key that a client has deleted", "import", path, "--expect-rows=3", "--expect-sum=100", flag)
	}
	c.expectReleasedCommand("", "import", path, "--expect-rows=3", "--expect-sum=100", "--overwrite")
	c.expectReleasedCommand("", "hold", "payer", "payee", "1", "--hold-timeout=1h", "--idempotency-key=order")
	c.expectReleasedCommand("", "export")
	c.expectReleasedCommand("would lack or mislabel", "backup", filepath.Join(c.directory, "refused"))

	requireNoError(t, c.runCommand("transfer", "payer", "payee", "5", "payer", "fees", "2", "--idempotency-key=checkout"))
	requireNoError(t, c.runCommand("account", "create", "alice", "--asset", "USD"))
	c.expectReleasedCommand("would lack the accounts", "export")
	c.expectReleasedCommand("rejected", "put", "alice", "5", "--overwrite")
	c.expectReleasedCommand("", "get", "alice")
	c.expectReleasedCommand("", "lookup", "payer", "--idempotency-key=checkout")
	output, exitCode := c.runExecutable(c.getReleasedBuild().binaryPath, "history", "payer", "--json", "--endpoints", c.Endpoints[0])
	if exitCode != 0 || !strings.Contains(output, "checkout") || !strings.Contains(output, "-7") {
		t.Errorf("the released history exited with %d and printed %q, expected the payment with two legs", exitCode, output)
	}
}

func TestReleasedClientGetsNoUnknownLookupState(t *testing.T) {
	c := startCluster(t, 5, 5)
	for _, key := range []string{"payer", "payee"} {
		requireNoError(t, c.runCommand("add", key, "100", "--create"))
	}
	requireNoError(t, c.runCommand("hold", "payer", "payee", "10", "--hold-timeout=1h", "--idempotency-key=order"))
	requireNoError(t, c.runCommand("put", "payer", strconv.Itoa(math.MaxInt64), "--overwrite"))
	requireNoError(t, c.runCommand("void", "payer", "--idempotency-key=order"))
	c.waitForOutput("refund_deferred", "lookup", "payer", "--idempotency-key=order")

	// The command retries until its timeout, and its last attempt can end without an answer. So only the exit code is certain.
	const exitUnavailable = 4
	output, exitCode := c.runExecutable(c.getReleasedBuild().binaryPath, "lookup", "payer", "--idempotency-key=order", "--timeout=2s", "--endpoints", c.Endpoints[0])
	if exitCode != exitUnavailable {
		t.Errorf("the released lookup exited with %d and printed %q, expected exit code %d", exitCode, output, exitUnavailable)
	}
}

func TestReleasedRestoreIsRefusedAtVersion6(t *testing.T) {
	old := startReleasedCluster(t, 5, 5)
	requireNoError(t, old.runCommand("add", "payer", "100", "--create"))
	directory := filepath.Join(old.directory, "backup")
	old.expectReleasedCommand("", "backup", directory)

	old.Config.BinaryPath = binaryPath
	restored := old.startRestoreTarget(old.Nodes...)
	restored.expectReleasedCommand("could let a resend apply twice", "restore", directory)
	requireNoError(t, restored.runCommand("restore", directory))
	requireNoError(t, checkBalance(t.Context(), restored.openClient(), "payer", 100))
}

func TestRestoreIntoReleasedClusterNeedsItsFlag(t *testing.T) {
	old := startReleasedCluster(t, 5, 5)
	requireNoError(t, old.runCommand("add", "payer", "100", "--create"))
	directory := filepath.Join(old.directory, "backup")
	requireNoError(t, old.runCommand("backup", directory))

	restored := old.startRestoreTarget(old.Nodes...)
	output, exitCode := restored.runBinary("restore", directory, "--endpoints", restored.Endpoints[0])
	if exitCode == 0 || !strings.Contains(output, "--accept-older-protocol") {
		t.Fatalf("the restore exited with %d and printed %q, expected a refusal that names the flag", exitCode, output)
	}
	requireNoError(t, restored.runCommand("restore", directory, "--accept-older-protocol"))
	requireNoError(t, checkBalance(t.Context(), restored.openClient(), "payer", 100))
}
