package kv

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func TestRestoreKeepsOutcomesOfFutureRequestIDs(t *testing.T) {
	const fromMs, futureMs = testStartMs + 600_000, testStartMs + 86_400_000
	current, future := buildAdd("a", 1), buildAdd("a", 10)
	current.RequestID, future.RequestID = command.BuildRequestID(testStartMs, 0, 1), command.BuildRequestID(futureMs, 0, 1)
	old := newTestCluster(t, 1, nil)
	old.shards[0].overwriteKey([]byte("a"), []byte("0"))
	old.expectOutcome(current, "applied")
	old.expectOutcome(future, "applied")
	view := old.shards[0].OpenView()
	defer view.Release()
	if horizonMs := view.FindRequestHorizonMs(fromMs); horizonMs != testStartMs+bucketWidthMs {
		t.Errorf("the horizon is %d, expected the end of the current request ID's bucket", horizonMs)
	}

	restored := newTestCluster(t, 1, nil)
	step := command.RestoreArguments{Step: command.RestoreRequestIDs}
	for encoded := range view.IterateRequestOutcomes(fromMs) {
		step.Records = append(step.Records, encoded...)
	}
	for _, request := range []command.RestoreArguments{{Step: command.RestoreBegin}, step, step, {Step: command.RestoreHorizons, HorizonMs: testStartMs}, {Step: command.RestoreFinish}} {
		request.BackupID = 1
		restored.expectOutcome(request.BuildCommand(), "applied")
	}
	if restored.reloadShard(0); restored.shards[0].Stats().OutcomeCount != 1 {
		t.Errorf("the restored shard has %d outcomes, expected 1", restored.shards[0].Stats().OutcomeCount)
	}
	restored.putValue("a", "11")
	restored.expectOutcome(future, "applied")
	restored.expectValues("a", "11")
	restored.expectOutcome(deriveCommand(command.Resolve, current, 0), "expired")
}
