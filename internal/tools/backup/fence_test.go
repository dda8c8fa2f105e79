package backup

import (
	"strings"
	"testing"
	"time"
)

func TestVersionFloorExceedsVersionsIssuedAfterBackup(t *testing.T) {
	startedAt := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	now := startedAt.Add(time.Hour)
	const issuedCount = 3600 * 500_000
	// The second case is a cluster whose versions are ahead of this machine's clock.
	for _, maxVersion := range []uint64{1000, uint64(now.AddDate(1, 0, 0).UnixMicro())} {
		manifest := &Manifest{StartedAt: startedAt, Shards: []ShardFile{{MaxVersion: 5}, {MaxVersion: maxVersion}}}
		floor := computeVersionFloor(manifest, now)
		if floor <= maxVersion+issuedCount || floor >= 1<<53 {
			t.Errorf("floor is %d, expected above %d and below 2^53", floor, maxVersion+issuedCount)
		}
		if laterFloor := computeVersionFloor(manifest, now.Add(time.Hour)); laterFloor <= floor+issuedCount {
			t.Errorf("floor of a later restore is %d, expected above %d", laterFloor, floor+issuedCount)
		}
	}
}

func TestRestoreNamesFutureRequestIDsOfOldBackup(t *testing.T) {
	now := time.Now()
	describeRefusals := func(lead time.Duration) string {
		// The manifest's dates are those of the machine that made the backup, so they must not count.
		manifest := &Manifest{FinishedAt: now.Add(24 * time.Hour), Shards: []ShardFile{{}, {RequestHorizonMs: now.Add(lead).UnixMilli()}}}
		return (&Backup{Manifest: manifest, shards: make([]verifiedShard, 2)}).DescribeRefusedRequestIDs(now)
	}
	note := describeRefusals(time.Second)
	if note != "" {
		t.Errorf("the note is %q, expected none", note)
	}
	const year = 365 * 24 * time.Hour
	note = describeRefusals(year)
	if !strings.Contains(note, "UUIDv7 until "+now.Add(year).UTC().Format(time.DateOnly)) {
		t.Errorf("the note is %q, expected it to name the UUID version and the date", note)
	}
}

func TestRestoreKeepsIdempotencyHorizonOfOldBackup(t *testing.T) {
	now := time.Now()
	for age, expected := range map[time.Duration]time.Time{time.Hour: now.Add(-time.Hour), -time.Hour: now} {
		manifest := &Manifest{Shards: []ShardFile{{}, {IdempotencyHorizonMs: now.Add(-age).UnixMilli()}}}
		horizons := (&Backup{Manifest: manifest, shards: make([]verifiedShard, 2)}).mergeHorizons(now)
		if horizons.SentMs != expected.UnixMilli() {
			t.Errorf("a horizon of age %v gives SentMs %d, expected %d", age, horizons.SentMs, expected.UnixMilli())
		}
	}
}

func TestBackupOfShardRestoredWithoutBackupTimeHasNone(t *testing.T) {
	now := time.Now()
	for maxVersion, expectedMs := range map[uint64]int64{1000: now.Add(-maxBackupTimeError).UnixMilli(), uint64(now.UnixMicro()): 0} {
		manifest := &Manifest{StartedAt: now, Consistency: ConsistencySnapshot, Shards: []ShardFile{{MaxVersion: maxVersion}}}
		timeMs := (&Backup{Manifest: manifest, shards: make([]verifiedShard, 1)}).getBackupTimeMs(now)
		if timeMs != expectedMs {
			t.Errorf("with max_version %d the backup's time is %d, expected %d", maxVersion, timeMs, expectedMs)
		}
	}
}
