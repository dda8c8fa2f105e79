package kv

import (
	"fmt"
	"testing"

	"bunting.example/wqkv/internal/core/command"
)

func TestRestoredIdempotencyKeysKeepTheRestOfTheirRetention(t *testing.T) {
	const keyCount, intervalMs = 16, testRetentionMs / 16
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
	source := newTestCluster(t, 1, map[string]int64{"a": 0})
	for index := range keyCount {
		source.expectOutcome(buildAdd(index), "applied")
		source.advanceClock(intervalMs - 1)
	}
	view := source.shards[0].OpenView()
	defer view.Release()
	restored := newTestCluster(t, 1, nil)
	sendStep := func(step command.RestoreStep, records []byte) {
		restored.expectOutcome(command.RestoreArguments{BackupID: 1, Step: step, Records: records, RetentionMs: testRetentionMs}.BuildCommand(), "applied")
	}
	sendStep(command.RestoreBegin, nil)
	for record := range view.IterateRecords {
		sendStep(command.RestoreRecords, record.Encoded)
	}
	sendStep(command.RestoreFinish, nil)
	restored.reloadShard(0)
	// The first reading of the new clock is arbitrary, and must age no key.
	restored.clockMs = 10 * testRetentionMs
	const toleranceMs = testRetentionMs / generationsPerRetention
	for elapsedMs := 0; elapsedMs <= testRetentionMs; elapsedMs += toleranceMs {
		for index := range keyCount {
			add, ageMs := buildAdd(index), (keyCount-index)*(intervalMs-1)+elapsedMs
			if isKept := restored.shards[0].HasRecord(&add); ageMs < testRetentionMs && !isKept || ageMs >= testRetentionMs+toleranceMs && isKept {
				t.Fatalf("key %d has a record: %t, at an age of %d ms; the retention is %d ms", index, isKept, ageMs, testRetentionMs)
			}
		}
		restored.advanceClock(toleranceMs)
		restored.reloadShard(0)
	}
}
