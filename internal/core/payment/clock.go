package payment

import (
	"iter"
	"math"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv/legacy/wallclock"
)

const noDeadline = math.MaxInt64

// DriftDivisor lets the rates of two clocks differ by 0.1%. NTP slews each by at most 0.05%.
const DriftDivisor = 1000

// Clock is the latest reading of the shard's clock that a leader has logged; see shard/clock.go.
type Clock struct {
	Ms     int64
	Anchor command.ClockAnchor
	// UnixMs is the wall time of the reading, or 0 if that is unknown or nothing was left to expire.
	UnixMs int64
}

// holdClock is all that times the holds. A copy does not change with its original.
type holdClock struct {
	logged Clock
	epoch  clockEpoch
	// wallOffsetMs converts the shard's clock to the latest wall time that may have been right at the last Advance.
	// It is 0 if that Advance found no hold, or is from before protocol version 5.
	wallOffsetMs int64
	// legacyWallClock is empty from the first Advance of protocol version 5.
	legacyWallClock wallclock.History
	// hasLegacyWallClock is false only if that is empty. It keeps a new shard from calling it.
	hasLegacyWallClock bool
}

// delayStartMs returns the start of a timeout that would otherwise start at startMs.
func (c *holdClock) delayStartMs(startMs int64) int64 {
	if !c.hasLegacyWallClock {
		return startMs
	}
	return c.legacyWallClock.DelayStartMs(startMs)
}

func (c *holdClock) getLegacyClock() wallclock.LoggedClock {
	return wallclock.LoggedClock{Ms: c.logged.Ms, UnixMs: c.logged.UnixMs, HasAnchor: c.logged.Anchor.BootID != 0}
}

// ApplyAdvance starts timeouts at the upper bound of the reading, and ends them at its lower bound.
func (s *State) ApplyAdvance(request *command.AdvanceArguments) {
	c := &s.clock
	anchor, uncertaintyMs := request.GetAnchor()
	clockMs := max(c.logged.Ms, request.ClockMs)
	if s.legacy != nil {
		var holdStarts iter.Seq[int64]
		if s.HasHolds() {
			holdStarts = s.holds.iterateStarts
		}
		c.legacyWallClock.ApplyAdvance(request, c.getLegacyClock(), holdStarts)
		c.hasLegacyWallClock = true
	}
	s.holds.startTimeouts(c.delayStartMs(clockMs + uncertaintyMs))
	wall := request.GetWallTime()
	if s.legacy == nil && wall.UnixMs != 0 {
		s.dateHolds(wall.UnixMs - wall.UncertaintyMs - request.ClockMs)
		c.legacyWallClock = wallclock.History{}
		c.hasLegacyWallClock = false
		if wall.MayFollowGap {
			s.correctLateHolds()
			c.epoch++
		}
		c.wallOffsetMs = 0
		if s.HasHolds() {
			c.wallOffsetMs = wall.UnixMs - request.ClockMs
		}
	}
	c.logged = Clock{Ms: clockMs, Anchor: anchor}
	s.outcomes.AdvanceRetention(request, clockMs, uncertaintyMs)
	if _, hasDeadline := s.GetNextDeadlineMs(request.RetentionMs); hasDeadline && anchor.BootID != 0 {
		c.logged.UnixMs = request.UnixMs
	}
}

// GetStartDelayMs returns by how much a new hold's timeout would start after startMs.
func (s *State) GetStartDelayMs(startMs int64) int64 { return s.clock.delayStartMs(startMs) - startMs }

// GetClock returns the reading of the latest Advance.
func (s *State) GetClock() Clock { return s.clock.logged }

// GetClock returns the reading of the latest Advance.
func (s *View) GetClock() Clock { return s.clock.logged }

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
