package test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/client"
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
	c := startClusterWithoutHistory(t)
	ctx, store := t.Context(), c.openClient()
	getPath := func(name string) string { return filepath.Join(c.directory, name) }
	deposit := client.AddRequest{Key: "payer", Delta: 100, Create: true, IdempotencyKey: "deposit", FirstSentAt: time.Now()}
	_, err := store.Add(ctx, deposit)
	requireNoError(t, err)
	requireNoError(t, c.runCommand("add", "payee", "0", "--create"))
	c.expectReleasedCommand("", "export")

	hold := client.TransferRequest{From: "payer", To: "payee", Amount: 1, HoldTimeout: time.Hour, RequestID: store.NewRequestID()}
	_, err = store.Hold(ctx, hold)
	requireNoError(t, err)
	c.expectReleasedCommand("money that is held", "export")
	c.expectReleasedCommand("", "export", "--prefix", "payee")
	c.expectReleasedCommand("", "backup", getPath("backup"))

	_, err = store.Hold(ctx, client.TransferRequest{From: "payer", To: "payee", Amount: 2, HoldTimeout: time.Hour, IdempotencyKey: "dated", FirstSentAt: time.Now()})
	requireNoError(t, err)
	c.expectReleasedCommand("first_sent_at of open holds", "backup", getPath("refused"))

	restored := c.startRestoreTarget(c.Nodes...)
	restored.expectReleasedCommand("would admit a Capture", "restore", getPath("backup"))
	requireNoError(t, restored.runCommand("restore", getPath("backup")))
	store = restored.openClient()
	expectNewBalance(t, store, deposit, 100) // its first outcome: the balance is 99
	captured, err := store.Capture(ctx, client.CaptureRequest{From: "payer", RequestID: hold.RequestID, CaptureAll: true})
	if err != nil || !captured.Applied {
		t.Errorf("the Capture returned %+v, error %v", captured, err)
	}
	restored.expectReleasedCommand("history of changes", "backup", getPath("refused"))
}

func TestReleasedCommandsOmitNoAccount(t *testing.T) {
	c := startClusterWithoutHistory(t)
	requireNoError(t, c.runCommand("account", "create", "alice", "--asset", "USD"))
	c.expectReleasedCommand("would lack the accounts", "export")
	c.expectReleasedCommand("would lack the accounts", "backup", filepath.Join(c.directory, "refused"))
	c.expectReleasedCommand("rejected", "put", "alice", "5", "--overwrite")
	c.expectReleasedCommand("", "get", "alice")
}
