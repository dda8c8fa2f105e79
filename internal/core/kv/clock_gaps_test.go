package kv

import (
	"fmt"
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

const gapTestTimeoutMs = 1000 * gapTestHourMs

// openTestHold returns the Capture of a new hold.
func openTestHold(c *testCluster, number int) *command.Command {
	hold := withKey(fmt.Sprint(number), buildTransfer("a", "b", 1, gapTestTimeoutMs))
	c.execute(hold)
	capture := deriveCommand(command.Capture, hold, 0)
	return &capture
}

func advanceWithWallTime(s *testShard, clockMs int64, wall command.WallTime) {
	advance := command.AdvanceArguments{ClockMs: clockMs, RetentionMs: gapTestHourMs}
	advance.SetAnchor(command.ClockAnchor{BootID: 1}, 0)
	advance.SetWallTime(wall)
	s.execute(advance.BuildCommand())
}

// expectCaptureDeadline requires that deadlineMs is the first wall time at which a reloaded copy of s refuses capture.
func expectCaptureDeadline(t *testing.T, s *testShard, capture *command.Command, deadlineMs int64) {
	t.Helper()
	view := s.OpenView()
	defer view.Release()
	reloaded := decodeStore(t, encodeView(t, view))
	if before, at := reloaded.MayBeLateCapture(capture, deadlineMs-1, false), reloaded.MayBeLateCapture(capture, deadlineMs, false); before || !at {
		t.Fatalf("MayBeLateCapture is %v before the wall time %d and %v at it, expected false and true", before, deadlineMs, at)
	}
}

func TestUncertaintyOfGapOutlastsCheckpoint(t *testing.T) {
	const uncertaintyMs = 55_000
	c := newTestCluster(t, 1, map[string]int64{"a": 1, "b": 0})
	capture := openTestHold(c, 0)
	advanceWithWallTime(c.shards[0], 1, command.WallTime{UnixMs: gapTestStartMs + uncertaintyMs, UncertaintyMs: uncertaintyMs})
	c.reloadShard(0)
	// The outage equals the error of the first estimate, so the two estimates do not show it.
	advanceWithWallTime(c.shards[0], 2, command.WallTime{UnixMs: gapTestStartMs + uncertaintyMs + 1, MayFollowGap: true})
	expectCaptureDeadline(t, c.shards[0], capture, gapTestStartMs+gapTestTimeoutMs)
}

func TestUnloggedGapsAreBoundedAndReplicatedOnlyAtVersion4(t *testing.T) {
	const holdCount, lostMs = maxUnloggedGaps + 10, 1000
	c := newTestCluster(t, 1, map[string]int64{"a": holdCount, "b": 0})
	var captures []*command.Command
	for number := range int64(holdCount) {
		captures = append(captures, openTestHold(c, int(number)))
		c.shards[0].execute(command.AdvanceArguments{ClockMs: number + 1, RetentionMs: gapTestHourMs, UnixMs: gapTestStartMs + number*lostMs}.BuildCommand())
	}
	if logged, unlogged := c.shards[0].wallClock, c.shards[0].unloggedWallClock; logged.offsetMs != 0 || len(logged.gaps) != 0 || len(unlogged.gaps) != maxUnloggedGaps {
		t.Fatalf("the replicated wall clock is %v with %d unlogged gaps, expected an empty one with %d", logged, len(unlogged.gaps), maxUnloggedGaps)
	}
	wall := command.WallTime{UnixMs: gapTestStartMs + holdCount*lostMs, UnloggedGaps: c.shards[0].EncodeUnloggedGaps()}
	c.reloadShard(0) // a follower that has not applied the earlier Advances
	advanceWithWallTime(c.shards[0], holdCount+1, wall)
	for _, number := range []int64{0, holdCount / 2, holdCount - 1} {
		expectCaptureDeadline(t, c.shards[0], captures[number], gapTestStartMs+number*lostMs+gapTestTimeoutMs)
	}
}
