package backup

import (
	"cmp"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// maxPausedAttempts, about three seconds' worth, outlast the move of leaders off a slow node.
	maxPausedAttempts = 10
	// maxExtendedAttempts bounds how often one snapshot defers writes for longer than the initial pause.
	maxExtendedAttempts = 4
)

// pauseSchedule selects the pause of each attempt at a snapshot. An attempt needs a pause that outlasts its Prepare round.
// The longer pauses come last, so that a node that is briefly slow does not delay the writes of all shards.
type pauseSchedule struct {
	// pause is that of the current attempt.
	pause        time.Duration
	initialPause time.Duration
	isExtensible bool

	attemptCount, extendedCount int
	// minRoundTime is that of the fastest Prepare round, or 0.
	minRoundTime time.Duration
}

func newPauseSchedule(initialPause time.Duration, isExtensible bool) pauseSchedule {
	return pauseSchedule{pause: initialPause, initialPause: initialPause, isExtensible: isExtensible}
}

func (s *pauseSchedule) isExtended() bool { return s.pause > s.initialPause }

// recordAttempt sets the pause of the next attempt, which is 0 if no pause can help. roundTime is 0 for an attempt that failed.
func (s *pauseSchedule) recordAttempt(roundTime time.Duration) {
	if s.attemptCount++; roundTime > 0 {
		s.minRoundTime = min(cmp.Or(s.minRoundTime, roundTime), roundTime)
	}
	switch {
	case s.attemptCount < maxPausedAttempts:
	case roundTime > 0 && s.isExtensible && s.extendedCount < maxExtendedAttempts && s.minRoundTime < command.MaxSnapshotPause:
		s.extendedCount++
		s.pause = min(2*max(s.minRoundTime, s.pause, s.initialPause), command.MaxSnapshotPause)
	default:
		s.pause = 0
	}
}
