package test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
)

// buildFastClockDeposit returns a deposit of 100 whose request ID is ahead by lead.
func buildFastClockDeposit(lead time.Duration) client.AddRequest {
	requestID := command.BuildRequestID(time.Now().Add(lead).UnixMilli(), 0, 1)
	return client.AddRequest{Key: "account/1", Delta: 100, Create: true, RequestID: client.RequestID(requestID)}
}

// depositFromFastClock applies a buildFastClockDeposit, and returns it.
func (c *testCluster) depositFromFastClock(lead time.Duration) client.AddRequest {
	deposit := buildFastClockDeposit(lead)
	_, err := c.openClient().Add(c.t.Context(), deposit)
	requireNoError(c.t, err)
	return deposit
}

func expectNewBalance(t *testing.T, kv *client.Client, add client.AddRequest, expected int64) {
	t.Helper()
	result, err := kv.Add(t.Context(), add)
	if err != nil || !result.Applied || result.Balance != expected {
		t.Errorf("%+v returned %+v, %v; expected the balance %d", add, result, err, expected)
	}
}

func TestRestoreOfReleasedBackupRefusesResendAndAppliesNewWrites(t *testing.T) {
	old := startClusterOf(t, refusedRelease, 5, 5)
	deposit := buildFastClockDeposit(9 * time.Minute)
	if output, exitCode := old.runReleasedCommand("add", deposit.Key, "100", "--create", "--request-id", deposit.RequestID.String(), "--endpoints", old.Endpoints[0]); exitCode != 0 {
		t.Fatalf("the deposit has the exit code %d: %s", exitCode, output)
	}
	directory := filepath.Join(old.directory, "backup")
	output, exitCode := old.runReleasedCommand("backup", directory, "--endpoints", old.Endpoints[0])
	if exitCode != 0 {
		t.Fatalf("the backup has the exit code %d: %s", exitCode, output)
	}

	old.Config.BinaryPath = binaryPath
	restored := old.startRestoreTarget(old.Nodes...)
	output, exitCode = restored.runBinary("restore", directory, "--endpoints", restored.Endpoints[0])
	if exitCode != 0 || !strings.Contains(output, "refuses every UUIDv7 until") {
		t.Fatalf("the restore has the exit code %d and printed %q, expected 0 and a note on UUIDv7", exitCode, output)
	}
	kv := restored.openClient()
	if _, err := kv.Add(t.Context(), deposit); !errors.Is(err, client.ErrFailedPrecondition) {
		t.Errorf("the resend returned %v, expected %v", err, client.ErrFailedPrecondition)
	}
	expectNewBalance(t, kv, client.AddRequest{Key: deposit.Key, Delta: 1}, 101)
	requireNoError(t, restored.runCommand("add", deposit.Key, "1"))
	expectNewBalance(t, kv, client.AddRequest{Key: deposit.Key, Delta: 1, RequestID: kv.NewRequestID()}, 103)
}

// Only protocol version 6 marks the outcome of a hold. The previous release would take the mark for the reason of a rejection.
func TestReleasedClusterAnswersRestoredHoldAsApplied(t *testing.T) {
	c := startClusterWithoutHistory(t, "--max-protocol-version", "5")
	releasedPath := c.getReleasedBuild().binaryPath
	deposit := c.depositFromFastClock(9 * time.Minute)
	hold := client.TransferRequest{From: deposit.Key, To: "shop", Amount: 1, HoldTimeout: time.Hour}
	hold.RequestID = client.RequestID(command.BuildRequestID(time.Now().Add(9*time.Minute).UnixMilli(), 0, 2))
	_, err := c.openClient().Hold(t.Context(), hold)
	requireNoError(t, err)
	directory := filepath.Join(c.directory, "backup")
	if output, exitCode := c.runExecutable(releasedPath, "backup", directory, "--endpoints", c.Endpoints[0]); exitCode != 0 {
		t.Fatalf("the backup has the exit code %d: %s", exitCode, output)
	}

	c.Config.BinaryPath = releasedPath
	restored := c.startRestoreTarget(c.Nodes...)
	if output, exitCode := restored.runExecutable(releasedPath, "restore", directory, "--accept-shorter-retention", "--endpoints", restored.Endpoints[0]); exitCode != 0 {
		t.Fatalf("the restore has the exit code %d: %s", exitCode, output)
	}
	if result, err := restored.openClient().Hold(t.Context(), hold); err != nil || !result.Applied {
		t.Errorf("the resend returned %+v, %v; expected its first outcome", result, err)
	}
}
