package kv

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

const futureRequestMs = testStartMs + 3_600_000

// advanceAndReload is advanceClock for one shard whose wall time is leadMs ahead.
func (c *testCluster) advanceAndReload(elapsedMs, leadMs int64, tracksRequestIDs bool) {
	c.clockMs += elapsedMs
	advance := command.AdvanceArguments{ClockMs: c.clockMs, RetentionMs: testRetentionMs, UnixMs: testStartMs + c.clockMs + leadMs}
	advance.SetAnchor(command.ClockAnchor{BootID: 1}, 0)
	advance.SetWallTime(command.WallTime{UnixMs: advance.UnixMs, TracksRequestIDs: tracksRequestIDs})
	c.shards[0].execute(advance.BuildCommand())
	c.reloadShard(0)
}

func buildDatedHold(requestMs int64) command.Command {
	hold := buildTransfer("a", "b", 30, 5000)
	hold.RequestID = command.BuildRequestID(requestMs, 0, 1)
	return hold
}

func newVersion4Cluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, map[string]int64{"a": 100, "b": 0})
	c.shards[0].outcomes = outcomeTable{} // the balances have request IDs of the real time
	c.setSecrets()
	return c
}

func TestForgottenHoldWithFutureRequestIDIsNotReportedMissing(t *testing.T) {
	for _, kind := range []command.Kind{command.Capture, command.Void} {
		for _, isExpired := range []bool{false, true} {
			c, hold := newVersion4Cluster(t), buildDatedHold(futureRequestMs)
			closing := deriveCommand(kind, hold, 0)
			c.advanceAndReload(1, futureRequestMs-testStartMs, true)
			c.expectOutcome(hold, "applied")
			c.awaitOutcome(closing)
			if isExpired {
				c.shards[0].execute(command.ExpireArguments{HorizonMs: futureRequestMs + bucketWidthMs, KeepsGaps: true}.BuildCommand())
			}
			c.advanceAndReload(1, 0, true)
			c.expectOutcome(closing, "applied")
			c.advanceAndReload(testRetentionMs, 0, true)
			c.expectOutcome(closing, "expired")
			c.expectOutcome(deriveCommand(kind, buildDatedHold(futureRequestMs+2*bucketWidthMs), 0), "hold_not_found")
			if !isExpired {
				c.expectOutcome(deriveCommand(kind, buildDatedHold(testStartMs+c.clockMs), 0), "hold_not_found")
			}
		}
	}
}

func TestCorrectClocksKeepHoldNotFound(t *testing.T) {
	c := newVersion4Cluster(t)
	for _, requestMs := range []int64{testStartMs, testStartMs + command.MaxRequestIDLead.Milliseconds()} {
		hold := buildDatedHold(requestMs)
		c.expectOutcome(hold, "applied")
		c.expectOutcome(deriveCommand(command.Void, hold, 0), "applied")
	}
	c.advanceAndReload(1, 0, true)
	c.shards[0].execute(command.ExpireArguments{HorizonMs: testStartMs + bucketWidthMs}.BuildCommand())
	c.expectOutcome(deriveCommand(command.Void, buildDatedHold(testStartMs-1), 0), "hold_not_found")
	c.advanceAndReload(testRetentionMs, 0, true)
	if horizonMs := c.shards[0].idempotency.futureRequestHorizonMs; horizonMs != 0 {
		t.Errorf("futureRequestHorizonMs is %d, expected 0", horizonMs)
	}
}

// Replicas replay a log without TracksRequestIDs from different checkpoints, and must reach one digest.
func TestAdvanceWithoutFlagTracksNoRequestID(t *testing.T) {
	c, hold := newVersion4Cluster(t), buildDatedHold(futureRequestMs)
	c.expectOutcome(hold, "applied")
	c.expectOutcome(deriveCommand(command.Void, hold, 0), "applied")
	for _, elapsedMs := range []int64{1, testRetentionMs} {
		c.advanceAndReload(elapsedMs, 0, false)
		if c.shards[0].idempotency.hasFutureRequestIDs() {
			t.Fatalf("the store tracks a request ID at %d ms", c.clockMs)
		}
	}
}

func TestRestoredHoldWithFutureRequestIDIsNotReportedMissing(t *testing.T) {
	source, hold := newVersion4Cluster(t), buildDatedHold(futureRequestMs)
	void := deriveCommand(command.Void, hold, 0)
	source.expectOutcome(hold, "applied")
	source.expectOutcome(void, "applied")
	source.advanceAndReload(1, 0, true)
	source.advanceAndReload(testRetentionMs, 0, true)
	view := source.shards[0].OpenView()
	defer view.Release()

	restored := newTestCluster(t, 1, nil)
	runStep := func(step command.RestoreStep, value []byte) {
		restored.expectOutcome(command.RestoreArguments{BackupID: 1, Step: step, Records: value}.BuildCommand(), "applied")
	}
	runStep(command.RestoreBegin, nil)
	for record := range view.IterateRecords {
		runStep(command.RestoreRecords, record.Encoded)
	}
	for encoded := range view.IterateRequestOutcomes(futureRequestMs) {
		runStep(command.RestoreRequestIDs, encoded)
	}
	runStep(command.RestoreFinish, nil)
	restored.expectOutcome(hold, "applied")
	restored.expectOutcome(void, "expired")
	restored.expectOutcome(deriveCommand(command.Void, buildDatedHold(futureRequestMs-1), 0), "hold_not_found")
}
