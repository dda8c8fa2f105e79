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

func TestRestoreWaitsOnlyForRequestIDsThatCorrectClocksAdmit(t *testing.T) {
	now := time.Now().Truncate(time.Millisecond)
	findHorizon := func(lead time.Duration, options RestoreOptions) (time.Time, error) {
		manifest := &Manifest{FinishedAt: now, Shards: []ShardFile{{}, {RequestHorizonMs: now.Add(lead).UnixMilli()}}}
		return (&Backup{Manifest: manifest}).FindRequestHorizon(options)
	}
	if horizon, err := findHorizon(10*time.Minute, RestoreOptions{}); err != nil || horizon.Sub(now) != 10*time.Minute {
		t.Errorf("the horizon is %v ahead with error %v, expected 10m", horizon.Sub(now), err)
	}
	const year = 365 * 24 * time.Hour
	if _, err := findHorizon(year, RestoreOptions{}); err == nil || !strings.Contains(err.Error(), now.Add(year).UTC().Format(time.DateOnly)) {
		t.Errorf("the error is %v, expected it to name the date of the request ID", err)
	}
	if horizon, err := findHorizon(year, RestoreOptions{IgnoresFutureRequestIDs: true}); err != nil || horizon.Sub(now) != maxHorizonWait {
		t.Errorf("the horizon is %v ahead with error %v, expected %v", horizon.Sub(now), err, maxHorizonWait)
	}
}
