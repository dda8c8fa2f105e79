package core

import (
	"testing"
	"time"
)

func TestFramePacerLimitsOnlyQueueingNodes(t *testing.T) {
	const baseline = 8 * time.Millisecond
	for _, test := range []struct {
		name                       string
		firstLatencyMs, latencyMs  int
		expectedMin, expectedLimit int
	}{
		{"near baseline", 2, 12, 1000, 1000},
		{"distant node", 80, 88, 1000, 1000},
		{"queueing for 20 ms", 2, 30, 50, 56},
		{"queueing beyond the maximum interval", 2, 800, 31, 37},
	} {
		var pacer framePacer
		pacer.reserveFrame(0, time.Duration(test.firstLatencyMs)*time.Millisecond, baseline)
		frameCount := 0
		for now := time.Duration(0); now < time.Second; frameCount++ {
			now += max(pacer.reserveFrame(now, time.Duration(test.latencyMs)*time.Millisecond, baseline), time.Millisecond)
		}
		if frameCount < test.expectedMin || frameCount > test.expectedLimit {
			t.Errorf("%s: %d frames in one second, expected %d to %d", test.name, frameCount, test.expectedMin, test.expectedLimit)
		}
	}
}
