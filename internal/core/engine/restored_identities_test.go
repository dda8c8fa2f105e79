package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
)

func startRestoringCluster(t *testing.T) *cluster {
	c := startEmptyCluster(t)
	c.ExpectStatus(c.Submit(1, buildRestoreStep(command.RestoreBegin)), command.StatusOK)
	return c
}

// The horizons of a backup can cover the present time, from which the restore takes its own request IDs.
func TestLeaderAdmitsRestoredKeyWithExpiredRequestID(t *testing.T) {
	t.Parallel()
	c := startRestoringCluster(t)
	row := command.Command{
		Kind: command.Import, Key: []byte("key"), Value: []byte("1"), Import: command.ImportArguments{BackupID: 1, Create: true},
		RequestID: command.BuildRequestID(c.getUnixMs()-1, 0, 1).ConvertFor(protocol.Version5),
	}
	c.ExpectStatus(c.Submit(1, command.FenceArguments{HorizonMs: c.getUnixMs()}.BuildCommand()), command.StatusOK)
	c.ExpectStatus(c.Submit(1, row), command.StatusOK)
	c.expectEqualReplicas()
}

// The steps are those of `restore --ignore-future-request-ids` in commit ef65440.
func TestLeaderRefusesRestoreThatIgnoresRequestIDs(t *testing.T) {
	t.Parallel()
	c := startRestoringCluster(t)
	for _, step := range []command.RestoreStep{command.RestoreHorizons, command.RestoreRequestHorizon} {
		ignoring := command.RestoreArguments{Step: step, BackupID: 1, HorizonMs: c.getUnixMs() + time.Hour.Milliseconds()}
		c.ExpectStatus(c.Submit(1, ignoring.BuildCommand()), command.StatusInvalid)
	}
	c.ExpectStatus(c.Submit(1, buildRestoreStep(command.RestoreFinish)), command.StatusOK)
}

func TestRaiseKeepsHorizonOfForgottenKeys(t *testing.T) {
	t.Parallel()
	c := createCluster(t)
	c.clusterMap.ProtocolVersion = protocol.Version4
	c.clusterMap.IdempotencyRetention = 4 * time.Second
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	write := c.BuildPut("value")
	if err := write.SetIdempotencyKey("forgotten"); err != nil {
		t.Fatal(err)
	}
	firstSentMs := c.getUnixMs()
	c.ExpectStatus(c.Submit(1, write), command.StatusOK)
	c.Advance(3 * c.clusterMap.IdempotencyRetention)
	if count := c.getStatus(1).Store.Payments.IdempotencyCount; count != 0 {
		t.Fatalf("the shard has %d idempotency keys, expected 0", count)
	}
	c.sendLatestVersion(allNodes...)
	write.FirstSentMs = firstSentMs
	c.ExpectStatus(c.Submit(1, write), command.StatusExpired)
	c.expectEqualReplicas()
}
