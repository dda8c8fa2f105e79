package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// A write that enters the log becomes unknown if its leader loses the quorum.
func TestRefusalsOfRestoreDoNotEnterTheLog(t *testing.T) {
	t.Parallel()
	c := createCluster(t)
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	old := c.BuildPut("old")
	expectRefusal := func(write command.Command, expected command.Status) {
		t.Helper()
		c.Partition(1)
		c.ExpectStatus(c.Submit(1, write), expected)
		c.Heal()
	}
	c.ExpectStatus(c.Submit(1, command.RestoreArguments{Step: command.RestoreBegin, BackupID: 1}.BuildCommand()), command.StatusOK)
	expectRefusal(c.BuildPut("new"), command.StatusUnavailable)
	c.ExpectStatus(c.Submit(1, command.FenceArguments{HorizonMs: c.getUnixMs()}.BuildCommand()), command.StatusOK)
	c.ExpectStatus(c.Submit(1, command.RestoreArguments{Step: command.RestoreFinish, BackupID: 1}.BuildCommand()), command.StatusOK)
	expectRefusal(old, command.StatusExpired)
	c.Put(1, "new")
}

func TestFollowerServesReadsOnceTheRestoreIsAcknowledged(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t)
	c.ExpectStatus(c.Submit(1, buildRestoreStep(command.RestoreBegin)), command.StatusOK)
	c.Advance(settleDelay)
	c.ExpectStatus(c.Submit(1, buildRestoreStep(command.RestoreFinish)), command.StatusOK)
	// The followers have the entry, and have not heard that it is committed.
	c.Partition(1)
	read := c.Submit(2, scripted.BuildGet())
	c.Advance(20 * time.Millisecond)
	c.Heal()
	c.ExpectStatus(read, command.StatusNotFound)
}
