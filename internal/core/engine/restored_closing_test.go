package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

// Every request ID is below the horizon, so a leader cannot tell a lost hold from one that its successor has opened.
func TestDeposedLeaderOfRestoredShardRefusesNoClosing(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t)
	for _, step := range []command.Command{buildRestoreStep(command.RestoreBegin), command.FenceArguments{HorizonMs: c.getUnixMs()}.BuildCommand(), buildRestoreStep(command.RestoreFinish)} {
		c.ExpectStatus(c.Submit(1, step), command.StatusOK)
	}
	c.ExpectStatus(c.Submit(1, c.BuildPut("100")), command.StatusOK)
	closing := c.BuildWrite(command.Void)
	c.ExpectStatus(c.Submit(1, closing), command.StatusExpired)
	c.Partition(1)
	if result := c.WaitForResult(c.Submit(1, closing)); result.Status != command.StatusUnknown && result.Status != command.StatusUnavailable {
		t.Fatalf("a leader without a quorum answered %+v, expected unknown or unavailable", result)
	}
}
