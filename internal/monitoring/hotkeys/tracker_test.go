package hotkeys

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

// runSeconds offers requestCount requests in each of secondCount seconds after start, and returns the end.
func runSeconds(tracker *Tracker, start time.Duration, secondCount, requestCount int, buildSample func(index int) Sample) time.Duration {
	for second := range secondCount {
		tracker.StartPeriod(start + time.Duration(second)*time.Second)
		for index := range requestCount {
			if !tracker.Skip() {
				sample := buildSample(second*requestCount + index)
				sample.Weight = tracker.DrawWeight()
				tracker.Record(sample)
			}
		}
	}
	return start + time.Duration(secondCount)*time.Second
}

func buildColdSample(index int) Sample { return Sample{Key: fmt.Sprint("cold", index), Shard: 1} }

func TestLightLoadIsCountedExactly(t *testing.T) {
	var tracker Tracker
	now := runSeconds(&tracker, 0, 7, 60, func(index int) Sample { return Sample{Key: "a", Shard: 2, Class: Class(index % 3)} })
	keys, shards := tracker.GetWindow(now).ListBusiest()
	if len(keys) != 1 || len(shards) != 1 || keys[0].Key != "a" || shards[0].Shard != 2 {
		t.Fatalf("keys are %v and shards %v, expected key a in shard 2", keys, shards)
	}
	for class, perSecond := range keys[0].PerSecond {
		if math.Abs(perSecond-20) > 1e-6 {
			t.Errorf("class %d has %v requests per second, expected 20", class, perSecond)
		}
	}
}

// The key gets about 120 samples, so the limits are more than six standard deviations away.
func TestKeyWithOnePercentAppearsAndLeavesWithinTheWindow(t *testing.T) {
	const requestCount = 200_000
	var tracker Tracker
	now := runSeconds(&tracker, 0, 5, requestCount, buildColdSample)
	now = runSeconds(&tracker, now, 5, requestCount, func(index int) Sample {
		if index%100 == 0 {
			return Sample{Key: "hot", Shard: 2, Class: Write}
		}
		return buildColdSample(index)
	})
	keys, shards := tracker.GetWindow(now).ListBusiest()
	if len(keys) != 1 || keys[0].Key != "hot" || keys[0].PerSecond[Write] < 300 || keys[0].PerSecond[Write] > 5000 {
		t.Errorf("keys are %v, expected only hot, with about 2,000 writes per second", keys)
	}
	if math.Abs(shards[0].PerSecond[Read]/requestCount-0.99) > 0.1 {
		t.Errorf("shards are %v, expected about %d reads per second in shard 1", shards, requestCount)
	}
	if count := len(tracker.periods[0].samples); count > 11*levelSampleCount {
		t.Errorf("one period has %d samples of %d requests", count, requestCount)
	}
	now = runSeconds(&tracker, now, 5, requestCount, buildColdSample)
	keys, _ = tracker.GetWindow(now).ListBusiest()
	if slices.ContainsFunc(keys, func(rate Rate) bool { return rate.Key == "hot" }) {
		t.Errorf("keys are %v after the hot key's requests have ended", keys)
	}
}
