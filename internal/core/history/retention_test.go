package history_test

import (
	"errors"
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/stateformat"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func expectPoint(t *testing.T, shard *kvtest.Shard, point historyfile.Point, expected error) {
	t.Helper()
	if err := shard.GetHistory().CheckPoint(point); !errors.Is(err, expected) {
		t.Fatalf("the point %+v gave %v, expected %v", point, err, expected)
	}
}

// putAt logs a Put with the leader's time unixMs, and returns the point before it.
func putAt(shard *kvtest.Shard, unixMs int64) historyfile.Point {
	before := shard.GetHistory().GetEnd()
	put := buildPut("key", "1")
	shard.Index++
	put.RequestID = command.BuildRequestID(kvtest.StartMs, 0, shard.Index)
	shard.Apply(shard.Index, command.AppendTimed(nil, put.AppendTo(nil), unixMs), command.HashKey(put.Key), new(command.Result))
	return before
}

func advanceClock(shard *kvtest.Shard, clockMs, uncertaintyMs, unixMs int64) {
	advance := command.AdvanceArguments{ClockMs: clockMs, RetentionMs: kvtest.RetentionMs, UnixMs: unixMs}
	advance.SetAnchor(command.ClockAnchor{BootID: 1}, uncertaintyMs)
	advance.SetWallTime(command.WallTime{UnixMs: unixMs})
	shard.Execute(advance.BuildCommand())
}

func freezeTail(shard *kvtest.Shard) command.Result {
	return shard.Execute(command.FreezeHistoryArguments{Tail: shard.GetHistory().GetCatalog().GetLastTail() + 1}.BuildCommand())
}

func buildFile(shard *kvtest.Shard, files kvtest.HistoryFiles) command.Command {
	return files.BuildFile(shard.GetHistory().GetFrozenTail(), shard.GetHistory().GetCatalog().GetEnd())
}

