package backup

import (
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/outcome"
)

func TestBackupTimePrecedesEveryLostWrite(t *testing.T) {
	startedAt := time.UnixMilli(1_000_000)
	for name, test := range map[string]struct {
		consistency             Consistency
		inheritedMs, expectedMs int64
	}{
		"snapshot":                     {ConsistencySnapshot, 0, 999_000},
		"salvage":                      {ConsistencyNone, 0, 0},
		"backup of a restored cluster": {ConsistencySnapshot, 5000, 5000},
	} {
		horizons, err := outcome.DecodeHorizons(new(outcome.Horizons{BackupTimeMs: test.inheritedMs}).AppendTo(nil))
		if err != nil {
			t.Fatal(err)
		}
		verified := Backup{Manifest: &Manifest{StartedAt: startedAt, Consistency: test.consistency}, shards: []verifiedShard{{horizons: &horizons}}}
		timeMs := verified.getBackupTimeMs(startedAt.Add(time.Hour))
		if timeMs != test.expectedMs {
			t.Errorf("%s: the time is %d, expected %d", name, timeMs, test.expectedMs)
		}
	}
}

func TestNoteSaysWhenCapturesNeedExpiresAt(t *testing.T) {
	for consistency, expected := range map[Consistency]string{ConsistencySnapshot: "once hold_timeout has passed", ConsistencyNone: "from now on"} {
		verified := Backup{Manifest: &Manifest{Consistency: consistency}, shards: []verifiedShard{{horizons: &outcome.Horizons{}, recordCount: 1}}}
		if note := verified.DescribeRefusedCaptures(); !strings.Contains(note, expected) {
			t.Errorf("the note for the consistency %s is %q, expected it to contain %q", consistency, note, expected)
		}
	}
}

func TestIdentityBoundNeedsSnapshotOfOnlyDatedShards(t *testing.T) {
	for name, test := range map[string]struct {
		consistency              Consistency
		otherBoundMs, expectedMs int64
	}{
		"snapshot":      {ConsistencySnapshot, 5, 7},
		"undated shard": {ConsistencySnapshot, 0, 0},
		"salvage":       {ConsistencyNone, 5, 0},
	} {
		verified := Backup{Manifest: &Manifest{Consistency: test.consistency}, shards: []verifiedShard{{identityBoundMs: 7}, {identityBoundMs: test.otherBoundMs}}}
		if boundMs := verified.getIdentityBoundMs(); boundMs != test.expectedMs {
			t.Errorf("%s: the bound is %d, expected %d", name, boundMs, test.expectedMs)
		}
	}
}
