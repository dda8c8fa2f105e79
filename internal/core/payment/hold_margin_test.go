package payment_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/core/secret"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestMarginOutlastsBackupAndCheckpoint(t *testing.T) {
	const skewMs = 5000
	source := kvtest.NewLegacyCluster(t, 1, map[string]int64{"a": 1, "b": 0})
	source.Shards[0].Execute(secret.Range{LastHash: 1<<64 - 1, Secret: secret.Secret{1}}.BuildCommand())
	capture := openTestHold(source, 0)
	advanceWithWallTime(source.Shards[0], 1, command.WallTime{UnixMs: kvtest.GapTestStartMs})
	view := source.Shards[0].OpenView()
	defer view.Release()
	restored := kvtest.NewLegacyCluster(t, 1, nil)
	sendStep := func(step command.RestoreStep, records []byte) {
		restored.ExpectOutcome(command.RestoreArguments{BackupID: 1, Step: step, Records: records, RetentionMs: kvtest.RetentionMs}.BuildCommand(), "applied")
	}
	sendStep(command.RestoreBegin, nil)
	for record := range view.IterateRecordsAt(payment.ClockEstimate{LowerUnixMs: kvtest.GapTestStartMs, UpperUnixMs: kvtest.GapTestStartMs + skewMs}) {
		cut, rest, err := kv.CutRecord(record.Encoded)
		if err != nil || len(rest) > 0 || cut.Amount != record.Amount || record.Amount > 0 && !cut.IsPayment() {
			t.Fatalf("CutRecord = %+v, %v, %v; expected %+v, and that a hold is a payment", cut, rest, err, record)
		}
		sendStep(command.RestoreRecords, record.Encoded)
	}
	sendStep(command.RestoreFinish, nil)
	restored.ReloadShard(0)
	advanceWithWallTime(restored.Shards[0], 1, command.WallTime{UnixMs: kvtest.GapTestStartMs})
	restored.ReloadShard(0)
	const marginStartMs = 1 + gapTestTimeoutMs - skewMs
	if before, at := restored.Shards[0].GetPayments().IsInMargin(capture, marginStartMs-1), restored.Shards[0].GetPayments().IsInMargin(capture, marginStartMs); before || !at {
		t.Fatalf("IsInMargin is %v before %d ms and %v then, expected false and true", before, marginStartMs, at)
	}
}
