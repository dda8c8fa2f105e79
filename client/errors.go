package client

import (
	"errors"
	"fmt"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router"
)

// The error classes. Test for them with errors.Is. Each describes one call, with all its retries.
// If the caller chose the write's identity, another call or process may have sent it too,
// and only a result or [Client.Resolve] settles the write.
var (
	// ErrInvalidArgument reports a malformed request. It had no effect.
	ErrInvalidArgument = errors.New("invalid_argument")
	// ErrPermissionDenied reports a missing or insufficient credential. The call had no effect.
	ErrPermissionDenied = errors.New("permission_denied")
	// ErrUnavailable reports that no quorum answered in time, or another wait that Error.Reason names. The call never takes effect.
	ErrUnavailable = errors.New("unavailable")
	// ErrResourceExhausted reports overload, or a memory or disk limit. The call never takes effect.
	ErrResourceExhausted = errors.New("resource_exhausted")
	// ErrUnknown reports a write that may have been applied, or may yet be. To learn its outcome,
	// repeat the call with the RequestID of the [Error] or the same idempotency key, or pass that request to Resolve.
	ErrUnknown = errors.New("unknown")
	// ErrFailedPrecondition reports a request ID that has expired, or an identity that was used
	// with other arguments. An earlier call with that identity may have been applied.
	ErrFailedPrecondition = errors.New("failed_precondition")
)

// Error is the type of the errors that a Client returns.
type Error struct {
	// Class is one of the Err variables.
	Class error
	// Reason names the cause for programs, such as "no_quorum"; docs/api.md lists them. It may be empty.
	Reason  string
	Message string
	// RequestID identifies the write for a repeat or a Resolve. It is zero for a read, for a write with an
	// idempotency key, and for a Capture or a Void, which have the identity of their hold.
	RequestID RequestID
	// Request is the [UpdateRequest] to pass to Resolve after an Update has failed with ErrUnknown. It is otherwise nil.
	Request Write
	// Cause is the context's error if the context ended the call.
	Cause error
}

func (e *Error) Error() string {
	if errors.Is(e.Class, ErrUnknown) && e.RequestID == (RequestID{}) {
		return fmt.Sprintf("%v: %s; the write may have been applied", e.Class, e.Message)
	} else if errors.Is(e.Class, ErrUnknown) {
		return fmt.Sprintf("%v: %s; the write with request_id %s may have been applied", e.Class, e.Message, e.RequestID)
	}
	return fmt.Sprintf("%v: %s", e.Class, e.Message)
}

// Is reports whether target is the class of e.
func (e *Error) Is(target error) bool { return target == e.Class }

// Unwrap returns Cause.
func (e *Error) Unwrap() error { return e.Cause }

func buildError(status command.Status, refusal command.Refusal, message string, id command.RequestID) *Error {
	class := ErrUnknown
	switch status {
	case command.StatusInvalid:
		class = ErrInvalidArgument
	case command.StatusDenied:
		class = ErrPermissionDenied
	case command.StatusUnavailable:
		class = ErrUnavailable
	case command.StatusExhausted:
		class = ErrResourceExhausted
	case command.StatusExpired, command.StatusReused:
		class = ErrFailedPrecondition
	}
	return &Error{Class: class, Reason: command.GetCause(status, refusal), Message: message, RequestID: RequestID(id)}
}

// convertError turns an error of the router into an *Error.
func convertError(err error) error {
	failure, isFailure := errors.AsType[*router.Error](err)
	if !isFailure {
		return err
	}
	converted := buildError(failure.Status, failure.Refusal, failure.Message, failure.RequestID)
	converted.Cause = failure.Cause
	return converted
}

// checkResult returns the error that an asynchronous result stands for, if any.
func checkResult(result *command.Result, id command.RequestID) error {
	if !result.Status.IsDefinite() {
		return buildError(result.Status, result.Refusal, result.Message, id)
	}
	return nil
}
