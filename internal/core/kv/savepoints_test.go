package kv

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func (s *testShard) runSnapshotStep(t *testing.T, request command.SnapshotRequest) command.SnapshotAnswer {
	t.Helper()
	answer, err := command.DecodeSnapshotAnswer(s.execute(request.BuildCommand()).Value)
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

func TestStoreFromACheckpointAssumesAChange(t *testing.T) {
	shard := newTestShard()
	prepared := shard.runSnapshotStep(t, command.SnapshotRequest{Step: command.SnapshotPrepare})
	shard.overwriteKey([]byte("a"), []byte("1"))
	shard.reloadStore(t)
	if saved := shard.runSnapshotStep(t, command.SnapshotRequest{Step: command.SnapshotSavepoint, Number: 1}); saved.IsUnchangedSince(prepared) {
		t.Errorf("the answers %+v and %+v hide a write before the checkpoint", prepared, saved)
	}
	if shard.reloadStore(t); shard.GetSnapshotNumber() != 1 {
		t.Errorf("the snapshot number is %d after a restart, expected 1", shard.GetSnapshotNumber())
	}
}

func TestOpenSavepointOutlivesItsLease(t *testing.T) {
	shard := newTestShard()
	shard.overwriteKey([]byte("a"), []byte("1"))
	shard.runSnapshotStep(t, command.SnapshotRequest{Step: command.SnapshotSavepoint, LeaseID: 7, Number: 3})
	_, view := shard.OpenSavepoint(2)
	shard.runSnapshotStep(t, command.SnapshotRequest{Step: command.SnapshotRelease, LeaseID: 7})
	shard.overwriteKey([]byte("a"), []byte("2"))
	assertEntries(t, listEntries(view), []command.ScanEntry{{Key: []byte("a"), Value: []byte("1"), Version: 1}})
	if view.Release(); shard.CountSavepoints() != 0 || shard.keys.liveViews.Load() != 0 {
		t.Errorf("%d savepoints and %d views remain, expected none", shard.CountSavepoints(), shard.keys.liveViews.Load())
	}
}
