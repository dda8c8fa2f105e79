package outcome_test

import (
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// restoreBackup replaces the shard by a restore, at restoreMs, of a backup that was made at backupMs by the old clocks.
func (c *timedCluster) restoreBackup(backupMs, restoreMs int64) {
	view := c.Shards[0].OpenView()
	defer view.Release()
	horizons := view.EncodeHorizons(backupMs)
	if horizons == nil {
		horizons = (&outcome.Horizons{Version7Ms: view.FindRequestHorizonMs(backupMs)}).AppendTo(nil)
	}
	requestIDs := command.RestoreArguments{Step: command.RestoreRequestIDs, BackupID: 1}
	for encoded := range view.Outcomes.IterateRequestOutcomes(backupMs) {
		requestIDs.Records = append(requestIDs.Records, encoded...)
	}
	fence := command.FenceArguments{HorizonMs: restoreMs}.BuildCommand()
	c.RestoreInto(1,
		kvtest.BuildSetVersion(),
		fence,
		command.RestoreArguments{Step: command.RestoreIdentityHorizons, BackupID: 1, Records: horizons, HorizonMs: restoreMs}.BuildCommand(),
		fence, // as after an interrupted run
		requestIDs.BuildCommand(),
	)
	c.ReloadShard(0)
}

func buildDebitAt(requestMs int64, version protocol.Version, number uint64) command.Command {
	debit := kvtest.BuildAdd("a", -1)
	debit.RequestID = command.BuildRequestID(requestMs, 0, number).ConvertFor(version)
	return debit
}

func TestRestoreOfOldBackupRefusesUUIDv7UpToItsBound(t *testing.T) {
	c := &timedCluster{Cluster: newVersion4Cluster(t)}
	future := buildDebitAt(kvtest.StartMs+yearMs, protocol.Version4, 1)
	c.ExpectOutcome(future, "applied")
	for _, backupMs := range []int64{kvtest.StartMs + 2*yearMs, kvtest.StartMs} { // the second backup is that of the restored shard
		c.restoreBackup(backupMs, kvtest.StartMs)
		c.ExpectOutcome(future, "expired")
		c.ExpectOutcome(kvtest.DeriveCommand(command.Resolve, future, 0), "expired")
		c.ExpectOutcome(buildDebitAt(kvtest.StartMs+5000, protocol.Version5, uint64(backupMs)), "applied")
		c.ExpectOutcome(buildDebitAt(kvtest.StartMs+yearMs+5000, protocol.Version4, uint64(backupMs)), "applied")
	}
	c.ExpectValues("a", "95")
}

func TestRestoreKeepsGapsOfRequestHorizon(t *testing.T) {
	c := newTimedCluster(t)
	forgotten := buildDebitAt(kvtest.StartMs+yearMs, protocol.Version5, 1)
	omitted := buildDebitAt(kvtest.StartMs+2*yearMs, protocol.Version5, 2)
	carried := buildDebitAt(kvtest.StartMs+4*yearMs, protocol.Version5, 3)
	unsettled := kvtest.BuildTransfer("a", "b", 1, 0)
	unsettled.RequestID = command.BuildRequestID(kvtest.StartMs+5*yearMs, 0, 4).ConvertFor(protocol.Version5)
	for _, write := range []command.Command{forgotten, omitted, carried, unsettled} {
		c.Execute(write)
	}
	c.Shards[0].Execute(command.ExpireArguments{HorizonMs: kvtest.StartMs + yearMs + 5000, KeepsGaps: true}.BuildCommand())
	c.restoreBackup(kvtest.StartMs+3*yearMs, kvtest.StartMs)
	c.DeliverTransfers()
	for _, write := range []command.Command{forgotten, omitted, unsettled} {
		c.ExpectOutcome(write, "expired")
	}
	c.ExpectOutcome(carried, "applied")
	c.ExpectValues("a", "996")
	c.ExpectOutcome(buildDebitAt(kvtest.StartMs-1, protocol.Version5, 5), "expired")
	c.ExpectOutcome(buildDebitAt(kvtest.StartMs, protocol.Version4, 6), "applied")
}

func TestRestoreKeepsHorizonOfFirstSends(t *testing.T) {
	c := newTimedCluster(t)
	forgotten := buildDated("forgotten", c.getTimeMs(), kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(forgotten, "applied")
	c.passTime(kvtest.LifetimeMs)
	retained := buildDated("retained", c.getTimeMs()+kvtest.RetentionMs, kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(retained, "applied")
	c.passTime(kvtest.RetentionMs / 2)
	lost := buildDated("lost", c.getTimeMs(), kvtest.BuildAdd("a", -1))

	c.restoreBackup(c.getTimeMs(), c.getTimeMs())
	c.ExpectOutcome(forgotten, "expired")
	c.ExpectOutcome(lost, "applied")
	for range 3 {
		c.passTime(kvtest.LifetimeMs)
		c.Execute(retained)
	}
	c.ExpectOutcome(retained, "expired")
	c.ExpectValues("a", "997")
}

func TestRestoreWithoutHorizonsRefusesEarlierFirstSends(t *testing.T) {
	c := newTimedCluster(t)
	forgotten := buildDated("forgotten", c.getTimeMs(), kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(forgotten, "applied")
	c.passTime(kvtest.LifetimeMs)
	future := buildDated("future", c.getTimeMs()+command.MaxRequestIDLead.Milliseconds()-1, kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(future, "applied")
	step := command.RestoreArguments{Step: command.RestoreHorizons, BackupID: 1, HorizonMs: c.getTimeMs(), RetentionMs: kvtest.RetentionMs}
	c.RestoreInto(1, step.BuildCommand())
	c.ExpectOutcome(forgotten, "expired")
	c.ExpectOutcome(buildDated("lost", future.FirstSentMs, kvtest.BuildAdd("a", -1)), "expired")
	c.ExpectOutcome(future, "applied")
	c.passTime(command.MaxRequestIDLead.Milliseconds())
	c.passTime(kvtest.LifetimeMs)
	c.expectNoRecords()
	c.ExpectOutcome(future, "expired")
	c.ExpectValues("a", "998")
}

// The backup's record of a transfer that is credited and not settled has no time.
func TestRestoredTransferKeepsItsFutureFirstSend(t *testing.T) {
	c := newTimedCluster(t)
	transfer := buildDated("transfer", c.getTimeMs()+yearMs, kvtest.BuildTransfer("a", "b", 10, 0))
	c.ExpectOutcome(transfer, "transfer_pending")
	view := c.Shards[0].OpenView()
	defer view.Release()
	records := view.Payments.GetTransfers()[0].BuildRecord(true).Encoded
	for record := range view.IterateRecords {
		records = append(records, record.Encoded...)
	}
	c = &timedCluster{Cluster: kvtest.NewCluster(t, 1, nil)}
	for _, step := range []command.RestoreArguments{
		{Step: command.RestoreBegin},
		{Step: command.RestoreIdentityHorizons, Records: view.EncodeHorizons(c.getTimeMs()), HorizonMs: c.getTimeMs()},
		{Step: command.RestoreRecords, Records: records},
		{Step: command.RestoreFinish},
	} {
		step.BackupID = 1
		c.ExpectOutcome(step.BuildCommand(), "applied")
	}
	c.passTime(kvtest.LifetimeMs)
	c.ExpectOutcome(transfer, "applied")
}
