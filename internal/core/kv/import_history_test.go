package kv_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func beginImport(t *testing.T, shard *kvtest.Shard, arguments command.BeginImportArguments) command.ImportRunState {
	t.Helper()
	state, err := command.DecodeImportRunState(shard.Execute(arguments.BuildCommand()).Value)
	if err != nil {
		t.Fatal(err)
	}
	return state
}

func beginTrackedRun(t *testing.T, shard *kvtest.Shard, id command.ImportRunID) (startVersion uint64) {
	t.Helper()
	return beginImport(t, shard, command.BeginImportArguments{RunID: id, Tracking: command.TrackingBegins}).StartVersion
}

// expectAbsentKeyReasons imports a missing key under each policy. reason is that of command.AbsentRefused.
func expectAbsentKeyReasons(t *testing.T, shard *kvtest.Shard, reason command.Reason) {
	t.Helper()
	runID := command.ImportRunID(1000 + shard.Index)
	startVersion := beginTrackedRun(t, shard, runID)
	shard.ReloadStore(t)
	reasons := [...]command.Reason{command.AbsentRefused: reason, command.AbsentCreated: command.ReasonNone}
	if reason != command.ReasonNone {
		reasons[command.AbsentUnspecified] = command.ReasonDeleted
	}
	for policy, expected := range reasons {
		key := string(kvtest.FormatAccountKey(int(shard.Index)))
		arguments := command.ImportArguments{Absent: command.AbsentPolicy(policy)}
		if arguments.Absent == command.AbsentCreated {
			arguments.TrackedStartVersion = startVersion
		}
		if result := shard.ImportKey(arguments, key, "5"); result.Reason != expected || !result.Status.IsDefinite() {
			t.Errorf("policy %d gave %+v, expected the reason %v", policy, result, expected)
		}
	}
	beginImport(t, shard, command.BeginImportArguments{RunID: runID, ExpectedStartVersion: startVersion, Tracking: command.TrackingEnds})
}

func TestMissingKeyIsRefusedAfterDeletionWithoutTombstone(t *testing.T) {
	shard := kvtest.NewShard()
	shard.ImportKey(command.ImportArguments{}, "imported", "5")
	shard.DeleteKey([]byte("imported"))
	shard.DeleteKey([]byte("missing"))
	expectAbsentKeyReasons(t, shard, command.ReasonNone)
	shard.OverwriteKey([]byte("unnamed"), []byte("5"))
	shard.DeleteKey([]byte("unnamed"))
	expectAbsentKeyReasons(t, shard, command.ReasonPossiblyDeleted)
	if result := shard.ImportKey(command.ImportArguments{Absent: command.AbsentCreated}, "imported", "5"); result.Reason != command.ReasonDeleted {
		t.Errorf("a key with a tombstone gave %+v, expected it to stay deleted", result)
	}
}

func TestMissingKeyIsRefusedAfterUpgrade(t *testing.T) {
	shard := kvtest.NewLegacyShard()
	shard.OverwriteKey([]byte("unnamed"), []byte("5"))
	shard.DeleteKey([]byte("unnamed"))
	// An entry of version 4 replays as it always has, and one of version 5 adds no state.
	kvtest.AssertResult(t, shard.ImportKey(command.ImportArguments{}, "unnamed", "5"), command.Result{Version: shard.Index})
	shard.DeleteKey([]byte("unnamed"))
	if result := shard.ImportKey(command.ImportArguments{Absent: command.AbsentRefused}, "other", "5"); result.Reason != command.ReasonPossiblyDeleted {
		t.Errorf("a missing key gave %+v before the raise, expected a refusal", result)
	}
	if result := shard.Execute(command.BeginImportArguments{RunID: 1}.BuildCommand()); result.Status != command.StatusUnavailable {
		t.Errorf("a run gave %+v before the raise, expected unavailable", result)
	}
	shard.ReloadStore(t)
	shard.Execute(kvtest.BuildSetVersion())
	expectAbsentKeyReasons(t, shard, command.ReasonPossiblyDeleted)
}

func TestRestoreKeepsImportHistory(t *testing.T) {
	restore := func(history *command.ImportHistory) *kvtest.Shard {
		shard := kvtest.NewShard()
		shard.Execute(command.RestoreArguments{Step: command.RestoreBegin, BackupID: 1}.BuildCommand())
		for count := 0; history != nil && count < 2; count++ {
			shard.Execute(command.RestoreArguments{Step: command.RestoreImports, BackupID: 1, Records: history.AppendTo(nil)}.BuildCommand())
		}
		shard.ImportKey(command.ImportArguments{BackupID: 1, Create: true}, "a", "600")
		shard.Execute(command.RestoreArguments{Step: command.RestoreFinish, BackupID: 1}.BuildCommand())
		return shard
	}
	expectAbsentKeyReasons(t, restore(nil), command.ReasonPossiblyDeleted)
	expectAbsentKeyReasons(t, restore(&command.ImportHistory{}), command.ReasonPossiblyDeleted)
	shard := restore(&command.ImportHistory{HasAllTombstones: true, RunIDs: []command.ImportRunID{7}})
	expectAbsentKeyReasons(t, shard, command.ReasonNone)
	row := command.ImportArguments{Overwrite: true, Absent: command.AbsentRefused, MaxVersion: beginImport(t, shard, command.BeginImportArguments{RunID: 7}).StartVersion}
	if result := shard.ImportKey(row, "a", "1000"); result.Reason != command.ReasonVersionMismatch {
		t.Errorf("a repeat after the restore gave %+v, expected a conflict", result)
	}
}

