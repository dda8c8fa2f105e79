package backup

import (
	"slices"
	"testing"
	"time"
)

func TestPauseFollowsFastestRoundAfterInitialAttempts(t *testing.T) {
	const initialPause = 40 * time.Millisecond
	for name, test := range map[string]struct {
		isExtensible bool
		// initialRoundMs is the round of the initial attempts, and laterRoundsMs those of the next ones; 0 is a failure.
		initialRoundMs                  int64
		laterRoundsMs, expectedPausesMs []int64
	}{
		"distant leaders":                  {true, 150, []int64{150, 150, 150, 150}, []int64{300, 600, 1000, 1000, 0}},
		"slow Savepoint round":             {true, 5, []int64{5, 2000, 5, 5}, []int64{80, 160, 320, 640, 0}},
		"round above the longest pause":    {true, 1600, nil, []int64{0}},
		"fixed pause":                      {false, 150, nil, []int64{0}},
		"shard returns after the attempts": {true, 0, []int64{0, 5, 0}, []int64{0, 0, 80, 0}},
	} {
		schedule := newPauseSchedule(initialPause, test.isExtensible)
		for range maxPausedAttempts {
			if schedule.pause != initialPause {
				t.Errorf("%s: an initial attempt has the pause %v, expected %v", name, schedule.pause, initialPause)
			}
			schedule.recordAttempt(time.Duration(test.initialRoundMs) * time.Millisecond)
		}
		pausesMs := []int64{schedule.pause.Milliseconds()}
		for _, roundMs := range test.laterRoundsMs {
			schedule.recordAttempt(time.Duration(roundMs) * time.Millisecond)
			pausesMs = append(pausesMs, schedule.pause.Milliseconds())
		}
		if !slices.Equal(pausesMs, test.expectedPausesMs) {
			t.Errorf("%s: the later pauses are %d ms, expected %d", name, pausesMs, test.expectedPausesMs)
		}
	}
}
