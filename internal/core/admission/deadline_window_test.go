package admission

import (
	"testing"
	"time"
)

// runDeadlineLoad offers offeredCount writes per millisecond for 4 s to a node that finishes 10 in order, none before its latency.
// It returns how many of the last 2 s finished within timeout, and how many were refused.
func runDeadlineLoad(offeredCount int, timeout time.Duration, getLatency func(index int) time.Duration) (timelyCount, refusedCount int) {
	const capacity, duration = 10, 4 * time.Second
	var window DeadlineWindow
	startTimesByEnd := map[time.Duration][]time.Duration{}
	servedCount, index := 0, 0
	for now := time.Duration(0); now < duration; now += time.Millisecond {
		for _, startedAt := range startTimesByEnd[now] {
			window.FinishWrite()
			window.NoteAnswer(now-startedAt, timeout)
			if now >= duration/2 && now-startedAt <= timeout {
				timelyCount++
			}
		}
		servedCount = max(servedCount, int(now.Milliseconds())*capacity)
		for range offeredCount {
			switch {
			case window.HasRoom(timeout, now):
				window.StartWrite()
				servedCount++
				index++
				endsAt := time.Duration(servedCount/capacity)*time.Millisecond + getLatency(index)
				startTimesByEnd[endsAt] = append(startTimesByEnd[endsAt], now)
			case now >= duration/2:
				refusedCount++
			}
		}
	}
	return timelyCount, refusedCount
}

func TestOverloadFinishesWithinShortTimeouts(t *testing.T) {
	for _, offeredCount := range []int{12, 25} {
		timelyCount, _ := runDeadlineLoad(offeredCount, 150*time.Millisecond, func(int) time.Duration { return 10 * time.Millisecond })
		if timelyCount < 19_000 {
			t.Errorf("at %d writes/ms, %d finished in time, expected at least 19,000 of the capacity of 20,000", offeredCount, timelyCount)
		}
	}
}

func TestOneSlowNodeShrinksNoDeadlineWindow(t *testing.T) {
	_, refusedCount := runDeadlineLoad(8, 150*time.Millisecond, func(index int) time.Duration {
		if index%7 == 0 {
			return 1600 * time.Millisecond
		}
		return 100 * time.Millisecond
	})
	if refusedCount > 0 {
		t.Errorf("%d writes were refused below the capacity", refusedCount)
	}
}

func TestDeadlineWindowOpensAfterAPause(t *testing.T) {
	_, refusedCount := runDeadlineLoad(8, 150*time.Millisecond, func(index int) time.Duration {
		return max(10*time.Millisecond, 500*time.Millisecond-time.Duration(index/8)*time.Millisecond)
	})
	if refusedCount > 0 {
		t.Errorf("%d writes were refused over 1.5 s after the pause", refusedCount)
	}
}
