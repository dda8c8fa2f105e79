package engine_test

import (
	"bytes"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func buildRecordsStep(step command.RestoreStep, records []byte) command.Command {
	built := command.RestoreArguments{Step: step, BackupID: 1, Records: records}.BuildCommand()
	built.ShardCount = 1
	return built
}

// findLastRecord returns the last backup record of a shard that has executed writes.
func findLastRecord(writes ...command.Command) (last kv.Record) {
	shard := kvtest.NewShard()
	shard.OverwriteKey([]byte("payer"), []byte("100"))
	for _, write := range writes {
		write.ShardCount = 1
		shard.Execute(write)
	}
	view := shard.OpenView()
	defer view.Release()
	for record := range view.IterateRecords {
		last = kv.Record{Encoded: append([]byte(nil), record.Encoded...)}
	}
	return last
}

func TestLeaderRefusesRestoreOfUndatedHold(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t)
	c.ExpectStatus(c.Submit(1, buildRestoreStep(command.RestoreBegin)), command.StatusOK)
	outcome := findLastRecord(kvtest.WithKey("add", kvtest.BuildAdd("payer", 1)))
	c.ExpectStatus(c.Submit(1, buildRecordsStep(command.RestoreRecords, outcome.OmitArchiveTime().Encoded)), command.StatusOK)
	hold := findLastRecord(kvtest.WithKey("hold", kvtest.BuildTransfer("payer", "payee", 1, 60_000)))
	refusal := c.ExpectStatus(c.Submit(1, buildRecordsStep(command.RestoreRecords, hold.Encoded)), command.StatusInvalid)
	if !strings.Contains(refusal.Message, "would admit a Capture") {
		t.Errorf("the refusal is %q, expected its cause", refusal.Message)
	}
	c.ExpectStatus(c.Submit(1, buildRecordsStep(command.RestoreRecords, hold.DateHold(c.getUnixMs()).Encoded)), command.StatusOK)
}

// Both batches have a record of one identity, so a late copy of the first would replace the newer outcome.
func TestLateRestoreBatchHasNoEffectUnderANewLeader(t *testing.T) {
	t.Parallel()
	c := startEmptyCluster(t)
	c.ExpectStatus(c.Submit(1, buildRestoreStep(command.RestoreBegin)), command.StatusOK)
	var steps []command.Command
	var cursor command.RestoreCursor
	for delta := range int64(2) {
		batch := command.RestoreBatch{Stream: 3, Previous: cursor, Records: findLastRecord(kvtest.WithKey("add", kvtest.BuildAdd("payer", delta))).Encoded}
		cursor = batch.ComputeCursor()
		steps = append(steps, buildRecordsStep(command.RestoreChainedRecords, batch.AppendTo(nil)))
	}
	// The second batch has no effect before the first.
	for _, step := range []command.Command{steps[1], steps[0], steps[1]} {
		c.ExpectStatus(c.Submit(1, step), command.StatusOK)
	}
	c.crash(1)
	leader := c.WaitForLeader(allNodes[1:]...)
	answer := c.ExpectStatus(c.Submit(leader, steps[0]), command.StatusOK).Value
	count := c.getStatus(leader).Store.Payments.IdempotencyCount
	if !bytes.Equal(answer, cursor.AppendTo(nil)) || count != 2 {
		t.Errorf("the shard has the cursor %x and %d records, expected that of the second batch and 2", answer, count)
	}
}
