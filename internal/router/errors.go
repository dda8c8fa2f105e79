package router

import (
	"fmt"
	"sync"

	"bunting.example/wqkv/internal/command"
)

// Error is a failed call. Its Status covers every attempt of the call: with
// Unavailable, Exhausted, Invalid or Denied none of them ever takes effect.
type Error struct {
	// Status is never OK, NotFound, Rejected or Redirect, and never Unknown for a read.
	Status  command.Status
	Message string
	// RequestID is zero for a read.
	RequestID command.RequestID
	// Cause is the context's error if the context ended the call.
	Cause error
}

func (e *Error) Error() string {
	if e.Status == command.StatusUnknown {
		return fmt.Sprintf("%s: %s; resend with request_id %s", e.Status, e.Message, e.RequestID)
	}
	return fmt.Sprintf("%s: %s", e.Status, e.Message)
}

func (e *Error) Unwrap() error { return e.Cause }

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

// classifyFailure returns the result of a call that ends with status and
// message. isUncertain means that one of its attempts may take effect.
func (r *Router) classifyFailure(id command.RequestID, isUncertain bool, status command.Status, message string) command.Result {
	if id != (command.RequestID{}) && (isUncertain || r.unknownIDs.contains(id)) {
		r.unknownIDs.add(id)
		status = command.StatusUnknown
	}
	return command.Result{Status: status, Message: message}
}
