package outcome_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func (c *timedCluster) computeIdentityBoundMs() int64 {
	view := c.Shards[0].OpenView()
	defer view.Release()
	return view.Outcomes.ComputeIdentityBoundMs(view.Payments.ListUnsettled())
}

func buildRestoreStep(step command.RestoreStep, horizonMs int64) command.Command {
	return command.RestoreArguments{Step: step, BackupID: 1, HorizonMs: horizonMs}.BuildCommand()
}

// restoreAndDrop runs firstSteps before the records, and then drops the file that has all of those.
func (c *timedCluster) restoreAndDrop(firstSteps ...command.Command) {
	c.RestoreInto(1, append([]command.Command{kvtest.BuildSetVersion()}, firstSteps...)...)
	c.archiveTail()
	c.dropFile(c.listFiles()[0])
}

func TestDropOfRestoredDatedRecordsRefusesOnlyTheirWrites(t *testing.T) {
	c := newTimedCluster(t)
	c.wallErrorMs = yearMs
	debit := buildDated("debit", c.getTimeMs(), kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(debit, "applied")
	c.archiveTail()
	c.wallErrorMs = 0
	c.restoreAndDrop(buildRestoreStep(command.RestoreIdentityBound, c.computeIdentityBoundMs()))
	c.ExpectOutcome(debit, "expired")
	c.ExpectOutcome(buildDated("new", c.getTimeMs()+1001, kvtest.BuildAdd("a", -1)), "applied")
}

func TestDropCoversRestoredUndatedWrite(t *testing.T) {
	c := newTimedCluster(t)
	resend := c.applyUndatedDebit(senderLeadMs / 2)
	c.restoreAndDrop(buildRestoreStep(command.RestoreIdentityBound, c.computeIdentityBoundMs()))
	c.ExpectOutcome(resend, "expired")
}

func TestBoundOfAbortedRestoreDatesNoRecord(t *testing.T) {
	c := newTimedCluster(t)
	resend := c.applyUndatedDebit(senderLeadMs / 2)
	c.restoreAndDrop(buildRestoreStep(command.RestoreIdentityBound, 1), buildRestoreStep(command.RestoreAbort, 0), buildRestoreStep(command.RestoreBegin, 0))
	c.ExpectOutcome(resend, "expired")
}

func TestIdentityBoundCoversTransfersInTransit(t *testing.T) {
	c := newTimedCluster(t)
	sentMs := c.getTimeMs() + yearMs
	c.ExpectOutcome(buildDated("dated", sentMs, kvtest.BuildTransfer("a", "b", 10, 0)), "transfer_pending")
	if boundMs := c.computeIdentityBoundMs(); boundMs <= sentMs {
		t.Errorf("the bound is %d, expected one after the first_sent_at %d", boundMs, sentMs)
	}
	c.ExpectOutcome(kvtest.WithKey("undated", kvtest.BuildTransfer("a", "b", 10, 0)), "transfer_pending")
	if boundMs := c.computeIdentityBoundMs(); boundMs != 0 {
		t.Errorf("with an undated transfer the bound is %d, expected 0", boundMs)
	}
}

func TestIdentityBoundOutlastsRestartDuringRestore(t *testing.T) {
	c := newTimedCluster(t)
	c.ExpectOutcome(buildDated("debit", c.getTimeMs(), kvtest.BuildAdd("a", -1)), "applied")
	boundMs := c.computeIdentityBoundMs()
	view := c.Shards[0].OpenView()
	defer view.Release()
	records := command.RestoreArguments{Step: command.RestoreRecords, BackupID: 1}
	for record := range view.IterateRecords {
		records.Records = append(records.Records, record.Encoded...)
	}
	c = &timedCluster{Cluster: kvtest.NewCluster(t, 1, nil)}
	for _, step := range []command.Command{
		buildRestoreStep(command.RestoreBegin, 0),
		buildRestoreStep(command.RestoreIdentityBound, boundMs),
		records.BuildCommand(),
		buildRestoreStep(command.RestoreFinish, 0),
	} {
		c.ExpectOutcome(step, "applied")
		c.ReloadShard(0)
	}
	if actualMs := c.computeIdentityBoundMs(); actualMs != boundMs {
		t.Errorf("the restored shard's bound is %d, expected %d", actualMs, boundMs)
	}
}
