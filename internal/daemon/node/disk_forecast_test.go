package node

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/engine"
)

func TestForecastFollowsTheGrowthOfTheLastDay(t *testing.T) {
	const roomBytes = 1 << 40
	var window growthWindow
	var now time.Duration
	grow := func(duration time.Duration, bytesPerSecond int64) DiskForecast {
		for end := now + duration; now < end; {
			now += time.Second
			window.addGrowth(now, engine.DiskUsage{GrowthBytes: bytesPerSecond})
		}
		return window.buildForecast(roomBytes, 0)
	}
	expectDays := func(forecast DiskForecast, meanBytesPerSecond float64) {
		t.Helper()
		expected := roomBytes / (meanBytesPerSecond * day.Seconds())
		if actual := forecast.ComputeDaysUntilFull(); math.Abs(actual/expected-1) > 0.02 {
			t.Errorf("after %v the forecast is %.1f days, expected %.1f", now, actual, expected)
		}
	}
	expectDays(grow(time.Minute, 150_000), 150_000)
	grow(3*day, 150_000)
	expectDays(grow(day/2, 50_000), 100_000)
	expectDays(grow(day, 50_000), 50_000)
	if days := grow(2*day, -1000).ComputeDaysUntilFull(); !math.IsInf(days, 1) {
		t.Errorf("the forecast for replicas that shrink is %.1f days, expected infinity", days)
	}
	if maxCount := int(growthWindowDuration / growthSampleInterval); len(window.kept) > maxCount {
		t.Errorf("the window has %d samples, expected at most %d", len(window.kept), maxCount)
	}
}

func TestForecastEndsTheGrowthOfHistoryAtItsRetention(t *testing.T) {
	const gigabyte = 1_000_000_000
	for name, test := range map[string]struct {
		roomGB, storedGB, addedGB, expiredGB, otherGB int64
		expectedDays                                  float64
	}{
		"full within the retention": {roomGB: 150, storedGB: 10, addedGB: 10, otherGB: 5, expectedDays: 10},
		"full after the retention":  {roomGB: 805, storedGB: 10, addedGB: 10, otherGB: 5, expectedDays: 100},
		"only history":              {roomGB: 805, storedGB: 10, addedGB: 10, expectedDays: math.Inf(1)},
		"steady history":            {roomGB: 500, storedGB: 300, addedGB: 10, expiredGB: 10, otherGB: 5, expectedDays: 100},
		"doubled load":              {roomGB: 200, storedGB: 310, addedGB: 20, expiredGB: 10, expectedDays: 20},
	} {
		var window growthWindow
		window.addGrowth(day/2, engine.DiskUsage{
			GrowthBytes: (test.addedGB - test.expiredGB + test.otherGB) * gigabyte / 2, HistoryBytes: test.storedGB * gigabyte,
			AddedHistoryBytes: test.addedGB * gigabyte / 2, ExpiredHistoryBytes: test.expiredGB * gigabyte / 2,
		})
		days := window.buildForecast(test.roomGB*gigabyte, 30*day).ComputeDaysUntilFull()
		if days < test.expectedDays-0.01 || days > test.expectedDays+0.01 {
			t.Errorf("%s: the forecast is %.2f days, expected %.0f", name, days, test.expectedDays)
		}
	}
}

// K501: a limited node needs more space than the one at which it became limited.
func TestDiskLimitMessageIncludesHysteresis(t *testing.T) {
	n := startArchivePair(t, nil).receiver
	n.config.MinFreeDiskBytes = 1 << 60
	for wasLimited, minimumMiB := range map[bool]int64{false: 1 << 40, true: 1<<40 + maxDiskHysteresisBytes>>20} {
		expectedSuffix := fmt.Sprintf("below its minimum of %d MiB", minimumMiB)
		if _, message := n.measureFreeSpace(0, wasLimited); !strings.HasSuffix(message, expectedSuffix) {
			t.Errorf("with wasLimited %v the message is %q, expected the suffix %q", wasLimited, message, expectedSuffix)
		}
	}
}

func TestNodeRefusesNewDataWhileMergesStillHaveRoom(t *testing.T) {
	const archiveBytes = 8 << 20
	pair := startArchivePair(t, nil)
	n := pair.receiver
	n.config.MinFreeDiskBytes = n.GetFreeDiskBytes() - archiveBytes/2
	if _, message := n.measureFreeSpace(0, false); message != "" {
		t.Fatalf("a node without an archive is limited: %s", message)
	}
	n.archive.listedBytes.Store(archiveBytes)
	if space, message := n.measureFreeSpace(0, false); space.DiskBytes != 0 || !strings.Contains(message, "free disk space") {
		t.Errorf("the node has room for %d bytes and the limit %q, expected it to keep the rest for merges", space.DiskBytes, message)
	}
	requireNoError(t, n.fetchArchiveFile(pair.fetch))
}
