package kv_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestStoreFromACheckpointAssumesAChange(t *testing.T) {
	shard := kvtest.NewShard()
	prepared := shard.RunSnapshotStep(t, command.SnapshotRequest{Step: command.SnapshotPrepare})
	shard.OverwriteKey([]byte("a"), []byte("1"))
	shard.ReloadStore(t)
	if saved := shard.RunSnapshotStep(t, command.SnapshotRequest{Step: command.SnapshotSavepoint, Number: 1}); saved.IsUnchangedSince(prepared) {
		t.Errorf("the answers %+v and %+v hide a write before the checkpoint", prepared, saved)
	}
	if shard.ReloadStore(t); shard.GetSnapshotNumber() != 1 {
		t.Errorf("the snapshot number is %d after a restart, expected 1", shard.GetSnapshotNumber())
	}
}

func TestOpenSavepointOutlivesItsLease(t *testing.T) {
	shard := kvtest.NewShard()
	shard.OverwriteKey([]byte("a"), []byte("1"))
	shard.RunSnapshotStep(t, command.SnapshotRequest{Step: command.SnapshotSavepoint, LeaseID: 7, Number: 3})
	_, view := shard.OpenSavepoint(2)
	shard.RunSnapshotStep(t, command.SnapshotRequest{Step: command.SnapshotRelease, LeaseID: 7})
	shard.OverwriteKey([]byte("a"), []byte("2"))
	kvtest.AssertEntries(t, kvtest.ListEntries(view), []command.ScanEntry{{Key: []byte("a"), Value: []byte("1"), Version: 1}})
	if view.Release(); shard.CountSavepoints() != 0 || shard.GetKeys().CountLiveViews() != 0 {
		t.Errorf("%d savepoints and %d views remain, expected none", shard.CountSavepoints(), shard.GetKeys().CountLiveViews())
	}
}
