package node

import (
	"testing"
	"time"
)

func TestMachinePacingNeedsASmallBusyMachineAndASlowNetwork(t *testing.T) {
	for name, test := range map[string]struct {
		cpuCount            int
		machineCores        float64
		roundTrip, expected time.Duration
	}{
		"small and busy":     {1, 0.9, 1500 * time.Microsecond, maxSmallMachineInterval},
		"distant peers":      {4, 2, 80 * time.Millisecond, maxSmallMachineInterval},
		"shorter round trip": {2, 1, 500 * time.Microsecond, time.Millisecond},
		"low load":           {1, 0.4, 1500 * time.Microsecond, 0},
		"large machine":      {16, 12, 1500 * time.Microsecond, 0},
		"fast network":       {1, 0.9, 150 * time.Microsecond, 0},
		"no peers yet":       {1, 0.9, 0, 0},
	} {
		limit := computeMachineIntervalLimit(test.roundTrip, test.cpuCount)
		if interval := scaleInterval(limit, test.machineCores, machinePacingCores); interval != test.expected {
			t.Errorf("%s: interval is %v, expected %v", name, interval, test.expected)
		}
	}
}