func TestRecordsExpireOnlyByTheShardClock(t *testing.T) {
	for name, moveRecords := range map[string]func(*kvtest.Shard){
		"tail":        func(*kvtest.Shard) {},
		"frozen tail": func(shard *kvtest.Shard) { freezeTail(shard) },
		"file": func(shard *kvtest.Shard) {
			freezeTail(shard)
			shard.Execute(buildFile(shard, kvtest.HistoryFiles{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			const uncertaintyMs, recordMs, farFutureMs = 400, 5000, 2 * kvtest.StartMs
			shard := kvtest.NewShard()
			shard.SetHistory(historyRetentionMs, 1)
			first := putAt(shard, recordMs)
			moveRecords(shard)
			advanceClock(shard, 1000, uncertaintyMs, farFutureMs)
			second := putAt(shard, 2)
			shard.ReloadStore(t)

			advanceClock(shard, 1000+uncertaintyMs+historyRetentionMs-1, 0, farFutureMs)
			if state := shard.GetHistory(); state.GetStart() != first || state.GetRetainedSinceMs() != 1 {
				t.Fatalf("history starts at %+v and %d ms before its retention has passed", state.GetStart(), state.GetRetainedSinceMs())
			}
			advanceClock(shard, 1000+uncertaintyMs+historyRetentionMs, 0, 1)
			shard.ReloadStore(t)
			expectPoint(t, shard, first, history.ErrExpired)
			expectPoint(t, shard, second, nil)
			if sinceMs := shard.GetHistory().GetRetainedSinceMs(); sinceMs != recordMs+1 {
				t.Fatalf("retained_since is %d ms, expected %d", sinceMs, recordMs+1)
			}

			advanceClock(shard, 3*historyRetentionMs, 0, 1)
			expectPoint(t, shard, shard.GetHistory().GetEnd(), nil)
			if _, hasDeadline := shard.GetHistory().GetNextDeadlineMs(); hasDeadline || shard.GetHistory().CountDataBytes() != 0 {
				t.Fatal("history has records or a deadline after all of it has expired")
			}
		})
	}
}

func TestPeriodWithoutHistoryIsNeverSilent(t *testing.T) {
	shard := kvtest.NewShard()
	shard.SetHistory(historyRetentionMs, 1000)
	putAt(shard, 9000)
	freezeTail(shard)
	staleFile := buildFile(shard, kvtest.HistoryFiles{})
	end := shard.GetHistory().GetEnd()
	shard.SetHistory(0, 2000)
	expectPoint(t, shard, end, history.ErrOff)
	whileOff := putAt(shard, 3000)
	shard.ReloadStore(t)

	shard.SetHistory(historyRetentionMs, 4000)
	expectPoint(t, shard, end, history.ErrExpired)
	expectPoint(t, shard, whileOff, history.ErrExpired)
	if sinceMs := shard.GetHistory().GetRetainedSinceMs(); sinceMs != 9001 {
		t.Fatalf("retained_since is %d ms, expected a time after the deleted record's 9000", sinceMs)
	}
	shard.SetHistory(0, 10_000)
	shard.SetHistory(historyRetentionMs, 20_000)
	putAt(shard, 21_000)
	if sinceMs := shard.GetHistory().GetRetainedSinceMs(); sinceMs != 20_000 {
		t.Fatalf("retained_since is %d ms, expected the 20000 at which history began", sinceMs)
	}
	if freezeTail(shard).Status != command.StatusOK || shard.Execute(staleFile).Status != command.StatusRejected {
		t.Fatal("the file of a deleted tail was added, or the next tail was not frozen")
	}
}

func TestFileWithOtherRecordsIsRefused(t *testing.T) {
	shard := kvtest.NewShard()
	shard.SetHistory(historyRetentionMs, 1000)
	putAt(shard, 2000)
	freezeTail(shard)
	correct := buildFile(shard, kvtest.HistoryFiles{})
	wrong := correct.GetAddFile()
	wrong.File.Sum++
	if shard.Execute(wrong.BuildCommand()).Status != command.StatusRejected || shard.Execute(correct).Status != command.StatusOK {
		t.Fatal("only the file with the frozen tail's sum must be added")
	}
}

func TestPointFromBeforeRollbackIsRefused(t *testing.T) {
	c := newHistoryCluster(t)
	rollBack := c.SaveShard(0)
	putAt(c.Shards[0], 1000)
	lost := c.Shards[0].GetHistory().GetEnd()
	rollBack()
	expectPoint(t, c.Shards[0], lost, history.ErrAhead)
	putAt(c.Shards[0], 2000)
	putAt(c.Shards[0], 3000)
	expectPoint(t, c.Shards[0], lost, history.ErrDiverged)
}

func TestRecordingAllocatesLessThanOncePerWrite(t *testing.T) {
	shard := kvtest.NewShard()
	shard.SetHistory(historyRetentionMs, kvtest.StartMs)
	put := buildPut("key", "no balance")
	put.Metadata = []byte("note")
	var encoded, timed []byte
	var result command.Result
	count := testing.AllocsPerRun(5000, func() {
		shard.Index++
		put.RequestID = command.BuildRequestID(kvtest.StartMs, 0, shard.Index)
		encoded = put.AppendTo(encoded[:0])
		timed = command.AppendTimed(timed[:0], encoded, kvtest.StartMs)
		shard.Apply(shard.Index, timed, command.HashKey(put.Key), &result)
	})
	if count > 0 || shard.GetHistory().GetEnd().Position < 5000 {
		t.Fatalf("%v allocations per write and %d records, expected 0 and one for each write", count, shard.GetHistory().GetEnd().Position)
	}
}

func TestShorterRetentionFindsOldRecordsWithFewSeals(t *testing.T) {
	const hourMs, dayMs, intervalMs = 3_600_000, 86_400_000, 5000
	shard := kvtest.NewShard()
	shard.SetHistory(30*dayMs, 1)
	for clockMs := int64(intervalMs); clockMs <= dayMs; clockMs += intervalMs {
		putAt(shard, clockMs)
		advanceClock(shard, clockMs, 0, clockMs)
	}
	shard.ReloadStore(t)
	shard.GetHistory().YieldSections(func(tag stateformat.SectionTag, payload []byte) bool {
		if tag == stateformat.HistorySection && len(payload) > 2<<10 {
			t.Errorf("the seals take %d bytes, expected at most 2 KiB", len(payload))
		}
		return true
	})
	shard.SetHistory(hourMs, dayMs)
	advanceClock(shard, dayMs, 0, dayMs)
	if ageMs := dayMs - shard.GetHistory().GetRetainedSinceMs() + 1; ageMs < hourMs || ageMs > hourMs*9/8 {
		t.Errorf("records of up to %d ms remain, expected %d and at most an eighth more", ageMs, hourMs)
	}
}
