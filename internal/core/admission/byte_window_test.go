package admission

import (
	"fmt"
	"testing"
	"time"
)

const largeWriteBytes = 64 << 10

// runSaturatedLink keeps a window full in front of a link that serves one write at a time, and returns the figures of the last second.
func runSaturatedLink(roundTrip time.Duration, bytesPerSecond int) (utilization float64, maxLatency time.Duration) {
	type inFlightWrite struct {
		id     WriteID
		doneAt time.Duration
	}
	const duration = 5 * time.Second
	var window ByteWindow[time.Duration]
	var inFlight []inFlightWrite
	var idleAt time.Duration
	serviceTime := largeWriteBytes * time.Second / time.Duration(bytesPerSecond)
	for now := time.Millisecond; now < duration; now = inFlight[0].doneAt {
		window.AddBaseLatency(roundTrip, now)
		for ; len(inFlight) > 0 && inFlight[0].doneAt <= now; inFlight = inFlight[1:] {
			if startedAt := window.FinishWrite(inFlight[0].id, true, now); now > duration-time.Second {
				utilization += serviceTime.Seconds()
				maxLatency = max(maxLatency, now-startedAt)
			}
		}
		for window.GetStartTime(now) <= now {
			idleAt = max(idleAt, now) + serviceTime
			inFlight = append(inFlight, inFlightWrite{window.StartWrite(now, largeWriteBytes, now), idleAt + roundTrip})
		}
	}
	return utilization, maxLatency
}

func TestByteWindowFillsALinkWithLittleDelay(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		for _, bytesPerSecond := range []int{50 << 20, 500 << 20} {
			t.Run(fmt.Sprintf("%v, %d MiB per second", roundTrip, bytesPerSecond>>20), func(t *testing.T) {
				utilization, latency := runSaturatedLink(roundTrip, bytesPerSecond)
				if limit := 3*roundTrip + 2*lateMargin; utilization < 0.95 || latency > limit {
					t.Errorf("the utilization is %.2f and the highest latency %v, expected at least 0.95 and at most %v", utilization, latency, limit)
				}
			})
		}
	}
}

func TestUnansweredWriteMakesRoomOnceItExpires(t *testing.T) {
	var window ByteWindow[string]
	now := time.Second
	window.AddBaseLatency(time.Millisecond, now)
	stalled := window.StartWrite("stalled", 2*largeWriteBytes, now)
	expiresAt := now + expiryFactor*(baseLatencyFactor*time.Millisecond+lateMargin)
	for _, at := range []time.Duration{now, expiresAt} {
		if startAt := window.GetStartTime(at); startAt != expiresAt {
			t.Fatalf("at %v the next write may start at %v, expected %v", at, startAt, expiresAt)
		}
	}
	next := window.StartWrite("next", 2*largeWriteBytes, expiresAt)
	if item := window.FinishWrite(stalled, false, expiresAt); item != "stalled" || window.GetStartTime(expiresAt) == expiresAt {
		t.Errorf("the expired write returned %q and the window has room, expected \"stalled\" and none", item)
	}
	if item := window.FinishWrite(next, true, expiresAt); item != "next" || window.usedBytes != 0 || window.writes.Len() != 0 {
		t.Errorf("the last write returned %q and left %+v, expected \"next\" and an empty window", item, window)
	}
}

func TestBaseLatencyFollowsASlowerNetwork(t *testing.T) {
	var window ByteWindow[int]
	window.AddBaseLatency(time.Millisecond, time.Second)
	for now := time.Second; now <= time.Second+2*baseLatencyPeriod; now += time.Second {
		window.AddBaseLatency(time.Second, now)
		if isLow := window.getLateLatency() < time.Second; isLow != (now < time.Second+2*baseLatencyPeriod) {
			t.Fatalf("at %v a write is late after %v", now, window.getLateLatency())
		}
	}
}

func TestLateWritesArePacedOnlyBesideSmallWrites(t *testing.T) {
	const baseLatency, pacedInterval = time.Millisecond, largeWriteBytes * time.Second / maxPacedBytesPerSecond * 3
	const lateLatency = baseLatencyFactor*baseLatency + 2*lateMargin
	for name, testCase := range map[string]struct {
		latency, smallWriteAge, pause, expectedDelay time.Duration
	}{
		"late beside a small write":     {latency: lateLatency, expectedDelay: pacedInterval - pacingCredit},
		"timely beside a small write":   {latency: baseLatency},
		"late long after a small write": {latency: lateLatency, smallWriteAge: pacingPeriod},
		"long after a late write":       {latency: lateLatency, pause: pacingPeriod},
	} {
		t.Run(name, func(t *testing.T) {
			var window ByteWindow[string]
			now := time.Second
			window.AddBaseLatency(baseLatency, now)
			window.FinishWrite(window.StartWrite("first", largeWriteBytes, now), true, now+testCase.latency)
			now += testCase.latency + testCase.pause
			window.NoteSmallWrite(now - testCase.smallWriteAge)
			window.FinishWrite(window.StartWrite("second", 100*largeWriteBytes, now), true, now)
			if delay := window.GetStartTime(now) - now; delay != testCase.expectedDelay {
				t.Errorf("the next write waits for %v, expected %v", delay, testCase.expectedDelay)
			}
		})
	}
}
