package kv

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func TestMarginOutlastsBackupAndCheckpoint(t *testing.T) {
	const skewMs = 5000
	source := newTestCluster(t, 1, map[string]int64{"a": 1, "b": 0})
	source.shards[0].execute(SecretRange{LastHash: 1<<64 - 1, Secret: Secret{1}}.BuildCommand())
	capture := openTestHold(source, 0)
	advanceWithWallTime(source.shards[0], 1, command.WallTime{UnixMs: gapTestStartMs})
	view := source.shards[0].OpenView()
	defer view.Release()
	restored := newTestCluster(t, 1, nil)
	sendStep := func(step command.RestoreStep, records []byte) {
		restored.expectOutcome(command.RestoreArguments{BackupID: 1, Step: step, Records: records, RetentionMs: testRetentionMs}.BuildCommand(), "applied")
	}
	sendStep(command.RestoreBegin, nil)
	for record := range view.IterateRecordsAt(ClockEstimate{LowerUnixMs: gapTestStartMs, UpperUnixMs: gapTestStartMs + skewMs}) {
		cut, rest, err := CutRecord(record.Encoded)
		if err != nil || len(rest) > 0 || cut.Amount != record.Amount || record.Amount > 0 && !cut.IsPayment() {
			t.Fatalf("CutRecord = %+v, %v, %v; expected %+v, and that a hold is a payment", cut, rest, err, record)
		}
		sendStep(command.RestoreRecords, record.Encoded)
	}
	sendStep(command.RestoreFinish, nil)
	restored.reloadShard(0)
	advanceWithWallTime(restored.shards[0], 1, command.WallTime{UnixMs: gapTestStartMs})
	restored.reloadShard(0)
	const marginStartMs = 1 + gapTestTimeoutMs - skewMs
	if before, at := restored.shards[0].IsInMargin(capture, marginStartMs-1), restored.shards[0].IsInMargin(capture, marginStartMs); before || !at {
		t.Fatalf("IsInMargin is %v before %d ms and %v then, expected false and true", before, marginStartMs, at)
	}
}
