package outcome_test

import (
	"testing"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/stateformat"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func (c *timedCluster) expectWriteState(write command.Command, expected command.WriteState) {
	c.T.Helper()
	resolve := new(write.BuildLookup()).GetLookup().BuildResolve(write.Key)
	answer, _ := c.Shards[0].GetPayments().FindWriteState(&resolve, c.Shards[0].CheckWrite(resolve))
	if answer.State != expected {
		c.T.Fatalf("the Lookup has the state %v, expected %v", answer.State, expected)
	}
}

func TestLookupOfHoldWithoutItsClosingIsExpired(t *testing.T) {
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := newTimedCluster(t)
		deposit := identify(kvtest.BuildAdd("a", 1))
		hold := identify(kvtest.BuildTransfer("a", "b", 1, 5000))
		c.ExpectOutcome(deposit, "applied")
		c.ExpectOutcome(hold, "applied")
		// The outcome of the hold is retained at once, and that of its Capture only after the credit.
		c.Execute(kvtest.DeriveCommand(command.Capture, hold, 0))
		c.archiveTail()
		c.DeliverTransfers()
		c.archiveTail()
		c.expectWriteState(hold, command.StateCaptured)

		c.dropFile(c.listFiles()[0])
		c.expectWriteState(hold, command.StateExpired)
		c.expectWriteState(deposit, command.StateApplied)
		c.ExpectOutcome(hold, "applied")
	})
}

func TestLookupOfUnmarkedHoldWithoutItsClosingIsExpired(t *testing.T) {
	kvtest.RunAtVersion(t, protocol.Version5, checkUnmarkedHoldWithoutClosing)
}

func checkUnmarkedHoldWithoutClosing(t *testing.T) {
	kvtest.RunWithEachIdentity(t, func(t *testing.T, identify func(command.Command) command.Command) {
		c := newTimedCluster(t)
		deposit := identify(kvtest.BuildAdd("a", 1))
		hold := identify(kvtest.BuildTransfer("a", "b", 1, 5000))
		c.ExpectOutcome(deposit, "applied")
		c.ExpectOutcome(hold, "applied")
		c.Execute(kvtest.DeriveCommand(command.Capture, hold, 0))
		c.archiveTail()
		c.DeliverTransfers()
		c.archiveTail()
		c.expectWriteState(deposit, command.StateApplied)
		c.expectWriteState(hold, command.StateCaptured)

		rollBack := c.SaveShard(0)
		c.dropFile(c.listFiles()[0])
		c.expectWriteState(hold, command.StateExpired)
		rollBack()

		c.Execute(kvtest.BuildSetVersion())
		marked := identify(kvtest.BuildAdd("a", 2))
		c.ExpectOutcome(marked, "applied")
		c.dropFile(c.listFiles()[0])
		c.expectWriteState(hold, command.StateExpired)
		c.expectWriteState(marked, command.StateApplied)
	})
}

func TestOutcomeOfHoldHasNoMarkBeforeVersion6(t *testing.T) {
	kvtest.RunAtVersion(t, protocol.Version5, checkHoldHasNoMark)
}

func checkHoldHasNoMark(t *testing.T) {
	c := newTimedCluster(t)
	hold := kvtest.WithKey("order", kvtest.BuildTransfer("a", "b", 1, 5000))
	c.ExpectOutcome(hold, "applied")
	c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
	view := c.Shards[0].OpenView()
	defer view.Release()
	outcomeCount := 0
	for record := range view.IterateRecords {
		reader := codec.NewReader(record.OmitArchiveTime().Encoded)
		if stateformat.RecordKind(reader.Byte()) != stateformat.OutcomeRecord {
			continue
		}
		outcomeCount++
		first := outcome.ReadRecord(stateformat.OutcomeRecord, &reader).First
		if first.IsHold {
			t.Errorf("the record %+v has IsHold, which commit cc1d362a would read as a rejection", first)
		}
	}
	if outcomeCount < 2 {
		t.Fatalf("the backup has %d outcomes, expected those of the hold and its Void", outcomeCount)
	}
}

func TestLookupOfWriteAfterRestoreIsAppliedAtVersion5(t *testing.T) {
	kvtest.RunAtVersion(t, protocol.Version5, checkWriteAfterRestore)
}

// The backup has the outcome of a hold with a future request ID, and lacks its closing.
func checkWriteAfterRestore(t *testing.T) {
	source, hold := newVersion4Cluster(t), buildDatedHold(futureRequestMs)
	source.ExpectOutcome(hold, "applied")
	source.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
	source.AdvanceAndReload(1, 0, true)
	source.AdvanceAndReload(kvtest.RetentionMs, 0, true)
	view := source.Shards[0].OpenView()
	defer view.Release()

	c := &timedCluster{Cluster: kvtest.NewCluster(t, 1, nil)}
	runStep := func(step command.RestoreStep, records []byte) {
		c.ExpectOutcome(command.RestoreArguments{BackupID: 1, Step: step, Records: records}.BuildCommand(), "applied")
	}
	runStep(command.RestoreBegin, nil)
	c.Execute(command.FenceArguments{VersionFloor: 1_000_000}.BuildCommand())
	for record := range view.IterateRecords {
		runStep(command.RestoreRecords, record.Encoded)
	}
	for encoded := range view.Outcomes.IterateRequestOutcomes(futureRequestMs) {
		runStep(command.RestoreRequestIDs, encoded)
	}
	runStep(command.RestoreFinish, nil)
	put := command.Command{Kind: command.Put, Key: []byte("document"), Value: []byte("text"), RequestID: buildDatedHold(futureRequestMs - 1).RequestID}
	c.ExpectOutcome(put, "applied")
	c.ExpectOutcome(hold, "applied")
	c.expectWriteState(hold, command.StateExpired)
	c.expectWriteState(put, command.StateApplied)

	c.Execute(kvtest.BuildSetVersion())
	c.expectWriteState(hold, command.StateExpired)
	c.expectWriteState(put, command.StateApplied)
}
