package kv_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// These are the entries of a restore below protocol version 4.
func TestFenceDatesRestoreWithoutHorizons(t *testing.T) {
	const restoredAtMs = kvtest.StartMs
	c := kvtest.NewLegacyCluster(t, 1, nil)
	c.ExpectOutcome(command.RestoreArguments{Step: command.RestoreBegin, BackupID: 1}.BuildCommand(), "applied")
	c.ExpectOutcome(command.FenceArguments{HorizonMs: restoredAtMs, VersionFloor: restoredAtMs * 1000}.BuildCommand(), "applied")
	c.ExpectOutcome(command.RestoreArguments{Step: command.RestoreFinish, BackupID: 1}.BuildCommand(), "applied")
	c.ReloadShard(0)
	const appliedIndex = 10
	if restoredByMs, found := c.Shards[0].FindUndatedRestore(appliedIndex); !found || restoredByMs != restoredAtMs+1 {
		t.Fatalf("FindUndatedRestore returned %d and %t, expected %d and true", restoredByMs, found, int64(restoredAtMs+1))
	}
}
