package outcome_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/stateformat"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

const futureRequestMs = kvtest.StartMs + 3_600_000

func buildDatedHold(requestMs int64) command.Command {
	hold := kvtest.BuildTransfer("a", "b", 30, 5000)
	hold.RequestID = command.BuildRequestID(requestMs, 0, 1)
	return hold
}

func newVersion4Cluster(t *testing.T) *kvtest.Cluster {
	c := kvtest.NewLegacyCluster(t, 1, map[string]int64{"a": 100, "b": 0})
	c.Shards[0].DropRequestOutcomes(t) // the balances have request IDs of the real time
	c.SetSecrets()
	return c
}

func TestForgottenHoldWithFutureRequestIDIsNotReportedMissing(t *testing.T) {
	for _, kind := range []command.Kind{command.Capture, command.Void} {
		for _, isExpired := range []bool{false, true} {
			c, hold := newVersion4Cluster(t), buildDatedHold(futureRequestMs)
			closing := kvtest.DeriveCommand(kind, hold, 0)
			c.AdvanceAndReload(1, futureRequestMs-kvtest.StartMs, true)
			c.ExpectOutcome(hold, "applied")
			c.AwaitOutcome(closing)
			if isExpired {
				c.Shards[0].Execute(command.ExpireArguments{HorizonMs: futureRequestMs + outcome.BucketWidthMs, KeepsGaps: true}.BuildCommand())
			}
			c.AdvanceAndReload(1, 0, true)
			c.ExpectOutcome(closing, "applied")
			c.AdvanceAndReload(kvtest.RetentionMs, 0, true)
			c.ExpectOutcome(closing, "expired")
			c.ExpectOutcome(kvtest.DeriveCommand(kind, buildDatedHold(futureRequestMs+2*outcome.BucketWidthMs), 0), "hold_not_found")
			if !isExpired {
				c.ExpectOutcome(kvtest.DeriveCommand(kind, buildDatedHold(kvtest.StartMs+c.ClockMs), 0), "hold_not_found")
			}
		}
	}
}

func TestCorrectClocksKeepHoldNotFound(t *testing.T) {
	c := newVersion4Cluster(t)
	for _, requestMs := range []int64{kvtest.StartMs, kvtest.StartMs + command.MaxRequestIDLead.Milliseconds()} {
		hold := buildDatedHold(requestMs)
		c.ExpectOutcome(hold, "applied")
		c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
	}
	c.AdvanceAndReload(1, 0, true)
	c.Shards[0].Execute(command.ExpireArguments{HorizonMs: kvtest.StartMs + outcome.BucketWidthMs}.BuildCommand())
	c.ExpectOutcome(kvtest.DeriveCommand(command.Void, buildDatedHold(kvtest.StartMs-1), 0), "hold_not_found")
	c.AdvanceAndReload(kvtest.RetentionMs, 0, true)
	expectNoFutureRequestIDs(c)
}

// Replicas replay a log without TracksRequestIDs from different checkpoints, and must reach one digest.
func TestAdvanceWithoutFlagTracksNoRequestID(t *testing.T) {
	c, hold := newVersion4Cluster(t), buildDatedHold(futureRequestMs)
	c.ExpectOutcome(hold, "applied")
	c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
	for _, elapsedMs := range []int64{1, kvtest.RetentionMs} {
		c.AdvanceAndReload(elapsedMs, 0, false)
		expectNoFutureRequestIDs(c)
	}
}

func expectNoFutureRequestIDs(c *kvtest.Cluster) {
	c.T.Helper()
	view := c.Shards[0].OpenView()
	defer view.Release()
	for tag := range func(yield stateformat.YieldSection) { view.Outcomes.YieldEarlierTable(yield) } {
		if tag == stateformat.FutureRequestSection {
			c.T.Fatalf("the store tracks a request ID at %d ms", c.ClockMs)
		}
	}
}

func TestRestoredHoldWithFutureRequestIDIsNotReportedMissing(t *testing.T) {
	source, hold := newVersion4Cluster(t), buildDatedHold(futureRequestMs)
	void := kvtest.DeriveCommand(command.Void, hold, 0)
	source.ExpectOutcome(hold, "applied")
	source.ExpectOutcome(void, "applied")
	source.AdvanceAndReload(1, 0, true)
	source.AdvanceAndReload(kvtest.RetentionMs, 0, true)
	view := source.Shards[0].OpenView()
	defer view.Release()

	restored := kvtest.NewLegacyCluster(t, 1, nil)
	runStep := func(step command.RestoreStep, value []byte) {
		restored.ExpectOutcome(command.RestoreArguments{BackupID: 1, Step: step, Records: value}.BuildCommand(), "applied")
	}
	runStep(command.RestoreBegin, nil)
	for record := range view.IterateRecords {
		runStep(command.RestoreRecords, record.Encoded)
	}
	for encoded := range view.Outcomes.IterateRequestOutcomes(futureRequestMs) {
		runStep(command.RestoreRequestIDs, encoded)
	}
	runStep(command.RestoreFinish, nil)
	restored.ExpectOutcome(hold, "applied")
	restored.ExpectOutcome(void, "expired")
	restored.ExpectOutcome(kvtest.DeriveCommand(command.Void, buildDatedHold(futureRequestMs-1), 0), "hold_not_found")
}
