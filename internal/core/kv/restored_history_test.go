package kv_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestRestoredHistoryArrivesOnceAndNeverClaimsWhatWasDiscarded(t *testing.T) {
	const backupSinceMs, restoreMs = 1000, 9000
	shard := kvtest.NewShard()
	var mapVersion uint64
	setRetention := func(retentionMs int64) {
		mapVersion++
		shard.Execute(command.SetHistoryArguments{RetentionMs: retentionMs, MapVersion: mapVersion, UnixMs: restoreMs}.BuildCommand())
	}
	change := history.Record{TimeMs: 2000, Key: []byte("account"), Version: 7, Cause: history.Cause{Kind: history.KindDelete}}
	batch := command.RestoreBatch{Records: history.BuildStartRecord(0, backupSinceMs).Encoded}
	batch.Records = history.BuildChangeRecord(batch.Records, change.Encode()).Encoded
	expectBatch := func(status command.Status, recordCount uint64, retainedSinceMs int64) {
		t.Helper()
		result := shard.Execute(command.RestoreArguments{Step: command.RestoreChainedRecords, BackupID: 1, Records: batch.AppendTo(nil)}.BuildCommand())
		records := shard.GetHistory()
		actualCount := records.GetEnd().Position - records.GetStart().Position
		if result.Status != status || actualCount != recordCount || records.GetRetainedSinceMs() != retainedSinceMs {
			t.Fatalf("the batch got %v, and the shard has %d records since %d ms; expected %v, and %d since %d ms",
				result.Status, actualCount, records.GetRetainedSinceMs(), status, recordCount, retainedSinceMs)
		}
	}
	shard.Execute(command.RestoreArguments{Step: command.RestoreBegin, BackupID: 1}.BuildCommand())
	expectBatch(command.StatusInvalid, 0, 0)
	setRetention(1 << 30)
	expectBatch(command.StatusOK, 1, backupSinceMs)
	shard.ReloadStore(t)
	expectBatch(command.StatusOK, 1, backupSinceMs)
	setRetention(0)
	setRetention(1 << 30)
	expectBatch(command.StatusOK, 0, restoreMs)
}
