package payment_test

import (
	"fmt"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/payment"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

const gapTestTimeoutMs = 1000 * kvtest.GapTestHourMs

// openTestHold returns the Capture of a new hold.
func openTestHold(c *kvtest.Cluster, number int) *command.Command {
	hold := kvtest.WithKey(fmt.Sprint(number), kvtest.BuildTransfer("a", "b", 1, gapTestTimeoutMs))
	c.Execute(hold)
	capture := kvtest.DeriveCommand(command.Capture, hold, 0)
	return &capture
}

func advanceWithWallTime(s *kvtest.Shard, clockMs int64, wall command.WallTime) {
	advance := command.AdvanceArguments{ClockMs: clockMs, RetentionMs: kvtest.GapTestHourMs}
	advance.SetAnchor(command.ClockAnchor{BootID: 1}, 0)
	advance.SetWallTime(wall)
	s.Execute(advance.BuildCommand())
}

// expectCaptureDeadline requires that deadlineMs is the first wall time at which a reloaded copy of s refuses capture.
func expectCaptureDeadline(t *testing.T, s *kvtest.Shard, capture *command.Command, deadlineMs int64) {
	t.Helper()
	view := s.OpenView()
	defer view.Release()
	reloaded := kvtest.DecodeStore(t, kvtest.EncodeView(t, view))
	if before, at := reloaded.GetPayments().MayBeLateCapture(capture, deadlineMs-1, false), reloaded.GetPayments().MayBeLateCapture(capture, deadlineMs, false); before || !at {
		t.Fatalf("MayBeLateCapture is %v before the wall time %d and %v at it, expected false and true", before, deadlineMs, at)
	}
}

func TestUncertaintyOfGapOutlastsCheckpoint(t *testing.T) {
	const uncertaintyMs = 55_000
	c := kvtest.NewLegacyCluster(t, 1, map[string]int64{"a": 1, "b": 0})
	capture := openTestHold(c, 0)
	advanceWithWallTime(c.Shards[0], 1, command.WallTime{UnixMs: kvtest.GapTestStartMs + uncertaintyMs, UncertaintyMs: uncertaintyMs})
	c.ReloadShard(0)
	// The outage equals the error of the first estimate, so the two estimates do not show it.
	advanceWithWallTime(c.Shards[0], 2, command.WallTime{UnixMs: kvtest.GapTestStartMs + uncertaintyMs + 1, MayFollowGap: true})
	expectCaptureDeadline(t, c.Shards[0], capture, kvtest.GapTestStartMs+gapTestTimeoutMs)
}

func TestUnloggedGapsAreBoundedAndReplicatedOnlyAtVersion4(t *testing.T) {
	const holdCount, lostMs = payment.MaxUnloggedGaps + 10, 1000
	c := kvtest.NewLegacyCluster(t, 1, map[string]int64{"a": holdCount, "b": 0})
	var captures []*command.Command
	for number := range int64(holdCount) {
		captures = append(captures, openTestHold(c, int(number)))
		c.Shards[0].Execute(command.AdvanceArguments{ClockMs: number + 1, RetentionMs: kvtest.GapTestHourMs, UnixMs: kvtest.GapTestStartMs + number*lostMs}.BuildCommand())
	}
	if c.Shards[0].GetPayments().HasLoggedWallClock() || c.Shards[0].GetPayments().CountUnloggedGaps() != payment.MaxUnloggedGaps {
		t.Fatalf("the wall clock is replicated: %v, with %d unlogged gaps, expected false and %d",
			c.Shards[0].GetPayments().HasLoggedWallClock(), c.Shards[0].GetPayments().CountUnloggedGaps(), payment.MaxUnloggedGaps)
	}
	wall := command.WallTime{UnixMs: kvtest.GapTestStartMs + holdCount*lostMs, UnloggedGaps: c.Shards[0].GetPayments().EncodeUnloggedGaps()}
	c.ReloadShard(0) // a follower that has not applied the earlier Advances
	advanceWithWallTime(c.Shards[0], holdCount+1, wall)
	for _, number := range []int64{0, holdCount / 2, holdCount - 1} {
		expectCaptureDeadline(t, c.Shards[0], captures[number], kvtest.GapTestStartMs+number*lostMs+gapTestTimeoutMs)
	}
}
