package engine_test

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func buildRestoreStep(step command.RestoreStep) command.Command {
	return command.RestoreArguments{Step: step, BackupID: 1, RetentionMs: time.Hour.Milliseconds()}.BuildCommand()
}

func startEmptyCluster(t *testing.T) *cluster {
	c := createCluster(t)
	c.sendMap(allNodes...)
	c.waitForRecovery(allNodes...)
	return c
}

func TestLeaderRefusesFenceOutsideRestore(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t)
	write, fence := c.BuildPut("new"), command.FenceArguments{HorizonMs: c.getUnixMs() + time.Minute.Milliseconds()}.BuildCommand()
	c.ExpectStatus(c.Submit(1, fence), command.StatusInvalid)
	c.ExpectStatus(c.Submit(1, buildRestoreStep(command.RestoreBegin)), command.StatusOK)
	// The fence arrives while the end of the restore is logged and not applied.
	finish, lateFence := c.Submit(1, buildRestoreStep(command.RestoreFinish)), c.Submit(1, fence)
	c.ExpectStatus(finish, command.StatusOK)
	c.ExpectStatus(lateFence, command.StatusInvalid)
	c.ExpectStatus(c.Submit(1, write), command.StatusOK)
	c.ExpectStatus(c.Submit(1, fence), command.StatusInvalid)
	c.ExpectStatus(c.Submit(1, write), command.StatusOK)
}

func TestLeaderRefusesRestoreAfterCanceledRequestID(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t)
	expectRefusal := func(step command.RestoreStep) {
		t.Helper()
		if phase := c.ExpectStatus(c.Submit(1, buildRestoreStep(step)), command.StatusOK).RestorePhase; phase != command.PhaseOtherOutcomes {
			t.Fatalf("step %d found phase %d, expected %d", step, phase, command.PhaseOtherOutcomes)
		}
	}
	// The cancellation is logged and not applied when the restore begins. It expires a few seconds later.
	oldID := command.BuildRequestID(c.getUnixMs()-(c.clusterMap.RequestRetention-time.Second).Milliseconds(), 0, 1)
	resolve := c.Submit(1, command.Command{Kind: command.Resolve, Key: []byte("key"), RequestID: oldID})
	expectRefusal(command.RestoreBegin)
	c.ExpectStatus(resolve, command.StatusRejected)
	expectRefusal(command.RestoreInspect)
	for c.getStatus(1).Store.OutcomeCount > 0 && c.Now < 10*time.Minute {
		c.Advance(time.Second)
	}
	if count := c.getStatus(1).Store.OutcomeCount; count > 0 {
		t.Fatalf("the shard has %d outcomes, expected the cancellation to expire", count)
	}
	expectRefusal(command.RestoreBegin)
}

// The steps are those that every released tool sends.
func TestRestoredShardCancelsNoWriteThatItMayHaveLost(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t)
	restoredAtMs, leadMs := c.getUnixMs(), (2 * time.Minute).Milliseconds()
	for _, step := range []command.Command{buildRestoreStep(command.RestoreBegin), command.FenceArguments{HorizonMs: restoredAtMs}.BuildCommand(), buildRestoreStep(command.RestoreFinish)} {
		c.ExpectStatus(c.Submit(1, step), command.StatusOK)
	}
	expectOutcome := func(resolve command.Command, expected string) {
		t.Helper()
		resolve.Kind, resolve.Key = command.Resolve, []byte("key")
		if result := c.WaitForResult(c.Submit(1, resolve)); result.GetResolveOutcome() != expected {
			t.Errorf("Resolve returned %+v, expected %s", result, expected)
		}
	}
	keyed := command.Command{FirstSentMs: restoredAtMs - 1}
	if err := keyed.SetIdempotencyKey("lost"); err != nil {
		t.Fatal(err)
	}
	expectOutcome(keyed, "expired")
	expectOutcome(command.Command{RequestID: command.BuildRequestID(restoredAtMs+leadMs, 0, 1)}, "expired")
	c.Advance(time.Second)
	expectOutcome(command.Command{RequestID: command.BuildRequestID(restoredAtMs+command.MaxRequestIDLead.Milliseconds(), 0, 1)}, "canceled")
	c.expectEqualReplicas()
}
