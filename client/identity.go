package client

import (
	"bunting.example/wqkv/internal/core/command"
)

// MaxIdempotencyKeyBytes bounds an idempotency key.
const MaxIdempotencyKeyBytes = command.MaxIdempotencyKeyBytes

// RequestID is the UUIDv7 that identifies a write. A write that is repeated
// with the same ID and arguments is not applied again, and returns its first outcome.
//
// Every write can take an IdempotencyKey in its place: any string, such as a payment
// provider's, that is unique among the writes to one key. The cluster remembers a
// request ID for request_retention (10 minutes), and an idempotency key for
// idempotency_retention (24 hours). After that it refuses the former, and treats the latter as new.
type RequestID [16]byte

// NewRequestID returns a fresh ID. Store it before the write to make the write
// repeatable after a crash.
func NewRequestID() RequestID { return RequestID(command.NewRequestID()) }

// ParseRequestID parses the result of RequestID.String.
func ParseRequestID(text string) (RequestID, error) {
	id, err := command.ParseRequestID(text)
	if err != nil {
		return RequestID{}, &Error{Class: ErrInvalidArgument, Message: err.Error()}
	}
	return RequestID(id), nil
}

func (id RequestID) String() string { return command.RequestID(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id RequestID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *RequestID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseRequestID(string(text))
	return err
}

// preparedWrite is a command, or the reason why its request is invalid.
type preparedWrite struct {
	command.Command
	err error
}

// setIdentity generates a request ID for a new write that has no identity.
func (w *preparedWrite) setIdentity(id RequestID, idempotencyKey string) {
	switch hasID := id != (RequestID{}); {
	case hasID && idempotencyKey != "":
		w.noteError(command.ErrTwoIdentities)
	case idempotencyKey != "":
		w.noteError(w.SetIdempotencyKey(idempotencyKey))
	case hasID || w.Kind.NamesEarlierWrite():
		w.RequestID = command.RequestID(id)
	default:
		w.RequestID = command.NewRequestID()
	}
}

func (w *preparedWrite) noteError(err error) {
	if err != nil {
		w.err = &Error{Class: ErrInvalidArgument, Message: err.Error()}
	}
}
