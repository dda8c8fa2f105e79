package shard

// The leader's checks of holds and closings, before they enter the log.

import (
	"bunting.example/wqkv/internal/core/command"
)

// routeChange proposes a client's write, and returns false if that must wait.
func (s *Shard) routeChange(admitted request, body []byte) bool {
	var decoded command.Command
	if command.PeekKind(body).IsClosing() {
		_ = decoded.Decode(body) // body is validated
		// A request may have arrived after its iteration's time was read, and a new leader's store may lack the hold.
		if admitted.receivedAt == s.env.Now || !s.hasAppliedCommitted() || s.isLoggedClockBehind(&decoded) {
			return false
		}
	}
	s.proposeWrite(admitted, body)
	return true
}

// isLoggedClockBehind reports that the hold of closing may be due, and that the store needs another Advance to know it.
func (s *Shard) isLoggedClockBehind(closing *command.Command) bool {
	store := s.machine.getStore()
	deadlineMs, isOpen := store.FindHoldDeadline(closing)
	if deadlineMs == 0 {
		return isOpen && s.GetAppliedIndex() < s.clock.lastIndex
	}
	s.observeClock()
	return store.GetClock().Ms < deadlineMs && deadlineMs <= (s.env.Now+s.clock.offset).Milliseconds()
}
