package engine

import (
	"testing"
	"time"
)

func TestMachinePacingNeedsASmallBusyMachineAndASlowNetwork(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cpuCount            int
		busyShare           float64
		roundTrip, expected time.Duration
	}{
		"busy":               {4, 0.4, 1500 * time.Microsecond, maxSmallMachineInterval},
		"saturated":          {1, 0.9, 1500 * time.Microsecond, 3 * maxSmallMachineInterval},
		"distant peers":      {4, 0.4, 80 * time.Millisecond, maxSmallMachineInterval},
		"shorter round trip": {2, 0.45, 500 * time.Microsecond, time.Millisecond},
		"low load":           {1, 0.4, 1500 * time.Microsecond, 0},
		"large machine":      {16, 0.9, 1500 * time.Microsecond, 0},
		"fast network":       {1, 0.9, 150 * time.Microsecond, 0},
		"no peers yet":       {1, 0.9, 0, 0},
	} {
		limit := computeMachineIntervalLimit(test.roundTrip, test.cpuCount)
		expected := Pacing{Round: test.expected}
		if name == "saturated" {
			expected.Iteration = test.expected / 2
		}
		if intervals := computeMachineIntervals(limit, test.busyShare, test.cpuCount); intervals != expected {
			t.Errorf("%s: intervals are %+v, expected %+v", name, intervals, expected)
		}
	}
}
