package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func TestFenceFromFastClockWaitsForItsTime(t *testing.T) {
	t.Parallel()
	const lead = 5 * time.Second
	c := startEmptyCluster(t)
	c.ExpectStatus(c.Submit(1, buildRestoreStep(command.RestoreBegin)), command.StatusOK)
	fence := command.FenceArguments{HorizonMs: c.getUnixMs() + lead.Milliseconds()}.BuildCommand()
	c.ExpectStatus(c.Submit(1, fence), command.StatusUnavailable)
	c.Advance(lead)
	c.ExpectStatus(c.Submit(1, fence), command.StatusOK)
	c.ExpectStatus(c.Submit(1, buildRestoreStep(command.RestoreFinish)), command.StatusOK)
	c.ExpectStatus(c.Submit(1, c.BuildPut("new")), command.StatusOK)
}

func TestSlowLeaderAcceptsFenceWithCorrectTime(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t)
	c.nodes[1].clockErrorMs, c.nodes[2].clockErrorMs = -clockJump.Milliseconds(), -clockJump.Milliseconds()
	c.crash(4, 5)
	c.Advance(3 * time.Second)
	c.ExpectStatus(c.Submit(1, buildRestoreStep(command.RestoreBegin)), command.StatusOK)
	c.ExpectStatus(c.Submit(1, command.FenceArguments{HorizonMs: c.getUnixMs() - 100}.BuildCommand()), command.StatusOK)
}
