package node

import (
	"math"
	"strings"
	"testing"
	"time"
)

func TestForecastFollowsTheGrowthOfTheLastDay(t *testing.T) {
	const roomBytes = 1 << 40
	var window growthWindow
	var now time.Duration
	grow := func(duration time.Duration, bytesPerSecond int64) DiskForecast {
		for end := now + duration; now < end; {
			now += time.Second
			window.addGrowth(now, bytesPerSecond)
		}
		return window.buildForecast(roomBytes)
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