func TestImportRunsAreBounded(t *testing.T) {
	shard := kvtest.NewShard()
	for id := range command.ImportRunID(command.MaxImportRuns) {
		if state := beginImport(t, shard, command.BeginImportArguments{RunID: id}); state.IsFull != (id == command.MaxImportRuns-1) {
			t.Fatalf("run %d gave %+v, expected only the last to fill the list", id, state)
		}
	}
	shard.ReloadStore(t)
	view := shard.OpenView()
	defer view.Release()
	digest := view.Digest()
	// A new run of the oldest ID makes the second one the oldest.
	first := beginImport(t, shard, command.BeginImportArguments{IsInspection: true})
	beginImport(t, shard, command.BeginImportArguments{ExpectedStartVersion: first.StartVersion})
	beginImport(t, shard, command.BeginImportArguments{RunID: command.MaxImportRuns})
	shard.ReloadStore(t)
	for id, isKept := range map[command.ImportRunID]bool{0: true, 1: false, 2: true, command.MaxImportRuns: true} {
		if state := beginImport(t, shard, command.BeginImportArguments{RunID: id, IsInspection: true}); !state.IsFull || (state.StartVersion != 0) != isKept {
			t.Errorf("run %d has the state %+v, expected a full list that keeps it: %t", id, state, isKept)
		}
	}
	if view.Digest() != digest {
		t.Error("a run modified a live view")
	}
}

func TestTrackedRunCreatesNoKeyDeletedSinceItsStart(t *testing.T) {
	shard := kvtest.NewShard()
	deleteUnnamedKey := func(key string) {
		shard.OverwriteKey([]byte(key), []byte("5"))
		shard.DeleteKey([]byte(key))
	}
	expectRow := func(startVersion uint64, key string, expected command.Reason) {
		t.Helper()
		shard.ReloadStore(t)
		result := shard.ImportKey(command.ImportArguments{Absent: command.AbsentCreated, TrackedStartVersion: startVersion}, key, "5")
		if result.Reason != expected || !result.Status.IsDefinite() {
			t.Errorf("the row of %s gave %+v, expected the reason %v", key, result, expected)
		}
	}
	deleteUnnamedKey("before")
	finished := beginTrackedRun(t, shard, 1)
	abandoned := beginTrackedRun(t, shard, 2)
	deleteUnnamedKey("during")
	expectRow(finished, "before", command.ReasonNone)
	expectRow(finished, "during", command.ReasonDeleted)

	beginImport(t, shard, command.BeginImportArguments{RunID: 1, ExpectedStartVersion: finished, Tracking: command.TrackingEnds})
	beginTrackedRun(t, shard, 1) // a delayed copy
	expectRow(finished, "new/1", command.ReasonPossiblyDeleted)
	for index := range command.MaxTrackedDeletions - 1 {
		deleteUnnamedKey(string(kvtest.FormatAccountKey(index)))
	}
	expectRow(abandoned, string(kvtest.FormatAccountKey(command.MaxTrackedDeletions-2)), command.ReasonDeleted)
	expectRow(abandoned, "new/1", command.ReasonNone)

	deleteUnnamedKey("untracked")
	expectRow(abandoned, "untracked", command.ReasonPossiblyDeleted)
	later := beginTrackedRun(t, shard, 3)
	expectRow(abandoned, "untracked", command.ReasonPossiblyDeleted)
	expectRow(later, "untracked", command.ReasonNone)
}

func TestTrackedRunRecreatesOnlyKeysDeletedBeforeItsStart(t *testing.T) {
	shard := kvtest.NewShard()
	deleteImportedKey := func(key string) {
		shard.ImportKey(command.ImportArguments{Create: true}, key, "5")
		shard.DeleteKey([]byte(key))
	}
	expectRow := func(startVersion uint64, key string, expected command.Reason) {
		t.Helper()
		shard.ReloadStore(t)
		result := shard.ImportKey(command.ImportArguments{Create: true, Absent: command.AbsentCreated, TrackedStartVersion: startVersion}, key, "5")
		if result.Reason != expected || !result.Status.IsDefinite() {
			t.Errorf("the row of %s gave %+v, expected the reason %v", key, result, expected)
		}
	}
	deleteImportedKey("before")
	first := beginTrackedRun(t, shard, 1)
	deleteImportedKey("between")
	second := beginTrackedRun(t, shard, 2)
	deleteImportedKey("during")
	expectRow(first, "before", command.ReasonNone)
	expectRow(first, "between", command.ReasonDeleted)
	expectRow(second, "between", command.ReasonNone)
	expectRow(second, "during", command.ReasonDeleted)

	for range command.MaxTrackedDeletions {
		deleteImportedKey("session")
	}
	expectRow(second, "during", command.ReasonDeleted)
	third := beginTrackedRun(t, shard, 3)
	beginImport(t, shard, command.BeginImportArguments{RunID: 3, ExpectedStartVersion: third, Tracking: command.TrackingEnds})
	expectRow(third, "during", command.ReasonDeleted)
	expectRow(beginTrackedRun(t, shard, 4), "during", command.ReasonNone)
}
