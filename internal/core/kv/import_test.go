package kv_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestImportNeverRecreatesDeletedKey(t *testing.T) {
	shard := kvtest.NewShard()
	shard.OverwriteKey([]byte("equal"), []byte("5"))
	shard.OverwriteKey([]byte("other"), []byte("6"))
	shard.OverwriteKey([]byte("unnamed"), []byte("6"))
	beforeImport := shard.OpenView()
	digest := beforeImport.Digest()
	kvtest.AssertResult(t, shard.ImportKey(command.ImportArguments{}, "new", "5"), command.Result{Version: 4})
	kvtest.AssertResult(t, shard.ImportKey(command.ImportArguments{}, "equal", "5"), command.Result{Status: command.StatusRejected, Reason: command.ReasonSameValue, Version: 1})
	kvtest.AssertResult(t, shard.ImportKey(command.ImportArguments{}, "other", "5"), command.Result{Status: command.StatusRejected, Reason: command.ReasonVersionMismatch, Version: 2})
	kvtest.AssertResult(t, shard.Execute(command.Command{Kind: command.Get, Key: []byte("other")}), command.Result{Version: 2, Value: []byte("6")})
	if beforeImport.Digest() != digest {
		t.Error("an import modified a live view")
	}

	for _, key := range []string{"new", "equal", "other"} {
		shard.OverwriteKey([]byte(key), []byte("0"))
		shard.ReloadStore(t)
		shard.DeleteKey([]byte(key))
		shard.ReloadStore(t)
		for _, overwrite := range []bool{false, true} {
			kvtest.AssertResult(t, shard.ImportKey(command.ImportArguments{Overwrite: overwrite}, key, "7"), command.Result{Status: command.StatusRejected, Reason: command.ReasonDeleted})
		}
		kvtest.AssertResult(t, shard.ImportKey(command.ImportArguments{Create: true}, key, "7"), command.Result{Version: shard.Index})
	}
	shard.DeleteKey([]byte("unnamed"))
	arguments := command.ImportArguments{Absent: command.AbsentCreated, TrackedStartVersion: beginTrackedRun(t, shard, 1)}
	kvtest.AssertResult(t, shard.ImportKey(arguments, "unnamed", "7"), command.Result{Version: shard.Index})
}

func TestRestoreRefusesClientsUntilItFinishes(t *testing.T) {
	const backupID, otherID = 7, 8
	shard := kvtest.NewShard()
	expectPhase := func(step command.RestoreStep, id uint64, expected command.RestorePhase) {
		t.Helper()
		result := shard.Execute(command.RestoreArguments{Step: step, BackupID: id}.BuildCommand())
		if phase := result.RestorePhase; phase != expected {
			t.Fatalf("step %d of backup %d gave phase %d, expected %d", step, id, phase, expected)
		}
		shard.ReloadStore(t)
	}
	expectPhase(command.RestoreBegin, otherID, command.PhaseRestoring)
	expectPhase(command.RestoreBegin, backupID, command.PhaseOtherRestore)
	expectPhase(command.RestoreAbort, otherID, command.PhaseEmpty)
	expectPhase(command.RestoreFinish, backupID, command.PhaseEmpty)
	expectPhase(command.RestoreBegin, backupID, command.PhaseRestoring)
	kvtest.AssertResult(t, shard.ImportKey(command.ImportArguments{BackupID: backupID}, "a", "5"), command.Result{Version: shard.Index})
	expectPhase(command.RestoreAbort, backupID, command.PhaseRestoring)
	expectPhase(command.RestoreFinish, otherID, command.PhaseOtherRestore)

	add := command.Command{
		Kind: command.Add, Key: []byte("a"), RequestID: command.BuildRequestID(1, 2, 3),
		Add: command.AddArguments{Delta: 1, MaxBalance: command.NoMaxBalance},
	}
	for _, request := range []command.Command{add, {Kind: command.Get, Key: add.Key}, {
		Kind: command.Scan,
		Scan: command.ScanArguments{Limit: 1},
	}, {Kind: command.Import, Key: add.Key}} {
		if result := shard.Execute(request); result.Status != command.StatusUnavailable || !shard.Stats().IsRestoring {
			t.Errorf("%v during the restore returned %+v, expected unavailable", request.Kind, result)
		}
	}

	expectPhase(command.RestoreFinish, backupID, command.PhaseRestored)
	kvtest.AssertResult(t, shard.Execute(add), command.Result{Version: shard.Index, Balance: 6})
	shard.DeleteKey(add.Key)
	expectPhase(command.RestoreBegin, backupID, command.PhaseRestored)
	expectPhase(command.RestoreBegin, otherID, command.PhaseOtherData)
	if result := shard.ImportKey(command.ImportArguments{BackupID: backupID, Create: true}, "a", "5"); result.Status != command.StatusInvalid {
		t.Errorf("a late write of the restore returned %+v, expected invalid_argument", result)
	}
}
