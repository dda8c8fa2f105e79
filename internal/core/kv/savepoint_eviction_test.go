package kv_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestExportsCannotKeepBackupFromItsSavepoint(t *testing.T) {
	shard, leaseID := kvtest.NewShard(), uint64(100)
	leaseForExport := func(number uint64) bool {
		leaseID++
		return shard.RunSnapshotStep(t, command.SnapshotRequest{Step: command.SnapshotSavepoint, LeaseID: leaseID, Number: number}).SavepointIndex != 0
	}
	for number := range uint64(kv.MaxSavepoints) {
		leaseForExport(number + 1)
	}
	for _, number := range []uint64{10, 20} {
		backup := command.SnapshotRequest{LeaseID: number, IsBackup: true}
		shard.RunSnapshotStep(t, backup)
		// Between the backup's rounds, exports raise the number past the backup's, and take every lease.
		for range kv.MaxSavepointLeases {
			leaseForExport(number + 1)
		}
		for later := number + 2; later < number+9; later++ {
			leaseForExport(later)
		}
		if backup.Step, backup.Number = command.SnapshotSavepoint, number; shard.RunSnapshotStep(t, backup).SavepointIndex == 0 {
			t.Fatalf("the backup got no savepoint %d", number)
		}
		if leaseForExport(number+9) || shard.CountSavepoints() != kv.MaxSavepoints || !shard.HasSavepoint(10) {
			t.Fatalf("after backup %d the shard has %d savepoints, expected %d with the first backup's and without the last export's", number, shard.CountSavepoints(), kv.MaxSavepoints)
		}
	}
}
