package outcome_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestRestoreKeepsOutcomesOfFutureRequestIDs(t *testing.T) {
	const fromMs, futureMs = kvtest.StartMs + 600_000, kvtest.StartMs + 86_400_000
	current, future := kvtest.BuildAdd("a", 1), kvtest.BuildAdd("a", 10)
	current.RequestID, future.RequestID = command.BuildRequestID(kvtest.StartMs, 0, 1), command.BuildRequestID(futureMs, 0, 1)
	old := kvtest.NewLegacyCluster(t, 1, nil)
	old.Shards[0].OverwriteKey([]byte("a"), []byte("0"))
	old.ExpectOutcome(current, "applied")
	old.ExpectOutcome(future, "applied")
	view := old.Shards[0].OpenView()
	defer view.Release()
	if horizonMs := view.FindRequestHorizonMs(fromMs); horizonMs != kvtest.StartMs+outcome.BucketWidthMs {
		t.Errorf("the horizon is %d, expected the end of the current request ID's bucket", horizonMs)
	}

	restored := kvtest.NewLegacyCluster(t, 1, nil)
	step := command.RestoreArguments{Step: command.RestoreRequestIDs}
	for encoded := range view.Outcomes.IterateRequestOutcomes(fromMs) {
		step.Records = append(step.Records, encoded...)
	}
	for _, request := range []command.RestoreArguments{{Step: command.RestoreBegin}, step, step, {Step: command.RestoreHorizons, HorizonMs: kvtest.StartMs}, {Step: command.RestoreFinish}} {
		request.BackupID = 1
		restored.ExpectOutcome(request.BuildCommand(), "applied")
	}
	if restored.ReloadShard(0); restored.Shards[0].Stats().OutcomeCount != 1 {
		t.Errorf("the restored shard has %d outcomes, expected 1", restored.Shards[0].Stats().OutcomeCount)
	}
	restored.PutValue("a", "11")
	restored.ExpectOutcome(future, "applied")
	restored.ExpectValues("a", "11")
	restored.ExpectOutcome(kvtest.DeriveCommand(command.Resolve, current, 0), "expired")
}
