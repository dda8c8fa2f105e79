package sim

import (
	"fmt"
	"testing"
	"time"
)

// runSmallOnsets fails for a failed call too. The limits are in virtual time, so the machine's load does not affect them.
func runSmallOnsets(t *testing.T, name string, configure func(*OnsetConfig), maxLongestCall time.Duration) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(name, " seed ", seed), func(t *testing.T) {
			t.Parallel()
			config := buildSmallOnsetConfig(name, seed)
			config.RatePerNode = 300
			config.Seconds = 3
			configure(&config)
			report, err := RunOnset(config)
			if err != nil {
				t.Fatal(err)
			}
			if p999 := report.WriteP999BySecond[0]; config.MaxWriteP999 != 0 && p999 > config.MaxWriteP999 {
				t.Errorf("write p99.9 in the first second is %v, expected at most %v", p999, config.MaxWriteP999)
			}
			if report.LongestCall > maxLongestCall || report.FailedCount > 0 {
				t.Errorf("the longest call took %v and %d calls failed, expected at most %v and 0", report.LongestCall, report.FailedCount, maxLongestCall)
			}
		})
	}
}

func TestOnsetStaysWithinItsSlowHops(t *testing.T) {
	keepDefaults := func(*OnsetConfig) {}
	runSmallOnsets(t, "onset-3-of-9", keepDefaults, 1100*millisecond)
	runSmallOnsets(t, "onset-4-of-9", keepDefaults, 2700*millisecond)
	runSmallOnsets(t, "onset-4-disks", keepDefaults, 2700*millisecond)
}

// A write that starts with the onset takes five delays: two until the leader hears a quorum again, and three of its own.
func TestOnsetOfNearlyAllNodesFailsNoCall(t *testing.T) {
	lowerRate := func(config *OnsetConfig) {
		config.RatePerNode = 100
		config.Seconds = 2
	}
	for _, name := range []string{"onset-7-of-9", "onset-8-of-9", "onset-9-of-9"} {
		runSmallOnsets(t, name, lowerRate, 4500*millisecond)
	}
}

func TestOnsetSeeds(t *testing.T) {
	requireReachedStates(t, Run, firstExtendedSeed+onsetSeedOffset, onsetSeedInterval, 60, requestedChangeCountName)
}

// A fourth node has lost its votes to an earlier pause, or is slow by 25 ms.
func TestOnsetBesideAnEarlierFaultTakesOneSlowHop(t *testing.T) {
	for _, earlier := range []EarlierFault{EarlierPause, EarlierMildDelay} {
		runSmallOnsets(t, "onset-3-of-9", func(config *OnsetConfig) { config.EarlierFault = earlier }, 1100*millisecond)
	}
}
