package history

// A change gets its time when it is proposed, so a replica cannot tell by its own clock that it has all changes of a
// period. The log tells: once a period is closed, no later entry dates a change in it.

import "bunting.example/wqkv/internal/core/command"

// MaxClockStepMs is the largest backward step between the times of two entries that leaves closed periods closed. A leader's
// time is bounded by the clocks of most nodes, so a larger step corrects those, and their wrong time must not date later changes.
const MaxClockStepMs = 10 * 60 * 1000

// IsPeriodClosed reports that the snapshot has every change that will ever have a time before endMs.
func (s *Snapshot) IsPeriodClosed(endMs int64) bool {
	return endMs <= max(s.closedMs, s.timeMs-MaxClockStepMs)
}

// GetTimeMs returns the time of the last entry that had one, which is not before the end of any closed period.
func (s *Snapshot) GetTimeMs() int64 { return s.timeMs }

// ApplyClosePeriod changes nothing while history is off.
func (s *State) ApplyClosePeriod(arguments command.ClosePeriodArguments) {
	if s.IsEnabled() {
		s.advanceTime(arguments.UnixMs)
		s.closedMs = max(s.closedMs, arguments.EndMs)
		s.timeMs = max(s.timeMs, s.closedMs)
	}
}

// advanceTime sets the time of the next records to that of their entry, unless that is in a closed period.
func (s *State) advanceTime(unixMs int64) {
	if unixMs < s.closedMs-MaxClockStepMs {
		s.closedMs = 0
	}
	s.timeMs = max(unixMs, s.closedMs)
}
