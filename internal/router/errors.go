package router

import (
	"errors"
	"fmt"

	"bunting.example/wqkv/internal/core/command"
)

// Error is a failed call. Its Status covers every attempt of the call: with
// Unavailable, Exhausted, Invalid or Denied none of them ever takes effect.
type Error struct {
	// Status is never OK, NotFound, Rejected or Redirect, and never Unknown for a read.
	Status  command.Status
	Refusal command.Refusal
	Message string
	// RequestID is that of Command.GetResolvableID.
	RequestID command.RequestID
	// Cause is the context's error if the context ended the call.
	Cause error
}

func (e *Error) Error() string {
	if e.Status == command.StatusUnknown && e.RequestID != (command.RequestID{}) {
		return fmt.Sprintf("%s: %s; resend with request_id %s", e.Status, e.Message, e.RequestID)
	}
	return fmt.Sprintf("%s: %s", e.Status, e.Message)
}

func (e *Error) Unwrap() error { return e.Cause }

func isExhausted(err error) bool {
	failure, isFailure := errors.AsType[*Error](err)
	return isFailure && failure.Status == command.StatusExhausted
}
