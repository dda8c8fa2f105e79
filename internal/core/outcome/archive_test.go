package outcome_test

import (
	"fmt"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func (c *timedCluster) archiveTail() { c.Shards[0].ArchiveTail(c.getTimeMs() + c.wallErrorMs) }

// listFiles returns the shard's files, newest first.
func (c *timedCluster) listFiles() []*archive.Descriptor {
	return slices.Collect(c.Shards[0].GetOutcomes().GetCatalog().ListFiles(archive.AllHashes))
}

func (c *timedCluster) dropFile(file *archive.Descriptor) command.Result {
	defer c.ReloadShard(0)
	return c.Execute(command.DropFileArguments{Name: file.Name, UnixMs: c.getTimeMs() + c.wallErrorMs}.BuildCommand())
}

func (c *timedCluster) raiseVersion() {
	c.Execute(command.SetVersionArguments{Version: protocol.Version5, UnixMs: c.getTimeMs()}.BuildCommand())
	c.ReloadShard(0)
}

func TestWriteWithoutCurrentCheckIsRefused(t *testing.T) {
	c := newTimedCluster(t)
	shard := c.Shards[0]
	debit := kvtest.WithKey("debit", kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(debit, "applied")
	shard.FreezeTail(c.getTimeMs())
	checkOfFrozenTail := shard.CheckWrite(debit)
	shard.Execute(shard.BuildTailFile())

	if result := shard.ExecuteChecked(debit, command.Check{}); result.Refusal != command.RefusalStaleCheck {
		t.Errorf("a resend without a check gave %+v, expected RefusalStaleCheck", result)
	}
	if result := shard.ExecuteChecked(debit, checkOfFrozenTail); result.Balance != 999 {
		t.Errorf("a resend whose check covers the file gave %+v, expected its first outcome", result)
	}
	if result := shard.ExecuteChecked(buildDebitAt(c.getTimeMs(), protocol.Version5, 1), command.Check{}); result.Balance != 998 {
		t.Errorf("a write with a request ID gave %+v, expected it to need no check", result)
	}
}

// A restore can keep a hold without the outcome of its request ID.
func TestResendOfHoldWithRequestIDFindsItsRecordInFile(t *testing.T) {
	c := newTimedCluster(t)
	hold := buildDatedHold(c.getTimeMs())
	c.ExpectOutcome(hold, "applied")
	c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
	c.archiveTail()
	c.Shards[0].DropRequestOutcomes(t)
	c.ExpectOutcome(hold, "applied")
	c.ExpectValues("a", "1000")
}

func TestFileWithOtherRecordsDoesNotReplaceFrozenTail(t *testing.T) {
	c := newTimedCluster(t)
	other := newTimedCluster(t)
	debit := kvtest.WithKey("debit", kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(debit, "applied")
	other.ExpectOutcome(kvtest.WithKey("other", debit), "applied")
	c.Shards[0].FreezeTail(c.getTimeMs())
	other.Shards[0].FreezeTail(c.getTimeMs())
	c.ExpectOutcome(other.Shards[0].BuildTailFile(), "not_found")
	c.ExpectOutcome(c.Shards[0].BuildTailFile(), "applied")
}

func TestArchiveNeedsProtocolVersion5(t *testing.T) {
	c := newVersion4Cluster(t)
	c.ExpectOutcome(kvtest.WithKey("debit", kvtest.BuildAdd("a", -1)), "applied")
	digest := c.Shards[0].ComputeDigest()
	status := c.Shards[0].GetOutcomes().GetArchiveStatus()
	if c.Shards[0].FreezeTail(kvtest.StartMs).Status != command.StatusUnavailable || c.Shards[0].ComputeDigest() != digest || status.IsFreezeDue {
		t.Fatal("a store of protocol version 4 accepted or asked for a Freeze")
	}
}

// Its hold's record alone would make a repeated Capture say that no money has moved, and the reverse would open the hold again.
func TestHoldStaysWithCaptureThatSettlesInLaterTail(t *testing.T) {
	c := newTimedCluster(t)
	hold := kvtest.WithKey("hold", kvtest.BuildTransfer("a", "b", 100, yearMs))
	capture := kvtest.DeriveCommand(command.Capture, hold, 0)
	c.ExpectOutcome(hold, "applied")
	c.ExpectOutcome(capture, "transfer_pending")
	for index := range 4 {
		c.ExpectOutcome(buildDated(fmt.Sprint(index), c.getTimeMs(), kvtest.BuildAdd("a", 0)), "applied")
		c.passTime(kvtest.RetentionMs)
	}
	if c.Shards[0].GetOutcomes().GetTailBytes() != 0 {
		t.Error("the copy of the hold's record counts as written, so it would be frozen again and again")
	}
	c.DeliverTransfers()
	c.passTime(kvtest.RetentionMs)
	c.ExpectOutcome(hold, "applied")
	c.ExpectOutcome(capture, "applied")
	c.ExpectValues("a", "900", "b", "100")
}

func TestCheckOfStalledCaptureDoesNotGrow(t *testing.T) {
	c := newTimedCluster(t)
	hold := kvtest.WithKey("hold", kvtest.BuildTransfer("a", "b", 100, yearMs))
	capture := kvtest.DeriveCommand(command.Capture, hold, 0)
	c.ExpectOutcome(hold, "applied")
	c.ExpectOutcome(capture, "transfer_pending")
	// The copies of the hold's record fill several pages of the merged file.
	const tailCount = 500
	buildAdd := func(index int) command.Command { return kvtest.WithKey(fmt.Sprint(index), kvtest.BuildAdd("a", 1)) }
	for index := range tailCount {
		c.ExpectOutcome(buildAdd(index), "applied")
		c.archiveTail()
	}
	c.Shards[0].MergeAllFiles()
	check := c.Shards[0].CheckWrite(capture)
	recordCount := len(slices.Collect(check.IterateRecords))
	if recordCount != 1 {
		t.Errorf("the check has %d records after %d tails, expected 1", recordCount, tailCount)
	}
	c.DeliverTransfers()
	c.ExpectOutcome(capture, "applied")
	for index := range tailCount {
		c.ExpectOutcome(buildAdd(index), "applied")
	}
	c.ExpectValues("a", fmt.Sprint(900+tailCount), "b", "100")
}

func TestLossOfEitherRecordOfCapturedHoldGivesNoWrongAnswer(t *testing.T) {
	c := newTimedCluster(t)
	hold := buildDated("hold", c.getTimeMs(), kvtest.BuildTransfer("a", "b", 100, yearMs))
	capture := deriveDated(command.Capture, hold)
	c.ExpectOutcome(hold, "applied")
	c.ExpectOutcome(capture, "transfer_pending")
	c.archiveTail()
	c.DeliverTransfers()
	c.archiveTail()
	rollBack := c.SaveShard(0)
	for index, expected := range []string{"expired", "applied"} {
		rollBack()
		c.dropFile(c.listFiles()[index])
		c.ExpectOutcome(hold, "applied")
		c.ExpectOutcome(capture, expected)
		c.ExpectValues("a", "900", "b", "100")
	}
}

func TestClosedHoldWithoutItsRecordIsNotOpenedAgain(t *testing.T) {
	c := &timedCluster{Cluster: kvtest.NewLegacyCluster(t, 1, map[string]int64{"a": 1000, "b": 0})}
	hold := kvtest.WithKey("hold", kvtest.BuildTransfer("a", "b", 100, yearMs))
	c.ExpectOutcome(hold, "applied")
	c.Execute(kvtest.DeriveCommand(command.Capture, hold, 0))
	c.passTime(kvtest.RetentionMs) // version 3 forgets the hold while its capture is in transit
	c.DeliverTransfers()
	c.raiseVersion()
	c.archiveTail()
	c.ExpectOutcome(hold, "expired")
	c.ExpectValues("a", "900", "b", "100")
}

func TestDroppedFileForgetsOnlyItsPeriod(t *testing.T) {
	c := newTimedCluster(t)
	c.retentionMs = outcome.UnlimitedRetentionMs
	var writes []command.Command
	for index := range 3 {
		writes = append(writes, buildDated(fmt.Sprint(index), c.getTimeMs(), kvtest.BuildAdd("a", -1)))
		c.ExpectOutcome(writes[index], "applied")
		c.passTime(kvtest.RetentionMs)
	}
	lost := c.listFiles()[1]
	if c.dropFile(lost).Status != command.StatusOK || c.dropFile(lost).Status != command.StatusRejected {
		t.Fatal("expected the first DropFile to apply, and its repeat to be rejected")
	}
	c.ExpectOutcome(kvtest.WithKey("1", kvtest.BuildAdd("a", -1)), "invalid_argument")
	for index, expected := range []string{"applied", "expired", "applied"} {
		c.ExpectOutcome(writes[index], expected)
		c.ExpectOutcome(deriveDated(command.Resolve, writes[index]), expected)
	}
	c.ExpectOutcome(buildDated("delayed", writes[2].FirstSentMs, kvtest.BuildAdd("a", -1)), "applied")
	c.ExpectOutcome(deriveDated(command.Resolve, buildDated("never sent", writes[2].FirstSentMs, kvtest.BuildAdd("a", -1))), "canceled")
	c.ExpectValues("a", "996")
}

func TestDroppedFileCoversUndatedWritesDespiteWrongClocks(t *testing.T) {
	c := newTimedCluster(t)
	c.wallErrorMs = -yearMs
	resend := c.applyUndatedDebit(0)
	c.archiveTail()
	c.wallErrorMs = 0
	c.ClockMs += 1000
	c.dropFile(c.listFiles()[0])
	c.expectOnlyNewWriteApplies(resend)
	c.ExpectOutcome(deriveDated(command.Resolve, resend), "expired")

	c = newTimedCluster(t)
	resend = c.applyUndatedDebit(60_000) // the caller's clock is ahead
	c.archiveTail()
	c.dropFile(c.listFiles()[0])
	c.ExpectOutcome(deriveDated(command.Resolve, resend), "expired")
}

func TestUpgradedShardKeepsEveryOutcomeAndFreesItsTable(t *testing.T) {
	const writeCount, drainBytes = 2000, 8 << 10
	c := &timedCluster{Cluster: newVersion4Cluster(t)}
	buildWrite := func(index int) command.Command { return kvtest.WithKey(fmt.Sprint(index), kvtest.BuildAdd("a", 1)) }
	for index := range writeCount {
		c.ExpectOutcome(buildWrite(index), "applied")
	}
	c.passTime(kvtest.RetentionMs - 1)
	c.raiseVersion()
	c.retentionMs = outcome.UnlimitedRetentionMs
	c.ClockMs += yearMs
	c.Execute(c.buildAdvance().BuildCommand())
	shard := c.Shards[0]
	for tail := uint64(1); shard.GetOutcomes().GetArchiveStatus().IsFreezeDue; tail++ {
		c.ExpectOutcome(command.FreezeArguments{Tail: tail, UnixMs: c.getTimeMs(), DrainBytes: drainBytes}.BuildCommand(), "applied")
		if size := shard.GetOutcomes().GetFrozenTail().CountBytes(); size > 2*drainBytes {
			t.Fatalf("tail %d has %d bytes, expected about %d", tail, size, drainBytes)
		}
		c.ReloadShard(0)
		c.ExpectOutcome(shard.BuildTailFile(), "applied")
	}
	if size := shard.GetOutcomes().CountRetainedBytes(); size != 0 {
		t.Errorf("the outcomes use %d bytes of memory, expected none", size)
	}
	for index := range writeCount {
		if result := c.ExpectOutcome(buildWrite(index), "applied"); result.Balance != int64(101+index) {
			t.Fatalf("write %d has the balance %d, expected its first outcome", index, result.Balance)
		}
	}
}

func TestHoldFromVersion4ExpiresWithItsCaptureOfVersion5(t *testing.T) {
	c := &timedCluster{Cluster: newVersion4Cluster(t)}
	hold := kvtest.WithKey("hold", kvtest.BuildTransfer("a", "b", 30, yearMs))
	c.ExpectOutcome(hold, "applied")
	c.Execute(kvtest.DeriveCommand(command.Capture, hold, 0))
	c.raiseVersion()
	c.DeliverTransfers()
	if c.Shards[0].GetOutcomes().GetArchiveStatus().IsFreezeDue {
		t.Fatal("the hold's record is still in the table of version 4, so it could reach a later file than its closing")
	}
	c.ExpectOutcome(hold, "applied")
}

func TestOnlyUnkeyedRecordsMakeChecksNeedSecondHash(t *testing.T) {
	clusters := map[string]*kvtest.Cluster{
		"version 3": kvtest.NewLegacyCluster(t, 1, map[string]int64{"a": 100}),
		"version 4": newVersion4Cluster(t),
	}
	for name, expected := range map[string]int{"version 3": 2, "version 4": 1} {
		c := &timedCluster{Cluster: clusters[name]}
		hold := kvtest.WithKey("hold", kvtest.BuildTransfer("a", "b", 30, yearMs))
		c.ExpectOutcome(hold, "applied")
		c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
		c.raiseVersion()
		c.SetSecrets()
		c.ExpectOutcome(deriveDated(command.Resolve, buildDated("lost", c.getTimeMs(), hold)), "canceled")
		for _, step := range []string{"upgrade", "restore"} {
			c.passTime(0)
			hashes := c.Shards[0].GetOutcomes().AppendCheckHashes(nil, hold.AppendTo(nil), command.HashKey(hold.Key))
			if len(hashes) != expected {
				t.Errorf("after the %s of %s, a check needs %d hashes, expected %d", step, name, len(hashes), expected)
			}
			c.restoreBackup(c.getTimeMs(), c.getTimeMs())
		}
	}
}
