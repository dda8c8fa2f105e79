package core

import (
	"sync"

	"bunting.example/wqkv/internal/core/command"
)

// maxRememberedIDs bounds each generation of a requestIDSet.
const maxRememberedIDs = 1 << 16

// requestIDSet remembers the latest writes that ended as unknown, so that a
// later call with the same request ID does not report "never applied".
type requestIDSet struct {
	mutex             sync.Mutex
	current, previous map[command.RequestID]bool
}

func (s *requestIDSet) add(id command.RequestID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil || len(s.current) >= maxRememberedIDs {
		s.previous, s.current = s.current, make(map[command.RequestID]bool)
	}
	s.current[id] = true
}

func (s *requestIDSet) contains(id command.RequestID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current[id] || s.previous[id]
}

// classifyFailure returns the result of a call that ends with
// failure. isUncertain means that one of its attempts may take effect.
func (r *Core) classifyFailure(id command.RequestID, isUncertain bool, failure command.Result) command.Result {
	// Expired already allows for an earlier call's attempt, and must end the resends that unknown asks for.
	if id != (command.RequestID{}) && (isUncertain || failure.Status != command.StatusExpired && r.unknownIDs.contains(id)) {
		r.unknownIDs.add(id)
		failure.Status = command.StatusUnknown
	}
	return failure
}
