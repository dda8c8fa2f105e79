package kv

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func (s *testShard) importKey(arguments command.ImportArguments, key, value string) command.Result {
	request := command.Command{Kind: command.Import, Key: []byte(key), Value: []byte(value), Import: arguments}
	request.RequestID = command.BuildRequestID(int64(s.index), 0, s.index)
	return s.execute(request)
}

// reloadStore replaces the store by its own view, as a restart does.
func (s *testShard) reloadStore(t *testing.T) {
	t.Helper()
	view := s.OpenView()
	defer view.Release()
	if s.Store = decodeStore(t, encodeView(t, view)); s.computeDigest() != view.Digest() {
		t.Fatal("the digest of the loaded store differs from the view's")
	}
}

func TestImportNeverRecreatesDeletedKey(t *testing.T) {
	shard := newTestShard()
	shard.overwriteKey([]byte("equal"), []byte("5"))
	shard.overwriteKey([]byte("other"), []byte("6"))
	shard.overwriteKey([]byte("unnamed"), []byte("6"))
	beforeImport := shard.OpenView()
	digest := beforeImport.Digest()
	assertResult(t, shard.importKey(command.ImportArguments{}, "new", "5"), command.Result{Version: 4})
	assertResult(t, shard.importKey(command.ImportArguments{}, "equal", "5"), command.Result{Status: command.StatusRejected, Reason: command.ReasonSameValue, Version: 1})
	assertResult(t, shard.importKey(command.ImportArguments{}, "other", "5"), command.Result{Status: command.StatusRejected, Reason: command.ReasonVersionMismatch, Version: 2})
	assertResult(t, shard.execute(command.Command{Kind: command.Get, Key: []byte("other")}), command.Result{Version: 2, Value: []byte("6")})
	if beforeImport.Digest() != digest {
		t.Error("an import modified a live view")
	}

	for _, key := range []string{"new", "equal", "other"} {
		shard.overwriteKey([]byte(key), []byte("0"))
		shard.reloadStore(t)
		shard.deleteKey([]byte(key))
		shard.reloadStore(t)
		for _, overwrite := range []bool{false, true} {
			assertResult(t, shard.importKey(command.ImportArguments{Overwrite: overwrite}, key, "7"), command.Result{Status: command.StatusRejected, Reason: command.ReasonDeleted})
		}
		assertResult(t, shard.importKey(command.ImportArguments{Create: true}, key, "7"), command.Result{Version: shard.index})
	}
	shard.deleteKey([]byte("unnamed"))
	assertResult(t, shard.importKey(command.ImportArguments{}, "unnamed", "7"), command.Result{Version: shard.index})
}

func TestRestoreRefusesClientsUntilItFinishes(t *testing.T) {
	const backupID, otherID = 7, 8
	shard := newTestShard()
	expectPhase := func(step command.RestoreStep, id uint64, expected command.RestorePhase) {
		t.Helper()
		result := shard.execute(command.RestoreArguments{Step: step, BackupID: id}.BuildCommand())
		if phase := result.RestorePhase; phase != expected {
			t.Fatalf("step %d of backup %d gave phase %d, expected %d", step, id, phase, expected)
		}
		shard.reloadStore(t)
	}
	expectPhase(command.RestoreBegin, otherID, command.PhaseRestoring)
	expectPhase(command.RestoreBegin, backupID, command.PhaseOtherRestore)
	expectPhase(command.RestoreAbort, otherID, command.PhaseEmpty)
	expectPhase(command.RestoreFinish, backupID, command.PhaseEmpty)
	expectPhase(command.RestoreBegin, backupID, command.PhaseRestoring)
	assertResult(t, shard.importKey(command.ImportArguments{BackupID: backupID}, "a", "5"), command.Result{Version: shard.index})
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
		if result := shard.execute(request); result.Status != command.StatusUnavailable || !shard.Stats().IsRestoring {
			t.Errorf("%v during the restore returned %+v, expected unavailable", request.Kind, result)
		}
	}

	expectPhase(command.RestoreFinish, backupID, command.PhaseRestored)
	assertResult(t, shard.execute(add), command.Result{Version: shard.index, Balance: 6})
	shard.deleteKey(add.Key)
	expectPhase(command.RestoreBegin, backupID, command.PhaseRestored)
	expectPhase(command.RestoreBegin, otherID, command.PhaseOtherData)
	if result := shard.importKey(command.ImportArguments{BackupID: backupID, Create: true}, "a", "5"); result.Status != command.StatusInvalid {
		t.Errorf("a late write of the restore returned %+v, expected invalid_argument", result)
	}
}
