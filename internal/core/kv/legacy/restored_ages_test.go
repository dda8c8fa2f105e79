package legacy_test

import (
	"fmt"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/testsupport/kvtest"
)

func TestRestoredIdempotencyKeysKeepTheRestOfTheirRetention(t *testing.T) {
	kvtest.RunAtVersion(t, protocol.Version3, checkRestoredAges)
	kvtest.RunAtVersion(t, protocol.Version4, checkRestoredAges)
}

func checkRestoredAges(t *testing.T) {
	const keyCount, intervalMs = 16, kvtest.RetentionMs / 16
	buildAdd := func(index int) command.Command {
		add := command.Command{
			Kind: command.Add, Key: []byte("a"),
			Add: command.AddArguments{Delta: 1, MaxBalance: command.NoMaxBalance},
		}
		if err := add.SetIdempotencyKey(fmt.Sprint(index)); err != nil {
			t.Fatal(err)
		}
		return add
	}
	source := kvtest.NewCluster(t, 1, map[string]int64{"a": 0})
	for index := range keyCount {
		source.ExpectOutcome(buildAdd(index), "applied")
		source.AdvanceClock(intervalMs - 1)
	}
	view := source.Shards[0].OpenView()
	defer view.Release()
	restored := kvtest.NewCluster(t, 1, nil)
	sendStep := func(step command.RestoreStep, records []byte) {
		restored.ExpectOutcome(command.RestoreArguments{BackupID: 1, Step: step, Records: records, RetentionMs: kvtest.RetentionMs}.BuildCommand(), "applied")
	}
	sendStep(command.RestoreBegin, nil)
	for record := range view.IterateRecords {
		sendStep(command.RestoreRecords, record.Encoded)
	}
	sendStep(command.RestoreFinish, nil)
	restored.ReloadShard(0)
	// The first reading of the new clock is arbitrary, and must age no key.
	restored.ClockMs = 10 * kvtest.RetentionMs
	const toleranceMs = kvtest.RetentionMs / 64
	for elapsedMs := 0; elapsedMs <= kvtest.RetentionMs; elapsedMs += toleranceMs {
		for index := range keyCount {
			add, ageMs := buildAdd(index), (keyCount-index)*(intervalMs-1)+elapsedMs
			if isKept := restored.Shards[0].GetOutcomes().HasRecord(&add, command.Check{}); ageMs < kvtest.RetentionMs && !isKept || ageMs >= kvtest.RetentionMs+toleranceMs && isKept {
				t.Fatalf("key %d has a record: %t, at an age of %d ms; the retention is %d ms", index, isKept, ageMs, kvtest.RetentionMs)
			}
		}
		restored.AdvanceClock(toleranceMs)
		restored.ReloadShard(0)
	}
}
