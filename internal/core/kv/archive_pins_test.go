package kv_test

import (
	"fmt"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func addTailFile(shard *kvtest.Shard) {
	shard.Execute(kvtest.WithKey(fmt.Sprint(shard.Index), kvtest.BuildAdd("account", 1)))
	shard.ArchiveTail(1000)
}

func expectPinnedTails(t *testing.T, shard *kvtest.Shard, now time.Duration, expected ...uint64) {
	t.Helper()
	var lastTails []uint64
	for _, catalog := range shard.ListPinnedCatalogs(now) {
		lastTails = append(lastTails, catalog.Outcomes.GetLastTail())
	}
	if fmt.Sprint(lastTails) != fmt.Sprint(expected) {
		t.Errorf("the pinned catalogs end at the tails %v, expected %v", lastTails, expected)
	}
}

func TestBackupPinsFilesOnEveryReplicaUntilItsLeaseEnds(t *testing.T) {
	const keeper, otherNode quorum.NodeID = 1, 2
	for _, self := range []quorum.NodeID{keeper, otherNode} {
		shard := kvtest.NewShard()
		now := time.Duration(0)
		runStep := func(step command.SnapshotStep, number uint64, isBackup bool) {
			shard.RunSnapshotStep(t, command.SnapshotRequest{Step: step, LeaseID: number, Number: number, Keepers: command.Keepers{keeper}, IsBackup: isBackup})
			shard.ExpireSavepoints(self, now)
		}
		addTailFile(shard)
		runStep(command.SnapshotSavepoint, 1, true)
		addTailFile(shard)
		shard.MergeAllFiles()
		runStep(command.SnapshotSavepoint, 2, false)
		runStep(command.SnapshotRelease, 2, false)
		runStep(command.SnapshotRelease, 1, false) // an export cannot end a backup's lease
		for _, step := range []command.SnapshotStep{command.SnapshotSavepoint, command.SnapshotKeepFiles, command.SnapshotKeepFiles} {
			now += command.SnapshotLeaseTimeout - time.Second
			expectPinnedTails(t, shard, now, 1)
			runStep(step, 1, true)
		}
		if count := shard.GetKeys().CountLiveViews(); count != 0 {
			t.Errorf("%d views remain beside the pin, expected none", count)
		}
		expectPinnedTails(t, shard, now+command.SnapshotLeaseTimeout)

		runStep(command.SnapshotSavepoint, 3, true)
		expectPinnedTails(t, shard, now, 1, 2)
		runStep(command.SnapshotRelease, 1, true)
		expectPinnedTails(t, shard, now, 2)
		shard.ReleaseSavepoints()
		expectPinnedTails(t, shard, now)
	}
}

func TestSavepointOfACreditPinsItsFilesBeforeItsLease(t *testing.T) {
	shard := kvtest.NewShard()
	addTailFile(shard)
	credit := command.Command{Kind: command.Credit, Key: []byte("account")}
	credit.Credit.Delivery = command.Delivery{Peer: 2, Sequence: 1, SnapshotNumber: 5}
	shard.Execute(credit)
	addTailFile(shard)
	expectPinnedTails(t, shard, 0, 1)
	shard.RunSnapshotStep(t, command.SnapshotRequest{Step: command.SnapshotSavepoint, LeaseID: 1, Number: 5, IsBackup: true})
	expectPinnedTails(t, shard, 0, 1)
}

// A backup that prepared at the same time as an export asks for the same number, and may arrive after a merge.
func TestSavepointOfAnExportPinsItsFilesForOneLease(t *testing.T) {
	shard := kvtest.NewShard()
	addTailFile(shard)
	export := command.SnapshotRequest{Step: command.SnapshotSavepoint, LeaseID: 1, Number: 1}
	shard.RunSnapshotStep(t, export)
	shard.ExpireSavepoints(1, 0)
	addTailFile(shard)
	expectPinnedTails(t, shard, command.SnapshotLeaseTimeout-time.Second, 1)
	shard.RunSnapshotStep(t, export)
	shard.ExpireSavepoints(1, command.SnapshotLeaseTimeout-time.Second)
	expectPinnedTails(t, shard, command.SnapshotLeaseTimeout)
}
