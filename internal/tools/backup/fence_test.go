package backup

import (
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
