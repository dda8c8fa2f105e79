package core

import (
	"sync"

	"bunting.example/wqkv/internal/core/command"
)

// maxRememberedIDs bounds each generation of a requestIDSet.
const maxRememberedIDs = 1 << 16

// writeIdentity is a request ID within its scope. A hold shares its ID with its Capture and Void, which take effect separately.
type writeIdentity struct {
	requestID command.RequestID
	keyHash   uint64
	isClosing bool
}

// requestIDSet remembers the latest writes that ended as unknown, so that a
// later call with the same identity does not report "never applied".
type requestIDSet struct {
	mutex             sync.Mutex
	current, previous map[writeIdentity]bool
	// currentKeys and previousKeys have the keyHash of each of those.
	currentKeys, previousKeys map[uint64]bool
}

func (s *requestIDSet) add(id writeIdentity) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil || len(s.current) >= maxRememberedIDs {
		s.previous, s.current = s.current, make(map[writeIdentity]bool)
		s.previousKeys, s.currentKeys = s.currentKeys, make(map[uint64]bool)
	}
	s.current[id] = true
	s.currentKeys[id.keyHash] = true
}

func (s *requestIDSet) contains(id writeIdentity) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current[id] || s.previous[id]
}

// HasUnknownWrite is false if Refuse would turn no refusal of a write of the key with keyHash into unknown.
func (r *Core) HasUnknownWrite(keyHash uint64) bool {
	s := &r.unknownIDs
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.currentKeys[keyHash] || s.previousKeys[keyHash]
}

// classifyFailure returns the result of a call that ends with
// failure. isUncertain means that one of its attempts may take effect.
func (r *Core) classifyFailure(id writeIdentity, isUncertain bool, failure command.Result) command.Result {
	// Expired already allows for an earlier call's attempt, and must end the resends that unknown asks for.
	if id.requestID != (command.RequestID{}) && (isUncertain || failure.Status != command.StatusExpired && r.unknownIDs.contains(id)) {
		r.unknownIDs.add(id)
		failure.Status = command.StatusUnknown
	}
	return failure
}
