package payment

import (
	"math"

	"bunting.example/wqkv/internal/core/command"
)

const noDeadline = math.MaxInt64

// Clock is the latest reading of the shard's clock that a leader has logged; see shard/clock.go.
type Clock struct {
	Ms     int64
	Anchor command.ClockAnchor
	// UnixMs is the wall time of the reading, or 0 if that is unknown or nothing was left to expire.
	UnixMs int64
}

// ApplyAdvance starts timeouts at the upper bound of the reading, and ends them at its lower bound.
func (s *State) ApplyAdvance(request *command.AdvanceArguments) {
	s.advanceWallClock(request)
	anchor, uncertaintyMs := request.GetAnchor()
	s.clockMs, s.clockAnchor, s.clockUnixMs = max(s.clockMs, request.ClockMs), anchor, 0
	s.holds.startTimeouts(s.wallClock.delayStartMs(s.clockMs + uncertaintyMs))
	s.outcomes.AdvanceRetention(request, s.clockMs, uncertaintyMs)
	if _, hasDeadline := s.GetNextDeadlineMs(request.RetentionMs); hasDeadline && anchor.BootID != 0 {
		s.clockUnixMs = request.UnixMs
	}
}

// GetClock returns the reading of the latest Advance.
func (s *State) GetClock() Clock { return Clock{s.clockMs, s.clockAnchor, s.clockUnixMs} }

// GetNextDeadlineMs returns the lowest ClockMs at which an Advance has an effect, if there is one.
func (s *State) GetNextDeadlineMs(retentionMs int64) (deadlineMs int64, hasDeadline bool) {
	deadlineMs = min(s.holds.getNextDeadlineMs(), s.outcomes.GetRetentionDeadlineMs(retentionMs))
	return deadlineMs, deadlineMs != noDeadline && !s.restore.IsRestoring()
}

// GetNextExpiryMs returns the earliest end of a timeout or a retention that has started, or math.MaxInt64.
func (s *State) GetNextExpiryMs(retentionMs int64) int64 {
	return min(s.holds.findNextExpiryMs(0), s.outcomes.GetRetentionEndMs(retentionMs))
}

// HasHolds reports whether a hold or a deferred refund is open.
func (s *State) HasHolds() bool { return s.holds.totals.count > 0 }

func (s *State) findHold(closing *command.Command) *hold {
	return s.holds.byIdentity[s.outcomes.DigestRequest(closing, command.HashKey(closing.Key)).Identity]
}

// FindHoldDeadline returns the deadline of the open hold that closing names, or 0 if its timeout has not started.
func (s *State) FindHoldDeadline(closing *command.Command) (deadlineMs int64, isOpen bool) {
	if open := s.findHold(closing); open != nil {
		return open.deadlineMs, true
	}
	return 0, false
}
