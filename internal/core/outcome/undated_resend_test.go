package outcome_test

// Protocol version 4 refuses first_sent_at in a write, so a caller can add it only to the resend of such a write.

import (
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

// applyUndatedDebit returns the resend of an applied debit, which adds a first_sent_at that is leadMs ahead.
func (c *timedCluster) applyUndatedDebit(leadMs int64) command.Command {
	debit := kvtest.WithKey("debit", kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(debit, "applied")
	debit.FirstSentMs = c.getTimeMs() + leadMs
	return debit
}

func (c *timedCluster) expectOnlyNewWriteApplies(resend command.Command) {
	c.T.Helper()
	c.expectNoRecords()
	c.ExpectOutcome(resend, "expired")
	c.ExpectOutcome(buildDated("new", c.getTimeMs(), kvtest.BuildAdd("a", -1)), "applied")
}

func TestKeyForgottenBeforeVersion5IsRefusedWithFirstSend(t *testing.T) {
	for _, wallErrorMs := range []int64{0, yearMs} {
		c := &timedCluster{Cluster: newVersion4Cluster(t), wallErrorMs: wallErrorMs}
		resend := c.applyUndatedDebit(0)
		c.passTime(kvtest.LifetimeMs)
		c.Shards[0].Execute(command.SetVersionArguments{Version: protocol.Version5, UnixMs: c.getTimeMs()}.BuildCommand())
		c.ReloadShard(0)
		c.expectOnlyNewWriteApplies(resend)
	}
}

func TestUndatedKeyForgottenAfterRestoreIsRefusedWithFirstSend(t *testing.T) {
	c := newTimedCluster(t)
	resend := c.applyUndatedDebit(0)
	c.passTime(kvtest.RetentionMs / 2)
	c.restoreBackup(c.getTimeMs(), c.getTimeMs())
	c.ExpectOutcome(resend, "applied")
	c.passTime(kvtest.LifetimeMs)
	c.expectOnlyNewWriteApplies(resend)
}

func TestUndatedKeyIsRefusedWithFirstSendOfFastClock(t *testing.T) {
	c := newTimedCluster(t)
	resend := c.applyUndatedDebit(kvtest.RetentionMs / 16)
	c.passTime(kvtest.LifetimeMs)
	c.expectOnlyNewWriteApplies(resend)
}
