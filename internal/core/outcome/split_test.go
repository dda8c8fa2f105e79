package outcome_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestSplitKeepsAHoldWithItsClosingAndNoLaterRecord(t *testing.T) {
	c := newTimedCluster(t)
	shard := c.Shards[0]
	hold := kvtest.WithKey("hold", buildDatedHold(c.getTimeMs()))
	returned := kvtest.WithKey("returned", kvtest.BuildAdd("a", -1))
	c.ExpectOutcome(hold, "applied")
	c.ExpectOutcome(kvtest.DeriveCommand(command.Void, hold, 0), "applied")
	c.ExpectOutcome(returned, "applied")
	shard.FreezeTail(c.getTimeMs())
	c.ExpectOutcome(kvtest.WithKey("later", kvtest.BuildAdd("a", -1)), "applied")

	split := command.SplitFrozenTailArguments{Tail: shard.GetOutcomes().GetFrozenTail().Number, MaxBytes: 1}.BuildCommand()
	if first, repeat := c.Execute(split), c.Execute(split); first.Status != command.StatusOK || repeat.Status != command.StatusRejected {
		t.Fatalf("the split gave %v and its repeat %v, expected that only the first has an effect", first.Status, repeat.Status)
	}
	c.ReloadShard(0)
	if count := c.Shards[0].GetOutcomes().GetFrozenTail().GetSummary().RecordCount; count != 2 {
		t.Errorf("the frozen tail has %d records, expected the hold and its closing", count)
	}
	if result := c.Execute(returned); result.Balance != 999 {
		t.Errorf("the resend of a returned record gave %+v, expected its first outcome", result)
	}
}
